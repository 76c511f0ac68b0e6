"""Adds certificate lookups, and the presentation of its own certificate, to the handheld."""

import math
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.radio_packet import CUSTODY_KINDS, NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.certificate import RefusalCause, parse_certificate
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.custody.handheld import HandheldCustody
from ridgemesh.custody.wire import CustodyStatus, Receipt, parse_custody_payload
from ridgemesh.incident.assignments import read_team_names
from ridgemesh.messaging.delivery.command_keys import CommandKeys
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.node.certificates.distress import encrypt_own_fix
from ridgemesh.node.certificates.packets import (
    LOOKUP_ITEM_COUNT_MAX,
    CallSignLookup,
    CertificatePayload,
    CertificateVerdict,
    Lookup,
    Presentation,
    TeammateHint,
    encode_certificate_payload,
    parse_certificate_payload,
)
from ridgemesh.node.context import NodeContext
from ridgemesh.node.handheld import HandheldNode
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.fragments import get_whole_kind, split_fragment
from ridgemesh.radio.wire.cell_headers import CellHeader, PollHeader
from ridgemesh.radio.wire.frame import extract_packets, is_scheduled_frame, parse_frame
from ridgemesh.radio.wire.proofs import parse_aggregate_proof

LOOKUP_GAP_S = 10.0  # The minimum interval between a handheld's lookups.
LOOKUP_RETRY_DELAYS_S = 20.0, 60.0, 600.0  # After the last retry, only a new packet causes a lookup.
PRESENTATION_GAP_MIN_S = 30.0  # Doubled after each presentation without a positive verdict.
PRESENTATION_GAP_MAX_S = 900.0

_PROBE_GAP_S = 30.0  # While an emergency has no recipient, and only handhelds are in range.
_BROADCAST_LOOKUP_WINDOW_S = 30.0  # Spreads a cell's lookups, so that most overhear the first answer.
_LOOKUP_COUNT_MAX = 64
_FRAGMENT_COUNT_MAX = 16
_HELD_PACKET_COUNT_MAX = 16
_HELD_AGE_MAX_S = 120.0  # An older message may have expired at its sender.


class _PendingLookup(NamedTuple):
    due_s: float
    attempt_count: int


class CertifiedHandheldNode(HandheldNode):
    def __init__(self, context: NodeContext, now_s: float) -> None:
        self._lookups: OrderedDict[int, _PendingLookup] = OrderedDict()  # By short address.
        self._held_packets: deque[tuple[Packet, set[int], float]] = deque(maxlen=_HELD_PACKET_COUNT_MAX)
        self._fragments: OrderedDict[tuple[bytes, int], bytes] = OrderedDict()  # By transfer id and index.
        self._overhearing_end_s = -math.inf
        self._time_scale = compute_time_scale(context.radio_parameters)
        self._lookup_due_s = math.inf
        self._lookup_allowed_s = self._presentation_allowed_s = self._probe_allowed_s = now_s
        self._presentation_gap_s = PRESENTATION_GAP_MIN_S
        self._forwarding_allowed_s = now_s  # The earliest time to forward another member's certificate.
        self._custody_neighbor = 0  # The sender of the last custody packet from a handheld.
        super().__init__(context, now_s)
        self._radio_updates.encrypt_own_fix = self._encrypt_own_fix
        self._key_epoch = self._boot_key_epoch = self.updater.membership.key_epoch
        self._fetch_members(partial(read_team_names, self.messenger.context), now_s)
        self._fetch_members(self._list_coordinators, now_s)

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        self.updater.has_blocked_emergency = self.messenger.is_emergency_awaiting_uplink()
        super().receive_radio_frame(frame, margin_db, now_s)
        may_lack_key = self.updater.has_blocked_emergency and self._key_epoch == self._boot_key_epoch
        if may_lack_key and is_scheduled_frame(frame) and not self.radio.has_uplink:
            # A cell's beacons are rare, and its relay may have a newer key.
            with suppress(MalformedPacketError):
                fields = parse_frame(frame)
                if isinstance(fields.header, CellHeader | PollHeader):
                    self._radio_updates.probe_neighbor(fields.sender, now_s)
        if self._lookups and now_s < self._overhearing_end_s:
            with suppress(MalformedPacketError, StorageError):
                for packet in extract_packets(frame):
                    if (
                        get_whole_kind(packet) == PacketKind.CERTIFICATE
                        and packet.destination != self._short_address
                    ):
                        self._overhear_packet(packet, now_s)

    def _encrypt_own_fix(self) -> bytes:
        with suppress(StorageError):
            return encrypt_own_fix(self.messenger.context, CommandKeys(self.messenger.context))
        return b""

    def _overhear_packet(self, packet: Packet, now_s: float) -> None:
        """Store a needed certificate from the answer to another handheld. Its signature authenticates it."""
        data = packet.payload
        if packet.kind is PacketKind.FRAGMENT:
            _, transfer_id, index, count, part = split_fragment(packet)
            insert_bounded(self._fragments, (transfer_id, index), part, _FRAGMENT_COUNT_MAX)
            parts = [self._fragments.get((transfer_id, other), b"") for other in range(count)]
            if not all(parts):
                return
            data = b"".join(parts)
        payload = parse_certificate_payload(data)
        if (
            isinstance(payload, Presentation)
            and parse_certificate(payload.certificate).member.short_address in self._lookups
        ):
            self._receive_payload(packet, payload, now_s)

    def get_timer(self) -> float:
        due_s = self._lookup_allowed_s if self.updater.roster.requested_call_sign else self._lookup_due_s
        return min(super().get_timer(), due_s)

    def handle_timer(self, now_s: float) -> None:
        roster = self.updater.roster
        if self.messenger.is_emergency_awaiting_coordinator():
            self._fetch_members(self._list_coordinators, now_s)
            if self._custody_neighbor and not self.radio.has_uplink and now_s >= self._probe_allowed_s:
                self._probe_allowed_s = now_s + _PROBE_GAP_S * self._time_scale
                self._radio_updates.probe_neighbor(self._custody_neighbor, now_s)
        if now_s >= self._lookup_due_s:
            self._send_lookup(now_s)
        elif roster.requested_call_sign and now_s >= self._lookup_allowed_s:
            call_sign, roster.requested_call_sign = roster.requested_call_sign, ""
            self._send_payload(UPLINK_ADDRESS, CallSignLookup(call_sign), False, now_s)
            self._schedule_lookups(now_s + LOOKUP_GAP_S * self._time_scale)
        super().handle_timer(now_s)

    def handle_membership_change(self, now_s: float) -> None:
        super().handle_membership_change(now_s)
        if self._key_epoch != self.updater.membership.key_epoch:
            self._key_epoch = self.updater.membership.key_epoch
            self.radio.handle_new_key(now_s)
        get_member = self.updater.roster.get_member
        for address in list(filter(get_member, self._lookups.keys() - {self._short_address})):
            del self._lookups[address]
        self._fetch_members(self._list_coordinators, now_s)
        if (
            self.radio.has_uplink
            and not self.updater.is_key_recipient
            and not self.updater.membership.is_revoked
        ):
            self._add_lookups({self._short_address}, now_s)  # A renewed certificate entitles it to the key.
        for item in list(self._held_packets):
            packet, addresses, received_s = item
            if all(map(get_member, addresses)):
                self._held_packets.remove(item)
                if now_s < received_s + _HELD_AGE_MAX_S * self._time_scale:
                    self._receive_packet(packet, now_s)

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.kind in CUSTODY_KINDS:
            self._receive_custody_packet(packet, now_s)
            return True
        if packet.kind is not PacketKind.CERTIFICATE:
            return super()._receive_packet(packet, now_s)
        with suppress(MalformedPacketError):
            self._receive_payload(packet, parse_certificate_payload(packet.payload), now_s)
        return True

    def _receive_member_packet(self, packet: Packet, now_s: float) -> None:
        """Handle `packet`, and hold it for a retry if that required a missing certificate."""
        roster, events = self.updater.roster, self.messenger.context.events
        event_count = len(events)
        with roster.record_misses() as addresses:
            super()._receive_member_packet(packet, now_s)
        if len(events) > event_count and packet.kind is PacketKind.PROOF:
            self.updater.refusal = None
            # The proof implies a renewal.
            if roster.get_refusal(self._short_address) is RefusalCause.EXPIRED:
                self._add_lookups({self._short_address}, now_s)
        if packet.kind is PacketKind.MESSAGE:
            self._fetch_members(partial(read_team_names, self.messenger.context), now_s)
        aggregate = parse_aggregate_proof(packet)
        if addresses and not (aggregate and all(s.handheld != self._short_address for s in aggregate.shares)):
            self._held_packets.append((packet, addresses, now_s))
            needs_direct_fetch = packet.source in self._lookups or not self.radio.has_uplink
            if packet.destination == NEARBY_ADDRESS and packet.source in addresses and needs_direct_fetch:
                self._radio_updates.fetch_certificate(packet.source, packet.source, now_s)
            is_for_cell = packet.kind is PacketKind.GROUP and packet.destination != NEARBY_ADDRESS
            window_s = _BROADCAST_LOOKUP_WINDOW_S * self._time_scale
            self._add_lookups(
                addresses, now_s, self.context.random.uniform(0, window_s) if is_for_cell else 0
            )

    def _receive_custody_packet(self, packet: Packet, now_s: float) -> None:
        """Handle `packet`, and request any missing certificate from the bundle's previous holder."""
        with self.updater.roster.record_misses() as addresses:
            super()._receive_packet(packet, now_s)
        if addresses:
            self._held_packets.append((packet, addresses, now_s))
        if packet.destination == NEARBY_ADDRESS:
            self._custody_neighbor = packet.source
            if addresses:
                self._radio_updates.fetch_certificate(min(addresses), packet.source, now_s)
            return
        self._add_lookups(addresses, now_s)
        with suppress(MalformedPacketError):
            receipt = parse_custody_payload(packet.payload) if packet.kind is PacketKind.CUSTODY else None
            if isinstance(receipt, Receipt) and receipt.status is CustodyStatus.FULL:
                self._forward_certificate(receipt, now_s)

    def _forward_certificate(self, refusal: Receipt, now_s: float) -> None:
        """Present the source's certificate, because a gateway refuses a bundle from an unknown source."""
        roster = self.updater.roster
        entry = (
            self.custody.store.find_entry(refusal.key) if isinstance(self.custody, HandheldCustody) else None
        )
        if entry and entry.depositor and roster.get_member(entry.source):
            data = roster.certificates.read_data(entry.source)
            if data and now_s >= self._forwarding_allowed_s:
                self._forwarding_allowed_s = now_s + PRESENTATION_GAP_MIN_S * self._time_scale
                self._send_payload(UPLINK_ADDRESS, Presentation(data), entry.is_emergency, now_s)

    def _list_coordinators(self) -> list[Member | None]:
        """If no valid coordinator is known, look up one that has a grant of the newest command key."""
        roster = self.updater.roster
        if roster.list_short_addresses(Role.COORDINATOR) or not (records := roster.list_command_keys()):
            return []
        return [roster.get_member(address) for address in sorted(records[-1].grants)[:1]]

    def _fetch_members(self, read_members: Callable[[], object], now_s: float) -> None:
        """Call `read_members`, and look up each member whose certificate it lacked."""
        with self.updater.roster.record_misses() as addresses, suppress(StorageError):
            read_members()
        self._add_lookups(addresses, now_s)

    def _add_lookups(self, addresses: set[int], now_s: float, delay_s: float = 0) -> None:
        for address in sorted(addresses):
            self._overhearing_end_s = now_s + _HELD_AGE_MAX_S * self._time_scale
            lookup = self._lookups.get(address)
            if lookup is None or (
                lookup.attempt_count == len(LOOKUP_RETRY_DELAYS_S) and now_s >= lookup.due_s
            ):
                insert_bounded(self._lookups, address, _PendingLookup(now_s + delay_s, 0), _LOOKUP_COUNT_MAX)
        self._schedule_lookups(self._lookup_allowed_s)

    def _list_open_lookups(self) -> list[tuple[int, _PendingLookup]]:
        return [item for item in self._lookups.items() if item[1].attempt_count < len(LOOKUP_RETRY_DELAYS_S)]

    def _schedule_lookups(self, allowed_s: float) -> None:
        due_s = min((lookup.due_s for _, lookup in self._list_open_lookups()), default=math.inf)
        self._lookup_allowed_s, self._lookup_due_s = allowed_s, max(allowed_s, due_s)

    def _send_lookup(self, now_s: float) -> None:
        """Send the due lookups to a gateway, or without one to the member itself and to a neighbor."""
        has_gateway = self.radio.has_uplink
        lookups = [item for item in self._list_open_lookups() if item[1].due_s <= now_s]
        items = []
        for address, (_, attempt_count) in lookups[: LOOKUP_ITEM_COUNT_MAX if has_gateway else 1]:
            due_s = now_s + LOOKUP_RETRY_DELAYS_S[attempt_count] * self._time_scale
            self._lookups[address] = _PendingLookup(due_s, attempt_count + 1)
            items.append((address, self.updater.roster.certificates.get_fingerprint(address)))
        if self._custody_neighbor and not has_gateway:
            self._radio_updates.fetch_certificate(items[0][0], self._custody_neighbor, now_s)
        self._send_payload(UPLINK_ADDRESS if has_gateway else items[0][0], Lookup(tuple(items)), False, now_s)
        self._schedule_lookups(now_s + LOOKUP_GAP_S * self._time_scale)

    def _receive_payload(self, packet: Packet, payload: CertificatePayload, now_s: float) -> None:
        fingerprint = self.updater.roster.certificates.get_fingerprint(self._short_address)
        match payload:
            case Presentation(data):
                if self.updater.store_certificate(data, now_s):
                    address = parse_certificate(data).member.short_address
                    self._lookups.pop(address, None)
                    if address == self._short_address:  # The last verdict was for the old certificate.
                        self.updater.refusal = None
                    self._schedule_lookups(self._lookup_allowed_s)
            case TeammateHint(addresses) if packet.source == UPLINK_ADDRESS:
                self._fetch_members(lambda: list(map(self.updater.roster.get_member, addresses)), now_s)
            case CallSignLookup(call_sign) if packet.source == UPLINK_ADDRESS:
                self.updater.roster.absent_call_sign = call_sign
            case Lookup(((address, known),)) if address == self._short_address and known != fingerprint:
                self._present_certificate(packet, now_s)
            case CertificateVerdict(judged, _) if packet.source == UPLINK_ADDRESS and judged != fingerprint:
                self._present_certificate(packet, now_s)
            case CertificateVerdict(_, refusal) if packet.source == UPLINK_ADDRESS and fingerprint:
                self.updater.refusal = refusal
                if refusal is None and self._presentation_gap_s > PRESENTATION_GAP_MIN_S:
                    self._presentation_gap_s = PRESENTATION_GAP_MIN_S
                    self._resend_messages(now_s)

    def _present_certificate(self, request: Packet, now_s: float) -> None:
        data = self.updater.roster.certificates.read_data(self._short_address)
        if not data or now_s < self._presentation_allowed_s:
            return
        if self._send_payload(request.source, Presentation(data), request.is_emergency, now_s):
            self._presentation_allowed_s = now_s + self._presentation_gap_s * self._time_scale
            if request.source == UPLINK_ADDRESS:
                self._presentation_gap_s = min(2 * self._presentation_gap_s, PRESENTATION_GAP_MAX_S)

    def _resend_messages(self, now_s: float) -> None:
        """Resend all pending messages, which the gateway dropped before it had the certificate."""
        for address in COMMAND_RECIPIENT, *(member.address for member in self.updater.roster):
            self.messenger.resend_pending(address, now_s)

    def _send_payload(
        self, destination: int, payload: CertificatePayload, is_emergency: bool, now_s: float
    ) -> bool:
        data = encode_certificate_payload(payload)
        packet = Packet(PacketKind.CERTIFICATE, self._short_address, destination, data, is_emergency)
        return destination != self._short_address and self.radio.send_packet(packet, now_s)
