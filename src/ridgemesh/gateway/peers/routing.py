"""Takes a packet for a handheld to the radio of the gateway that serves it."""

from collections.abc import Collection
from itertools import chain
from random import Random

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import Flash
from ridgemesh.core.radio_packet import CUSTODY_KINDS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.bls import BLS_SIGNATURE_BYTES
from ridgemesh.crypto.proof import parse_signed_share
from ridgemesh.crypto.roster import Role
from ridgemesh.custody.gateway import GatewayCustody
from ridgemesh.gateway.forwarding.aggregation import ProofAggregator
from ridgemesh.gateway.forwarding.backlog import RadioBacklog
from ridgemesh.gateway.log_store.server import LogServer
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.peers.dispatch import Dispatcher, PendingDelivery
from ridgemesh.gateway.peers.hold_queue import HoldQueue
from ridgemesh.gateway.peers.messages import (
    MEMBER_KINDS,
    Delivery,
    DeliveryFlag,
    DeliveryResult,
    Result,
)
from ridgemesh.gateway.whitelist.entries import LocalEntry
from ridgemesh.gateway.whitelist.filter import Verdict
from ridgemesh.gateway.whitelist.handheld_cache import HandheldAttribute, HandheldCache
from ridgemesh.radio.wire.proofs import parse_aggregate_proof

ACCEPTED_ID_COUNT = 16  # The copies of a delivery arrive within 2 s, in which the radio sends 4 packets.

_HOP_COUNT_MAX = 4
_BACKBONE_ROLES = Role.GATEWAY, Role.COORDINATOR
_BULK_RETRY_DELAY_S = 30  # A busy radio sends one bulk packet in this time.


class DeliveryRouter:
    """It is also the `DeliveryState` of its `dispatcher`, and the `GatewayPort` of its `custody`."""

    STATE_BYTES = 4 * ACCEPTED_ID_COUNT

    def __init__(
        self,
        arena: Arena,
        channel: PeerChannel,
        attachments: Attachments,
        backlog: RadioBacklog,
        cache: HandheldCache,
        hold_queue: HoldQueue,
        aggregator: ProofAggregator,
        random: Random,
        log: LogServer | None,
        custody_flash: Flash | None = None,
        now_s: float = 0.0,
    ) -> None:
        self.custody = (
            GatewayCustody(channel.own_short_address, channel.roster, custody_flash, self, now_s)
            if custody_flash
            else None
        )
        self.dispatcher = Dispatcher(
            channel, self, random, self._transmit_if_attached, log.owners if log else None
        )
        self._log = log
        self._random = random
        self._channel = channel
        self._attachments = attachments
        self._backlog = backlog
        self._cache = cache
        self._hold_queue = hold_queue
        self._aggregator = aggregator
        self._accepted_ids = memoryview(arena.allocate_buffer("delivery_ids", self.STATE_BYTES)).cast("I")

    def load_deliveries(self) -> list[PendingDelivery]:
        return self._hold_queue.load_deliveries()

    def store_deliveries(self, deliveries: list[PendingDelivery]) -> list[PendingDelivery]:
        return self._hold_queue.store_deliveries(deliveries)

    def get_serving_gateway(self, handheld: int) -> int:
        gateway = self._cache.get_value(HandheldAttribute.SERVING_GATEWAY, handheld)
        if gateway is None and (entry := self._attachments.get_entry(handheld)) and not entry.is_attached:
            return entry.peer
        return gateway or 0

    def set_serving_gateway(self, handheld: int, gateway: int) -> None:
        if gateway != self._channel.own_short_address:
            self._cache.set_value(HandheldAttribute.SERVING_GATEWAY, handheld, gateway)

    def send_to_handheld(self, packet: Packet, now_s: float, is_awaited: bool = False) -> Verdict:
        """Queue an outsider's packet or a refusal on the radio, or send it to the serving gateway.

        A packet that `is_awaited` may wait for any time, because its handheld would only ask for it again.
        """
        entry = self._attachments.get_entry(packet.destination)
        if entry is not None and not entry.is_attached:
            self.dispatcher.send_packet(packet, now_s)
        elif (
            not is_awaited and self._backlog.is_drain_time_exceeded()
        ) or not self._attachments.radio.send_packet(packet, now_s):
            return Verdict.RADIO_UNAVAILABLE
        return Verdict.ADMITTED

    def send_custody_packet(self, packet: Packet, now_s: float, is_reply: bool = False) -> bool:
        """Apply a coordinator's backlog limit to `packet`, or with `is_reply` that of a peer gateway."""
        entry = self._attachments.get_entry(packet.destination)
        if not (entry and entry.is_attached):
            self.dispatcher.send_packet(packet, now_s)
            return True
        return not self._backlog.must_defer(packet, not is_reply) and self._transmit_packet(
            packet, entry, now_s
        )

    def announce_custody_packet(self, packet: Packet, roles: Collection[Role], now_s: float) -> None:
        channel = self._channel
        for member in chain.from_iterable(map(channel.roster.list_short_addresses, roles)):
            copy = packet._replace(destination=member)
            delivery = Delivery(channel.own_short_address, self._random.getrandbits(32), 0, 0, copy)
            channel.send_message(member, MessageType.DELIVERY, delivery.encode(), now_s)

    def route_custody_packet(self, packet: Packet, now_s: float) -> None:
        """Route a handheld's `packet` from the radio. Only a receipt may be for another node."""
        own_address, role = self._channel.own_short_address, self._channel.roster.get_role(packet.destination)
        if (
            packet.kind is PacketKind.CUSTODY
            and packet.destination != own_address
            and role in _BACKBONE_ROLES
        ):
            self.dispatcher.send_packet(packet, now_s)
        elif self.custody:
            self.custody.receive_packet(packet, now_s)

    def return_to_radio(self, packet: Packet, is_online: bool, now_s: float) -> bool | None:
        """Return whether the radio took its own upward `packet`, or None if that needs the backbone."""
        radio, entry = self._attachments.radio, self._attachments.get_entry(packet.destination)
        has_route = radio.has_route(packet.destination)
        if entry is not None and entry.is_attached:
            is_queued = self._transmit_packet(packet, entry, now_s)
            return is_queued if is_queued or has_route else None
        is_queued = has_route and radio.send_packet(packet, now_s)
        # The route has outlasted the lease, so another gateway may have the handheld.
        return is_queued if has_route and not is_online else None

    def receive_delivery(self, delivery: Delivery, is_online: bool, now_s: float) -> Verdict:
        """Handle a packet for a handheld. Its destination passes the same whitelist as any other's."""
        packet = delivery.packet
        if packet.kind in MEMBER_KINDS and self._channel.roster.get_role(packet.source) is None:
            return Verdict.UNAUTHENTICATED
        if parse_aggregate_proof(packet):  # The handhelds in its payload would bypass the whitelist.
            return Verdict.MALFORMED
        if packet.kind in CUSTODY_KINDS and packet.destination == self._channel.own_short_address:
            return self._accept_custody_delivery(delivery, now_s)
        entry = self._attachments.get_entry(packet.destination)
        if entry is not None and not entry.is_attached and delivery.hop_count >= _HOP_COUNT_MAX:
            # The pointers form a cycle: each gateway in it has conceded the handheld to the next.
            self._attachments.record_server(packet.destination, entry, self._channel.own_short_address, now_s)
        if entry.is_attached if entry else self._attachments.is_served_without_entry(packet.destination):
            return self._accept_delivery(delivery, entry, now_s)
        if entry is not None and not delivery.flags & DeliveryFlag.NO_FORWARDING:
            content = delivery._replace(hop_count=delivery.hop_count + 1).encode()
            if self._channel.send_message(entry.peer, MessageType.DELIVERY, content, now_s):
                return Verdict.ADMITTED
        if delivery.flags & (DeliveryFlag.EVICTED | DeliveryFlag.SEARCH) == DeliveryFlag.EVICTED:
            search = delivery._replace(flags=delivery.flags | DeliveryFlag.SEARCH)
            self._channel.send_to_members(
                self._channel.list_peers(), MessageType.DELIVERY, search.encode(), now_s
            )
        elif not delivery.flags & DeliveryFlag.SEARCH:
            self.send_result(delivery, Result.UNKNOWN if is_online else Result.BUSY, now_s)
        # Until the whitelist is restored, the origin's copy waits for the verdict.
        return Verdict.UNLISTED if is_online else Verdict.CHALLENGED

    def send_result(self, delivery: Delivery, result: Result, now_s: float, retry_delay_s: int = 0) -> None:
        content = DeliveryResult(
            delivery.delivery_id, delivery.packet.destination, result, retry_delay_s
        ).encode()
        if delivery.origin == self._channel.own_short_address:
            self.dispatcher.receive_result(delivery.origin, content, now_s)
        else:
            self._channel.send_message(delivery.origin, MessageType.DELIVERY_RESULT, content, now_s)

    def _accept_custody_delivery(self, delivery: Delivery, now_s: float) -> Verdict:
        """A handheld's bundle is stored only by the gateway whose radio it came from."""
        packet = delivery.packet
        if packet.source != delivery.origin and packet.kind is PacketKind.BUNDLE:
            return Verdict.UNAUTHENTICATED
        is_stored = self._store_record(delivery)
        if self.custody and is_stored:
            self.custody.receive_packet(packet, now_s)
        self.send_result(delivery, Result.ACCEPTED if is_stored else Result.UNSTORED, now_s)
        return Verdict.ADMITTED

    def _store_record(self, delivery: Delivery) -> bool:
        return not delivery.record or bool(self._log and self._log.store.store_part(delivery.record))

    def _accept_delivery(self, delivery: Delivery, entry: LocalEntry | None, now_s: float) -> Verdict:
        packet, accepted_ids = delivery.packet, self._accepted_ids
        self.dispatcher.record_serving_gateway(packet.source, delivery.origin)
        # A bare BLS signature names no message, and the sender of a broadcast has hundreds of candidates.
        is_identified = packet.kind == PacketKind.PROOF and len(packet.payload) != BLS_SIGNATURE_BYTES
        if is_identified and not delivery.flags & DeliveryFlag.ALTERNATIVE:
            packet = packet._replace(source=UPLINK_ADDRESS)  # The handheld knows who has to sign it.
        is_new = delivery.delivery_id not in accepted_ids
        is_from_coordinator = self._channel.roster.get_role(delivery.origin) is Role.COORDINATOR
        is_deferred = is_new and (
            (is_from_coordinator and self._backlog.must_yield(packet, now_s))
            or self._backlog.must_defer(packet, is_from_coordinator)
        )
        if not (is_deferred or self._store_record(delivery)):
            self.send_result(delivery, Result.UNSTORED, now_s)
            return Verdict.ADMITTED
        if is_new:
            if is_deferred:
                is_queued = False
            elif packet.kind == PacketKind.PROOF and (share := parse_signed_share(packet.payload)):
                is_queued = self._aggregator.send_share(packet.destination, share, packet.is_emergency, now_s)
            else:
                is_queued = self._transmit_packet(packet, entry, now_s)
            if not is_queued:
                delay_s = max(self._backlog.compute_retry_delay_s(), _BULK_RETRY_DELAY_S * packet.is_bulk)
                self.send_result(delivery, Result.BUSY, now_s, delay_s)
                return Verdict.RADIO_UNAVAILABLE
            accepted_ids[1:] = accepted_ids[:-1]
            accepted_ids[0] = delivery.delivery_id
        # Without an entry, only the sender's search shows whether a silent handheld has another gateway.
        if entry or self._attachments.radio.get_working_relay(packet.destination):
            self.send_result(delivery, Result.ACCEPTED, now_s)
        return Verdict.ADMITTED

    def _transmit_if_attached(self, packet: Packet, now_s: float) -> bool:
        entry = self._attachments.get_entry(packet.destination)
        return bool(entry and entry.is_attached and self._transmit_packet(packet, entry, now_s))

    def _transmit_packet(self, packet: Packet, entry: LocalEntry | None, now_s: float) -> bool:
        if entry and packet.kind in (PacketKind.MESSAGE, PacketKind.BUNDLE):
            self._attachments.record_transmitted_message(packet.destination, entry, now_s)
        return self._attachments.radio.send_packet(packet, now_s)
