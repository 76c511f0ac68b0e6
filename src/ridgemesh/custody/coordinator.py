"""Custody at a coordinator: it decrypts bundles, and sends its own to handhelds that reach the recipients.

It stores no bundles. Its messages stay in its outbox, and no gateway stores one (P3).
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Role, Roster
from ridgemesh.custody.bundle import BUNDLE_ID_BYTES, Bundle, is_bundle_valid, parse_bundle
from ridgemesh.custody.ports import Custody, EndpointPort, MessageClass, PendingMessage
from ridgemesh.custody.reach import REGISTRATION_INTERVAL_S, ReachRecord, ReachTable
from ridgemesh.custody.wire import NO_ROUTE, CustodyStatus, Reach, Receipt, parse_custody_payload

_REACH_COUNT = 2048
_HOLDER_WINDOW = 2  # Routine bundles that await one handheld's receipts.
_SCAN_INTERVAL_S = 5.0
_RETRY_INTERVAL_S, _EMERGENCY_RETRY_INTERVAL_S = 120.0, 30.0  # Doubled after each round of the holders.
_RETRY_INTERVAL_MAX_S = 1800.0


@dataclass(slots=True)
class _Transfer:
    bundle_key: bytes = b""
    due_s: float = -math.inf
    round_count: int = 0
    tried_holders: set[int] = field(default_factory=set)  # In this round.
    awaited_holder: int = 0
    custody: Custody | None = None


class CoordinatorCustody:
    """Call `handle_timer` at `timer_s`, and with the node's other timers."""

    def __init__(
        self,
        address: int,
        roster: Roster,
        endpoint: EndpointPort,
        send_packet: Callable[[Packet, float], bool],
    ) -> None:
        self.timer_s = math.inf
        self._address = address
        self._roster = roster
        self._endpoint = endpoint
        self._send_packet = send_packet
        self._reaches = ReachTable(_REACH_COUNT)
        self._transfers: dict[bytes, tuple[int, _Transfer]] = {}  # By id prefix, each with its destination.
        self._heard_times_s: OrderedDict[int, float] = OrderedDict()
        self._pending_count = 0

    def find_custody(self, message_id: bytes) -> Custody | None:
        _, transfer = self._transfers.get(message_id[:BUNDLE_ID_BYTES], (0, _Transfer()))
        return transfer.custody

    def describe_reaches(self, now_s: float) -> list[dict[str, Any]]:
        """Return the best route to each member that is reachable only through another handheld."""
        get_call_sign = self._roster.get_call_sign
        return [
            {
                "call_sign": get_call_sign(record.member),
                "through": get_call_sign(record.holder),
                "is_in_range": record.hop_count != NO_ROUTE,
                "age_s": round(now_s - record.reported_s),
            }
            for record in self._list_best_reaches(now_s)
        ]

    def _list_best_reaches(self, now_s: float) -> list[ReachRecord]:
        return list(
            {record.member: record for record in reversed(self._reaches.list_records(now_s))}.values()
        )

    def record_mentions(self, handhelds: Collection[int], now_s: float) -> None:
        """Record that `handhelds` have just transmitted through a relay."""
        self._reaches.remove_members(handhelds)
        for handheld in handhelds:
            insert_bounded(self._heard_times_s, handheld, now_s, MEMBER_COUNT_MAX)

    def receive_packet(self, packet: Packet, now_s: float) -> None:
        """Handle a BUNDLE or CUSTODY packet."""
        with suppress(MalformedPacketError):
            if packet.kind is PacketKind.BUNDLE:
                self._receive_bundle(parse_bundle(packet.payload), packet.source, now_s)
            elif isinstance(payload := parse_custody_payload(packet.payload), Receipt):
                self._apply_receipt(payload, packet.source, now_s)
            elif self._roster.get_role(packet.source) is Role.GATEWAY:
                self._add_reaches(payload, now_s)

    def handle_timer(self, now_s: float) -> None:
        has_new_message = self._endpoint.pending_count > self._pending_count
        self._pending_count = self._endpoint.pending_count
        if now_s < self.timer_s and not (has_new_message and self.timer_s < math.inf):
            return
        holders: dict[int, list[int]] = {}
        for record in self._reaches.list_records(now_s):
            holders.setdefault(record.member, []).append(record.holder)
        pending = self._endpoint.list_pending_messages(now_s) if holders or self._transfers else []
        self._transfers = {
            message.id_prefix: self._transfers.get(message.id_prefix) or (message.destination, _Transfer())
            for message in pending
            if message.destination in holders or message.id_prefix in self._transfers
        }
        awaited = Counter(
            other.awaited_holder for _, other in self._transfers.values() if now_s < other.due_s
        )
        for message in sorted(pending, key=lambda message: message.message_class):
            if message.destination in holders:
                self._send_bundle(message, holders[message.destination], awaited, now_s)
        self.timer_s = now_s + _SCAN_INTERVAL_S if holders else math.inf

    def _send_bundle(
        self, message: PendingMessage, holders: list[int], awaited: Counter[int], now_s: float
    ) -> None:
        _, transfer = self._transfers[message.id_prefix]
        untried = [holder for holder in holders if holder not in transfer.tried_holders]
        holder, is_emergency = (untried or holders)[0], message.message_class is MessageClass.EMERGENCY
        if now_s < transfer.due_s or (awaited[holder] >= _HOLDER_WINDOW and not is_emergency):
            return
        bundle = self._endpoint.create_bundle(message.id_prefix, now_s)
        if bundle and self._send_packet(bundle.create_packet(self._address, holder), now_s):
            transfer.round_count += not untried
            transfer.tried_holders = transfer.tried_holders | {holder} if untried else {holder}
            interval_s = _EMERGENCY_RETRY_INTERVAL_S if is_emergency else _RETRY_INTERVAL_S
            transfer.due_s = now_s + min(
                interval_s * 2 ** min(transfer.round_count, 8), _RETRY_INTERVAL_MAX_S
            )
            transfer.bundle_key, transfer.awaited_holder = bundle.key, holder
            awaited[holder] += 1

    def _receive_bundle(self, bundle: Bundle, sender: int, now_s: float) -> None:
        if bundle.destination not in (self._address, COMMAND_ADDRESS) or not is_bundle_valid(
            bundle, self._roster
        ):
            return
        if not bundle.is_proof:
            if proof := self._endpoint.open_bundle(bundle, now_s):
                self._send_packet(proof.create_packet(self._address, sender), now_s)
        else:
            self._endpoint.apply_proof(bundle, now_s)
            self._send_packet(
                Receipt(CustodyStatus.FORWARDED, bundle.key).create_packet(self._address, sender), now_s
            )
            self.timer_s = min(self.timer_s, now_s)

    def _apply_receipt(self, receipt: Receipt, holder: int, now_s: float) -> None:
        for _, transfer in self._transfers.values():
            if transfer.bundle_key == receipt.key and receipt.status is not CustodyStatus.FULL:
                transfer.custody, transfer.awaited_holder = Custody(receipt.status, holder), 0
                transfer.due_s += _RETRY_INTERVAL_S
                self.timer_s = now_s

    def _add_reaches(self, reaches: list[Reach], now_s: float) -> None:
        """Add `reaches`, except a carrier's report of a member that has recently transmitted itself."""
        recent_s = now_s - REGISTRATION_INTERVAL_S
        reaches = [
            reach
            for reach in reaches
            if reach.hop_count != NO_ROUTE or self._heard_times_s.get(reach.member, -math.inf) < recent_s
        ]
        known = {record[:3] for record in self._reaches.list_records(now_s)}
        members = {
            reach.member
            for reach in self._reaches.add_reaches(reaches, self._roster, now_s)
            if reach not in known
        }
        for destination, transfer in self._transfers.values():
            if destination in members and transfer.due_s > now_s + _RETRY_INTERVAL_S:
                transfer.due_s, transfer.round_count = now_s, 0
        self.timer_s = now_s
