"""Custody at a gateway: it stores the bundles from its own radio, and their proofs, on flash.

A bundle is sent immediately, after each mention of its destination or of a handheld that reaches it on any
gateway's radio, and otherwise at long intervals. Each transmission is subject to the whitelist.
"""

import math
from collections.abc import Collection
from contextlib import suppress
from typing import Any, Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import Flash
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.custody.bundle import Bundle, is_bundle_valid, parse_bundle
from ridgemesh.custody.reach import FlashReachTable
from ridgemesh.custody.store import CHECKPOINT_INTERVAL_S, GATEWAY_LIMITS, BundleStore, Entry
from ridgemesh.custody.wire import (
    NO_ROUTE,
    CustodyStatus,
    Reach,
    Receipt,
    encode_reaches,
    parse_custody_payload,
)

RADIO_ATTEMPT_COUNT_MAX = 24  # Per bundle for a handheld. The sender may deposit it again.

_REACH_COUNT = 256
GATEWAY_STORE_BYTES = GATEWAY_LIMITS.size_bytes + _REACH_COUNT * FlashReachTable.RECORD_BYTES

_RECEIPT_DELAY_S, _COORDINATOR_RECEIPT_DELAY_S = 45.0, 10.0  # A proof within this time replaces the receipt.
_RECEIPT_DUE, _LIVE_RECEIPT_DUE = 1, 2  # Values of `Entry.copy_count`.
_RETRY_INTERVALS_S = 150.0, 600.0, 3600.0  # The last interval repeats.
_EMERGENCY_RETRY_INTERVALS_S = 25.0, 25.0, 60.0, 120.0, 600.0
_COORDINATOR_RETRY_INTERVALS_S = 20.0, 40.0, 60.0  # These attempts use no airtime.
_RELEASE_INTERVAL_S = 2.0  # The minimum spacing of retries, so that a backlog does not fill the dispatcher.
# Destinations are probably offline after a boot, which costs retries at each hop.
_BOOT_RELEASE_INTERVAL_S = 30.0
_DEFERRAL_S, _REPLY_DEFERRAL_S = 60.0, 10.0
_RETENTION_S = 600.0  # An expired message's entry is kept this long, to admit the proof of its last attempt.
_MENTION_GAP_S = 40.0  # A mention within this time of an attempt may predate its arrival.


class GatewayPort(Protocol):
    def send_custody_packet(self, packet: Packet, now_s: float, is_reply: bool = False) -> bool:
        """Deliver `packet` to a member, or return False if the radio's queue is too long for it."""

    def announce_custody_packet(self, packet: Packet, roles: Collection[Role], now_s: float) -> None:
        """Send one copy of `packet` to each other member with one of `roles`."""


class GatewayCustody:
    """An entry's `holder` is the handheld that last deposited it, and `copy_count` marks a due receipt."""

    def __init__(self, address: int, roster: Roster, flash: Flash, port: GatewayPort, now_s: float) -> None:
        self.store = BundleStore(flash, GATEWAY_LIMITS, now_s)
        self.timer_s = now_s if self.store.entry_count else math.inf
        self._address = address
        self._roster = roster
        self._port = port
        self._reaches = FlashReachTable(flash, GATEWAY_LIMITS.size_bytes, _REACH_COUNT)
        entries = (e for e in self.store.list_entries() if roster.get_role(e.destination) is Role.HANDHELD)
        for index, entry in enumerate(sorted(entries, key=lambda entry: not entry.is_emergency)):
            self._set_due_time(entry, now_s + index * _BOOT_RELEASE_INTERVAL_S)

    def get_status(self) -> dict[str, Any]:
        return {"held": len(self.store.list_entries()), "storage_errors": self.store.error_count}

    def observe_radio_packet(self, packet: Packet, now_s: float) -> None:
        """Record a mention of the source, and tell it to use a bundle if the destination has no route."""
        self.record_mentions([packet.source], now_s)
        if packet.kind is PacketKind.MESSAGE and (
            holders := self._reaches.list_holders(packet.destination, now_s)
        ):
            hint = encode_reaches([Reach(*holders[0][:3])])
            self._port.send_custody_packet(
                Packet(PacketKind.CUSTODY, self._address, packet.source, hint), now_s
            )

    def record_mentions(self, handhelds: Collection[int], now_s: float) -> None:
        """Schedule the bundles for `handhelds`, which have just been heard directly."""
        self._reaches.remove_members(handhelds)
        self._release_entries(handhelds, now_s)

    def receive_packet(self, packet: Packet, now_s: float) -> None:
        """Handle a BUNDLE or CUSTODY packet for this gateway, from its radio or from the member channel."""
        role = self._roster.get_role(packet.source)
        with suppress(MalformedPacketError):
            if packet.kind is PacketKind.BUNDLE:
                self._receive_bundle(parse_bundle(packet.payload), packet, role, now_s)
            elif isinstance(payload := parse_custody_payload(packet.payload), Receipt):
                self._apply_receipt(payload, packet.source)
            elif role is Role.HANDHELD:
                reaches = self._add_reaches(
                    [reach._replace(holder=packet.source) for reach in payload], now_s
                )
                report = Packet(PacketKind.CUSTODY, self._address, 0, encode_reaches(reaches))
                self._port.announce_custody_packet(
                    report, (Role.GATEWAY, Role.COORDINATOR) * bool(reaches), now_s
                )
            elif role is Role.GATEWAY:
                self._add_reaches(payload, now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        store, time_s = self.store, self.store.get_time_s(now_s)
        entries = store.list_current_entries(self._roster, now_s, _RETENTION_S)
        due_entries = [entry for entry in entries if entry.due_s <= time_s]
        for entry in due_entries:
            if entry.copy_count:
                self._send_receipt(entry.holder, CustodyStatus.WAITING, entry.key, now_s)
                entry.copy_count = 0
                self._schedule_retry(entry, now_s - _COORDINATOR_RECEIPT_DELAY_S)
        if due_entries := [entry for entry in due_entries if entry.due_s <= time_s]:
            self._send_entry(min(due_entries, key=lambda entry: (not entry.is_emergency, entry.due_s)), now_s)
        due_s = min((store.convert_time_s(entry.due_s) for entry in entries), default=math.inf)
        self.timer_s = max(
            min(due_s, now_s + CHECKPOINT_INTERVAL_S) if store.entry_count else due_s,
            now_s + _RELEASE_INTERVAL_S,
        )

    def _receive_bundle(self, bundle: Bundle, packet: Packet, role: Role | None, now_s: float) -> None:
        store, depositor = self.store, packet.source
        if not is_bundle_valid(bundle, self._roster):
            if role is Role.HANDHELD:
                self._send_receipt(depositor, CustodyStatus.FULL, bundle.key, now_s)
            return
        proven_entries = store.remove_proven_entries(bundle, self._roster) if bundle.is_proof else []
        if role is Role.HANDHELD:
            self._accept_deposit(bundle, depositor, proven_entries, now_s)
        elif role is Role.COORDINATOR and proven_entries:  # A peer's proof is in that peer's custody.
            self._accept_proof(bundle, proven_entries[-1].depositor, proven_entries[-1], now_s)

    def _accept_deposit(
        self, bundle: Bundle, depositor: int, proven_entries: list[Entry], now_s: float
    ) -> None:
        store = self.store
        if bundle.is_proof:
            if not proven_entries and self._roster.get_role(bundle.destination) is Role.HANDHELD:
                self._port.announce_custody_packet(
                    bundle.create_packet(self._address, 0), [Role.GATEWAY], now_s
                )
            is_stored = self._accept_proof(
                bundle, depositor, proven_entries[-1] if proven_entries else None, now_s
            )
            if not bundle.is_live:
                status = CustodyStatus.WAITING if is_stored else CustodyStatus.FULL
                self._send_receipt(depositor, status, bundle.key, now_s)
        elif held_proof := store.find_proof(bundle, self._roster, now_s):
            held_proof[0].holder = depositor
            self._send_entry(held_proof[0], now_s, depositor)
        elif entry := store.add_bundle(bundle, bundle.source, depositor, False, now_s):
            is_new = not entry.holder
            entry.holder, entry.copy_count = depositor, _LIVE_RECEIPT_DUE if bundle.is_live else _RECEIPT_DUE
            is_for_handheld = self._roster.get_role(entry.destination) is Role.HANDHELD
            if is_new or not is_for_handheld:
                self._send_entry(entry, now_s)
            delay_s = _RECEIPT_DELAY_S if is_for_handheld else _COORDINATOR_RECEIPT_DELAY_S
            self._set_due_time(entry, now_s + delay_s)
        else:
            self._send_receipt(depositor, CustodyStatus.FULL, bundle.key, now_s)

    def _accept_proof(self, proof: Bundle, depositor: int, message: Entry | None, now_s: float) -> bool:
        """`message` is the entry that `proof` answers, if that was deposited here."""
        holder = message.holder if message else 0
        if message and message.copy_count == _LIVE_RECEIPT_DUE:
            packet = proof._replace(is_live=True).create_packet(self._address, holder)
            if self._port.send_custody_packet(packet, now_s, True):
                return True
        proof = proof._replace(is_live=False)
        is_for_handheld = self._roster.get_role(proof.destination) is Role.HANDHELD
        account = proof.destination if is_for_handheld else proof.source
        entry = self.store.add_bundle(proof, account, depositor, True, now_s)
        if entry is None:  # Send it once. The sender's next attempt produces another proof.
            self._port.send_custody_packet(
                proof.create_packet(self._address, holder or proof.destination), now_s, True
            )
        elif not entry.attempt_count:
            entry.holder = holder
            self._send_entry(entry, now_s)
        return entry is not None

    def _apply_receipt(self, receipt: Receipt, sender: int) -> None:
        """Remove a proof once its destination or a forwarder has it. A message is kept until its proof."""
        entry = self.store.find_entry(receipt.key)
        if entry is None or receipt.status is CustodyStatus.FULL:
            return
        if entry.is_proof and (receipt.status is CustodyStatus.FORWARDED or sender == entry.destination):
            self.store.remove_entry(entry)
        elif not entry.copy_count:
            entry.attempt_count = max(entry.attempt_count, 1)
            entry.due_s += _RETRY_INTERVALS_S[-1 if receipt.status is CustodyStatus.CARRIED else 0]
            self.store.save_state(entry)

    def _add_reaches(self, reaches: list[Reach], now_s: float) -> list[Reach]:
        known = {record[:3] for record in self._reaches.list_records(now_s)}
        reaches = self._reaches.add_reaches(reaches, self._roster, now_s)
        members = [reach.member for reach in reaches if reach.hop_count != NO_ROUTE or reach not in known]
        self._release_entries(members, now_s)
        return reaches

    def _release_entries(self, destinations: Collection[int], now_s: float) -> None:
        for entry in self.store.list_entries():
            if (
                entry.destination in destinations
                and not entry.copy_count
                and entry.status != CustodyStatus.WAITING
            ):
                sent_s = self.store.convert_time_s(entry.due_s) - self._get_retry_interval_s(entry)
                entry.status = CustodyStatus.WAITING  # Further mentions are ignored until the attempt.
                self._set_due_time(entry, min(max(now_s, sent_s + _MENTION_GAP_S), now_s + _MENTION_GAP_S))

    def _send_entry(self, entry: Entry, now_s: float, target: int = 0) -> None:
        """Without a `target`, attempts rotate over the destination and the handhelds that reach it."""
        is_for_handheld = self._roster.get_role(entry.destination) is Role.HANDHELD
        if is_for_handheld and entry.attempt_count >= RADIO_ATTEMPT_COUNT_MAX:
            self.store.remove_entry(entry)
        elif bundle := self.store.read_bundle(entry, now_s):
            targets = [record.holder for record in self._reaches.list_holders(entry.destination, now_s)]
            if entry.is_proof and entry.holder and not entry.attempt_count:
                targets = [entry.holder]
            elif entry.status != CustodyStatus.WAITING:  # No mention has caused this attempt.
                targets += [entry.holder] * (entry.is_proof and entry.holder not in (0, *targets))
                targets = [*targets, *targets, entry.destination]
            target = target or (targets[entry.attempt_count % len(targets)] if targets else entry.destination)
            is_reply = entry.is_proof and not entry.attempt_count
            if not (is_for_handheld or entry.is_proof or entry.attempt_count):
                bundle = bundle._replace(is_live=entry.copy_count == _LIVE_RECEIPT_DUE)
            if self._port.send_custody_packet(bundle.create_packet(self._address, target), now_s, is_reply):
                entry.attempt_count, entry.status = entry.attempt_count + 1, CustodyStatus.FULL
                self._schedule_retry(entry, now_s)
            else:  # A refusal does not count as an attempt.
                self._set_due_time(entry, now_s + (_REPLY_DEFERRAL_S if is_reply else _DEFERRAL_S))

    def _get_retry_interval_s(self, entry: Entry) -> float:
        intervals_s = _EMERGENCY_RETRY_INTERVALS_S if entry.is_emergency else _RETRY_INTERVALS_S
        if self._roster.get_role(entry.destination) is not Role.HANDHELD:
            return _COORDINATOR_RETRY_INTERVALS_S[
                0 if entry.is_emergency else min(entry.attempt_count, 3) - 1
            ]
        return intervals_s[min(max(entry.attempt_count, 1), len(intervals_s)) - 1]

    def _schedule_retry(self, entry: Entry, sent_s: float) -> None:
        self._set_due_time(entry, sent_s + self._get_retry_interval_s(entry))

    def _set_due_time(self, entry: Entry, due_s: float) -> None:
        entry.due_s = self.store.get_time_s(due_s)
        self.store.save_state(entry)
        self.timer_s = min(self.timer_s, self.store.convert_time_s(entry.due_s))

    def _send_receipt(self, handheld: int, status: CustodyStatus, key: bytes, now_s: float) -> None:
        self._port.send_custody_packet(Receipt(status, key).create_packet(self._address, handheld), now_s)
