"""The sending side of a delivery, which gateways and coordinators share.

A packet for a handheld goes to the gateway that last served it. If there is none, or that one does not
answer, the packet itself is the query: every gateway gets it, and the one that serves the handheld accepts
it. The sender never drops such a packet before that *search*, even if it has no capacity to store a copy.
"""

import math
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from random import Random
from typing import Protocol

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.peers.messages import Delivery, DeliveryFlag, Result, parse_result
from ridgemesh.gateway.peers.owners import OwnerTable

_TIMEOUT_MIN_S = 1.5  # It doubles with each attempt.
_TIMEOUT_MAX_S = 12.0
_HAND_OFF_ATTEMPT_COUNT = 2  # 4.5 s.
_MESSAGE_ATTEMPT_COUNT = 4  # 22.5 s: it ends before its sender's retry, which would double the airtime.
_ATTEMPT_COUNT_MAX = 9  # 82.5 s, which covers a gateway's restart.
# Only this search follows gateways' forwarding pointers, which resolves a cycle of two pointers.
_FORWARDED_SEARCH_INDEX = 2
_OWNER_ATTEMPT_COUNT = 3  # Later attempts to reach `command` go to several coordinators.
_COORDINATOR_PENDING_COUNT_MAX = 1024
# A congested hub causes timeouts, so a timeout must not multiply a routine packet by the size of a region.
# With more members of a role than this, searches after a timeout are paced, and start with few coordinators.
_UNPACED_COUNT_MAX, _SEARCH_INTERVAL_S, _SEARCHED_COORDINATOR_COUNT = 20, 20.0, 4
_SEARCH_TIME_PER_COORDINATOR_S = 2.0  # Each of them proves the message, and pushes it to all others.


@dataclass(slots=True)
class PendingDelivery:
    due_s: float
    delivery_id: int
    attempt_count: int
    flags: int  # Those of the next attempt.
    packet: Packet
    record: bytes = field(default=b"", kw_only=True)  # Only a coordinator's proof has one.


class DeliveryState(Protocol):
    """The storage of a `Dispatcher`. It may evict serving gateways."""

    def load_deliveries(self) -> list[PendingDelivery]: ...

    def store_deliveries(self, deliveries: list[PendingDelivery]) -> list[PendingDelivery]:
        """Replace the copies, and return those of `deliveries` that do not fit."""

    def get_serving_gateway(self, handheld: int) -> int:
        """Return the gateway that last had `handheld`, or 0."""

    def set_serving_gateway(self, handheld: int, gateway: int) -> None: ...


class CoordinatorDeliveryState:
    """A `DeliveryState` for a node without an arena."""

    def __init__(self) -> None:
        self._deliveries: list[PendingDelivery] = []
        self._serving_gateways: dict[int, int] = {}

    def load_deliveries(self) -> list[PendingDelivery]:
        return self._deliveries

    def store_deliveries(self, deliveries: list[PendingDelivery]) -> list[PendingDelivery]:
        self._deliveries = deliveries[-_COORDINATOR_PENDING_COUNT_MAX:]
        return deliveries[:-_COORDINATOR_PENDING_COUNT_MAX]

    def get_serving_gateway(self, handheld: int) -> int:
        return self._serving_gateways.get(handheld, 0)

    def set_serving_gateway(self, handheld: int, gateway: int) -> None:
        self._serving_gateways[handheld] = gateway


class Dispatcher:
    """Repeats each packet until it is accepted. Before a repetition, it is offered to `deliver_locally`.

    Without `owners`, every coordinator gets each packet for `command`. `get_timeout_s(gateway)` is
    the timeout that follows from a measured round trip.
    """

    def __init__(
        self,
        channel: MemberChannel,
        state: DeliveryState,
        random: Random,
        deliver_locally: Callable[[Packet, float], bool] = lambda packet, now_s: False,
        owners: OwnerTable | None = None,
        get_timeout_s: Callable[[int], float] | None = None,
    ) -> None:
        self._get_timeout_s = get_timeout_s
        self._owners = owners
        self.timer_s, self._search_allowed_s = math.inf, -math.inf
        self._channel = channel
        self._state = state
        self._random = random
        self._deliver_locally = deliver_locally

    def send_packet(self, packet: Packet, now_s: float, flags: int = 0) -> None:
        """Send `packet` to a handheld, a coordinator or command, or to all gateways for `UPLINK_ADDRESS`."""
        pending = PendingDelivery(now_s, self._random.getrandbits(32), 0, flags, packet)
        self._send_attempt(pending, now_s)
        self.finish_searches(self.schedule_delivery(pending), now_s)

    def schedule_delivery(self, pending: PendingDelivery) -> list[PendingDelivery]:
        """Return the deliveries that `pending` has evicted."""
        others = [other for other in self._state.load_deliveries() if other.packet != pending.packet]
        return self._store_deliveries([*others, pending])

    def finish_searches(self, evicted_deliveries: list[PendingDelivery], now_s: float) -> None:
        """Send the last attempt of each packet for a handheld, because no result can cause another one."""
        for pending in evicted_deliveries:
            packet = pending.packet
            is_deferred = pending.attempt_count == 0 and pending.due_s > now_s
            if (
                self._channel.roster.get_role(packet.destination) is Role.HANDHELD
                and not (is_deferred or pending.attempt_count > _FORWARDED_SEARCH_INDEX)
                and not self._deliver_locally(packet, now_s)
            ):
                pending.attempt_count = _FORWARDED_SEARCH_INDEX
                pending.flags |= DeliveryFlag.SEARCH | DeliveryFlag.EVICTED
                self._send_attempt(pending, now_s)

    def record_serving_gateway(self, handheld: int, gateway: int) -> None:
        get_role = self._channel.roster.get_role
        if (get_role(handheld), get_role(gateway)) == (Role.HANDHELD, Role.GATEWAY):
            self._state.set_serving_gateway(handheld, gateway)

    def receive_result(self, sender: int, content: bytes, now_s: float) -> None:
        delivery_id, destination, result, retry_delay_s = parse_result(content)
        if self._owners and destination == COMMAND_ADDRESS:
            self._owners.record_result(sender, delivery_id, now_s, is_busy=result == Result.BUSY)
        if result != Result.UNKNOWN:
            self.record_serving_gateway(destination, sender)
        elif self._state.get_serving_gateway(destination):
            self._state.set_serving_gateway(destination, 0)
        deliveries = self._state.load_deliveries()
        for pending in [pending for pending in deliveries if pending.delivery_id == delivery_id]:
            if result in (Result.ACCEPTED, Result.UNSTORED):
                deliveries.remove(pending)
            elif result == Result.BUSY:
                pending.flags &= ~DeliveryFlag.SEARCH
                if retry_delay_s:  # The jitter gives each deferred packet its turn.
                    pending.due_s = now_s + retry_delay_s * self._random.uniform(1, 1.5)
                    pending.attempt_count = 0
            else:
                pending.due_s = now_s
                if destination == COMMAND_ADDRESS:
                    pending.attempt_count = max(pending.attempt_count, _OWNER_ATTEMPT_COUNT)
        self._store_deliveries(deliveries)

    def repeat_packets(self, destinations: Container[int] | None, now_s: float) -> None:
        """Grant an attempt at once to the packets for `destinations`, or to all if that is None."""
        if self.timer_s == math.inf:
            return
        deliveries = self._state.load_deliveries()
        for pending in deliveries:
            if destinations is None or pending.packet.destination in destinations:
                pending.due_s, pending.attempt_count = now_s, max(0, pending.attempt_count - 1)
        self._store_deliveries(deliveries)

    def is_waiting(self, packet: Packet) -> bool:
        """Return whether a gateway has deferred `packet`, or may yet do so in answer to one attempt."""
        return any(p.packet == packet and p.attempt_count <= 1 for p in self._state.load_deliveries())

    def cancel_packet(self, packet: Packet) -> None:
        self._store_deliveries([p for p in self._state.load_deliveries() if p.packet != packet])

    def list_messages(self) -> list[Packet]:
        packets = (pending.packet for pending in self._state.load_deliveries())
        return [packet for packet in packets if packet.kind == PacketKind.MESSAGE]

    def handle_timer(self, now_s: float) -> list[Packet]:
        """Send the attempts that are due, and return the packets whose last attempt has timed out."""
        if now_s < self.timer_s:
            return []
        remaining, expired_packets = [], []
        for pending in self._state.load_deliveries():
            if now_s < pending.due_s:
                remaining.append(pending)
            elif pending.attempt_count >= self._get_attempt_limit(pending.packet):
                expired_packets.append(pending.packet)
            elif not self._deliver_locally(pending.packet, now_s):
                self._send_attempt(pending, now_s)
                remaining.append(pending)
        self._store_deliveries(remaining)
        return expired_packets

    def _get_attempt_limit(self, packet: Packet) -> int:
        if packet.destination == UPLINK_ADDRESS:
            return _HAND_OFF_ATTEMPT_COUNT
        is_downward = self._channel.roster.get_role(packet.destination) is Role.HANDHELD
        return (
            _MESSAGE_ATTEMPT_COUNT
            if packet.kind == PacketKind.MESSAGE and is_downward
            else _ATTEMPT_COUNT_MAX
        )

    def _send_attempt(self, pending: PendingDelivery, now_s: float) -> None:
        channel, destination, flags = self._channel, pending.packet.destination, pending.flags
        timeout_s = min(_TIMEOUT_MIN_S * 2**pending.attempt_count, _TIMEOUT_MAX_S)
        if destination == COMMAND_ADDRESS and self._owners:
            recipients, round_trip_timeout_s = self._select_coordinators(self._owners, pending, now_s)
            timeout_s = max(timeout_s, round_trip_timeout_s)
            flags = flags & ~DeliveryFlag.SEARCH | DeliveryFlag.SEARCH * (len(recipients) > 1)
        elif destination == COMMAND_ADDRESS:
            recipients = channel.roster.list_short_addresses(Role.COORDINATOR)
        elif channel.roster.get_role(destination) in (Role.COORDINATOR, Role.GATEWAY):
            recipients = [destination]
        elif (gateway := self._state.get_serving_gateway(destination)) and not (
            flags & DeliveryFlag.SEARCH and self._acquire_search(pending.packet, now_s)
        ):
            recipients, flags = [gateway], flags & ~DeliveryFlag.SEARCH
            timeout_s = max(timeout_s, self._get_timeout_s(gateway) if self._get_timeout_s else 0)
        elif not gateway and pending.attempt_count > 1 and not self._acquire_search(pending.packet, now_s):
            recipients = []
        else:
            recipients = channel.roster.list_short_addresses(Role.GATEWAY)
            is_direct = pending.attempt_count != _FORWARDED_SEARCH_INDEX
            flags |= DeliveryFlag.SEARCH | DeliveryFlag.NO_FORWARDING * is_direct
        delivery = Delivery(
            channel.own_short_address, pending.delivery_id, flags, 0, pending.packet, pending.record
        )
        channel.send_to_members(recipients, MessageType.DELIVERY, delivery.encode(), now_s)
        if destination == COMMAND_ADDRESS and pending.packet.is_emergency:
            others = [c for c in channel.roster.list_short_addresses(Role.COORDINATOR) if c not in recipients]
            copy = delivery._replace(flags=DeliveryFlag.COPY)
            channel.send_to_members(others, MessageType.DELIVERY, copy.encode(), now_s)
        pending.due_s = now_s + timeout_s
        pending.attempt_count += 1
        pending.flags |= DeliveryFlag.SEARCH

    def _acquire_search(self, packet: Packet, now_s: float) -> bool:
        """Return whether all gateways get `packet` after a timeout."""
        gateway_count = len(self._channel.roster.list_short_addresses(Role.GATEWAY))
        if (packet.is_emergency and packet.kind != PacketKind.PROOF) or gateway_count <= _UNPACED_COUNT_MAX:
            return True
        if is_allowed := now_s >= self._search_allowed_s:
            self._search_allowed_s = now_s + _SEARCH_INTERVAL_S
        return is_allowed

    def _select_coordinators(
        self, owners: OwnerTable, pending: PendingDelivery, now_s: float
    ) -> tuple[list[int], float]:
        """Return the recipients of an attempt to reach `command`, and the minimum timeout."""
        everyone, packet = self._channel.roster.list_short_addresses(Role.COORDINATOR), pending.packet
        responsive, is_paced = owners.list_owners(now_s), len(everyone) > _UNPACED_COUNT_MAX
        if is_paced and (pending.attempt_count or not responsive):
            doubling_count = pending.attempt_count - (0 if packet.is_emergency else _OWNER_ATTEMPT_COUNT - 1)
            count = _SEARCHED_COORDINATOR_COUNT << max(doubling_count, 0)
            everyone = sorted({*responsive, *self._random.sample(everyone, min(count, len(everyone)))})
        if packet.is_emergency and (pending.attempt_count or not responsive):
            return responsive if responsive and pending.attempt_count == 1 else everyone, 0
        if pending.attempt_count >= _OWNER_ATTEMPT_COUNT and responsive:
            return responsive, 0
        delay_s = (_SEARCH_INTERVAL_S if now_s >= self._search_allowed_s else math.inf) if is_paced else 0
        owner = owners.select_owner(packet.source, pending.delivery_id, now_s, delay_s)
        if is_paced and not owner:
            self._search_allowed_s = now_s + _SEARCH_TIME_PER_COORDINATOR_S * len(everyone)
        return ([owner[0]], owner[1]) if owner else (everyone, 0)

    def _store_deliveries(self, deliveries: list[PendingDelivery]) -> list[PendingDelivery]:
        self.timer_s = min((pending.due_s for pending in deliveries), default=math.inf)
        return self._state.store_deliveries(deliveries)
