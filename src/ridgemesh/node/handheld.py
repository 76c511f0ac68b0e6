"""A member's endpoint on the radio network."""

import math
from contextlib import suppress
from typing import Any

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.payloads import (
    AnnounceRequest,
    PathAnnounce,
    SenderLookup,
    create_outbound_packet,
    parse_payload,
)
from ridgemesh.core.radio_packet import CUSTODY_KINDS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.command_key import CommandKeyRecord
from ridgemesh.custody.handheld import HandheldCustody
from ridgemesh.custody.ports import Custody
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.network import RADIO_PROFILE
from ridgemesh.messaging.store.contacts import list_outsider_proof_times
from ridgemesh.node.context import NodeContext
from ridgemesh.node.endpoint import MESH_READING_INTERVAL_S, EndpointNode, create_messenger
from ridgemesh.node.radio_node import RadioNode
from ridgemesh.radio.handheld_network import HandheldNetwork
from ridgemesh.radio.translation import parse_path_announce, sign_announce
from ridgemesh.radio.wire.proofs import parse_aggregate_proof

# The radio field has 32 bits. The margin prevents an overflow if a clock is set far ahead.
_EMISSION_CLOCK_MAX_S = 2**32 - 2**24
# A presigned announce has no call sign, and ends the gateway's requests. This spreads a large tree's own.
_CALL_SIGN_DELAY_RANGE_S = 900.0, 6 * 3600.0


class HandheldNode(RadioNode, EndpointNode):
    radio: HandheldNetwork

    def __init__(self, context: NodeContext, now_s: float) -> None:
        assert context.endpoint is not None
        super().__init__(context, now_s)
        self.radio = self._create_radio(HandheldNetwork, now_s)
        self.messenger = create_messenger(context, self.radio, RADIO_PROFILE, now_s)
        self.custody = context.custody_flash and HandheldCustody(
            self._short_address,
            self._roster,
            self.messenger.bundler,
            self.radio,
            context.custody_flash,
            context.radio_parameters,
            context.random,
            now_s,
        )
        estimate_age_s = self.messenger.context.clock.estimate_age_s
        ages_s = (estimate_age_s(*times_s) for times_s in list_outsider_proof_times(self.messenger.store))
        self.radio.restore_outsider_contact(now_s - min(ages_s, default=math.inf))
        self._identity = context.identity
        self._display_name = context.display_name
        self._get_utc_s = context.endpoint.get_utc_s
        self._deferral_end_s = math.inf  # Of the first announce, if that has a call sign.
        if self._display_name:
            self._deferral_end_s = now_s + context.random.uniform(*_CALL_SIGN_DELAY_RANGE_S)
        self._emission_time_s = 0
        self._announced_s = -math.inf
        self._answered_request_count = 0
        self._timebase_id = self.radio.clock.timebase_id
        self._mesh_reading_due_s = math.inf  # The node's own timebase ends with its process.
        self._announce_reply: Packet | None = None
        # The roster's key when a coordinator last rejected an emergency. It may be too old to be accepted.
        self._rejected_command_key: CommandKeyRecord | None = None

    def handle_membership_change(self, now_s: float) -> None:
        super().handle_membership_change(now_s)
        self.messenger.handle_roster_change(now_s)
        if self._rejected_command_key and self._rejected_command_key != self._roster.get_command_key():
            self._rejected_command_key = None
            self.messenger.resend_pending(COMMAND_RECIPIENT, now_s)
        self.messenger.broadcasts.retry_unverified_payloads(now_s)
        if not self.messenger.broadcasts.unverified_payloads:
            self.updater.end_expedited_update()

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        route_change_count = self.radio.route_change_count
        self.radio.receive_frame(frame, margin_db, now_s)
        if self.radio.route_change_count != route_change_count:
            self.messenger.handle_route_change(now_s)
        clock = self.radio.clock
        if clock.timebase_id != self._timebase_id or now_s >= self._mesh_reading_due_s:
            self._timebase_id, self._mesh_reading_due_s = clock.timebase_id, now_s + MESH_READING_INTERVAL_S
            self.messenger.record_mesh_time(clock.timebase_id, clock.get_mesh_time_s(now_s), now_s)

    def get_timer(self) -> float:
        radio_timer_s, messenger_timer_s = super().get_timer(), self.messenger.get_timer()
        return min(radio_timer_s, messenger_timer_s, self.custody.timer_s if self.custody else math.inf)

    def handle_timer(self, now_s: float) -> None:
        self.messenger.handle_timer(now_s)
        if self.messenger.is_emergency_awaiting_coordinator():  # The outbox polls it, so this timer repeats.
            self._radio_updates.handle_missing_coordinator(now_s)
        if self.custody:
            self.custody.handle_timer(now_s)
        super().handle_timer(now_s)
        # The first announce follows the first update, which saves the gateway's request for it.
        radio = self.radio
        if (
            self._announce_reply is None
            and radio.is_registered
            and radio.has_uplink
            and (now_s >= self._deferral_end_s or not radio.is_announce_deferred(now_s))
            and radio.permit_announce(now_s)
        ):
            self._send_announce(now_s)

    def find_custody(self, message_id: bytes) -> Custody | None:
        return self.custody.find_custody(message_id) if self.custody else None

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = super().get_status(now_s) | {"messages": self.messenger.get_status(now_s)}
        return status | {"custody": self.custody.get_status(now_s)} if self.custody else status

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.kind in (PacketKind.MESSAGE, PacketKind.PROOF, PacketKind.GROUP):
            self._receive_member_packet(packet, now_s)
        elif packet.kind in CUSTODY_KINDS:
            if self.custody and not self.updater.membership.is_revoked:
                self.custody.receive_packet(packet, now_s)
        elif packet.kind is PacketKind.HEALTH:
            self._answer_probe(packet.payload, now_s)
        elif packet.source == UPLINK_ADDRESS:
            with suppress(MalformedPacketError):
                payload = parse_payload(packet)
                if isinstance(payload, AnnounceRequest):
                    self._receive_announce_request(now_s)
                elif isinstance(payload, PathAnnounce) and payload.public_key == self._identity.public_key:
                    self._supersede_announce(parse_path_announce(payload).emission_time_s, now_s)
                else:
                    if self._display_name:  # It deals with an outsider, who should see its call sign.
                        self._deferral_end_s = now_s
                    self.messenger.receive_payload(payload, now_s)
        return True

    def _receive_member_packet(self, packet: Packet, now_s: float) -> None:
        events = self.messenger.context.events
        event_count, rejection_count = len(events), self.messenger.emergency_rejection_count
        self.messenger.receive_member_packet(packet, now_s)
        if packet.payload in self.messenger.broadcasts.unverified_payloads:
            self.updater.expedite_update(now_s)
        elif (
            len(events) == event_count
            and packet.kind is PacketKind.PROOF
            and not parse_aggregate_proof(packet)
        ):
            # A proof may omit its signer. An aggregate is usually for the other handhelds of the cell.
            self._radio_updates.handle_unknown_member(now_s)
        if self.messenger.emergency_rejection_count != rejection_count:
            self._rejected_command_key = self._roster.get_command_key()
            self._radio_updates.handle_rejected_emergency(now_s)

    def _receive_announce_request(self, now_s: float) -> None:
        """Repeated requests suggest that the hub has a later announce, from before this disk was wiped."""
        announced_s = self._announced_s
        self._send_announce(now_s)
        if self._announced_s != announced_s:
            self._answered_request_count += 1
            if self._answered_request_count > 1 and self._answered_request_count.bit_count() == 1:
                lookup = SenderLookup(self._identity.address)
                self.radio.send_packet(create_outbound_packet(self._short_address, lookup), now_s)

    def _supersede_announce(self, hub_emission_time_s: int, now_s: float) -> None:
        if hub_emission_time_s > self._emission_time_s:
            self._emission_time_s, self._announced_s = hub_emission_time_s, -math.inf
            self._send_announce(now_s)

    def _send_announce(self, now_s: float) -> None:
        """Sign an announce that is newer than every earlier one, even if the clock was set back."""
        if self._announce_reply and self.radio.is_queued(self._announce_reply):
            return
        if now_s < self._announced_s + self.radio.get_retry_timeout_s(UPLINK_ADDRESS) / 2:
            return  # The request has crossed the previous announce.
        self._announced_s = now_s
        emission_time_s = max(self._emission_time_s + 1, min(int(self._get_utc_s()), _EMISSION_CLOCK_MAX_S))
        with suppress(StorageError):  # A handheld with a full disk stays reachable.
            emission_time_s = self.messenger.store.advance_counter("emission_time_s", emission_time_s)
        self._emission_time_s = emission_time_s
        reply = sign_announce(self._identity, self._display_name, emission_time_s)
        if self._announce_reply is None:
            reply = reply._replace(instance_id=self.updater.alerts.instance_id.to_bytes(2))
        self.updater.alerts.record_own_announce(emission_time_s)
        self._announce_reply = create_outbound_packet(self._short_address, reply)
        self.radio.send_packet(self._announce_reply, now_s)
