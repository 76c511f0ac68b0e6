"""A handheld in a scheduled cell. It sends a short packet by random access, and requests a long one."""

import math

from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.cycle import (
    DOUBLE_SLOT_BYTES,
    FEEDBACK_TIMEOUT_S,
    LONG_SLOT_BYTES,
    SHORT_SLOT_BYTES,
)
from ridgemesh.radio.access.slots import RANDOM_ACCESS, Slot, SlotAccess
from ridgemesh.radio.frame import ControlType, Frame, get_frame_id
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.handheld import HandheldRouter

_GRANT_TIMEOUT_S = 50.0
_UPDATE_CYCLE_COUNT = 2
_ANYCAST_ATTEMPT_COUNT = 3  # Earlier anycast costs more in duplicates than it saves.
_REQUEST_SHARE = 0.5
_POOR_LINK_COST = 2.5


class HandheldAccess(SlotAccess):
    def __init__(self, parts: AccessParts, router: HandheldRouter) -> None:
        super().__init__(parts)
        self._router = router
        self._feedback_timeout_s = FEEDBACK_TIMEOUT_S * self._context.time_scale
        self._frame_id = b""  # Of the last frame, until it is acknowledged.
        self._frame_end_s = self._grant_deadline_s = -math.inf

    def _get_access_due_s(self) -> float:
        link = self._link
        return min(
            max(link.due_s, self._grant_deadline_s),
            link.acks.urgent_since_s,
            link.inquiry.get_due_s(self._feedback_timeout_s),
            self._transceiver.standalone_due_s,
        )

    def _obtain_slot(self, now_s: float) -> None:
        entries = self._link.list_sendable_entries()
        limit_bytes = LONG_SLOT_BYTES
        if any(entry.next_hop == entry.destination for entry in entries):
            limit_bytes = DOUBLE_SLOT_BYTES
        elif self._attempt_count and self._context.random.random() < _REQUEST_SHARE:
            # Two frames that met in the one long slot would meet there again.
            limit_bytes = SHORT_SLOT_BYTES
        builder = self._transceiver.start_frame(limit_bytes, None, now_s)
        builder.add_packets(entries, builder.new_feedback_bytes)
        is_update = bool(entries) and entries[0].kind == PacketKind.ATTACH
        size_bytes = limit_bytes - builder.room_bytes + builder.new_feedback_bytes
        self._select_random_slot(size_bytes, _UPDATE_CYCLE_COUNT if is_update else 1, now_s)

    def _build_frame(self, slot: Slot, now_s: float) -> bytes | None:
        if slot.direction == RANDOM_ACCESS:
            if now_s < self._get_access_due_s():
                return None
            self._router.prepare_frame(now_s)
            self._attempt_count += 1
        return self._fill_frame(slot.size_bytes, False, now_s)

    def _build_emergency_frame(self, size_bytes: int, now_s: float) -> bytes:
        self._router.prepare_frame(now_s)
        return self._fill_frame(size_bytes, True, now_s)

    def _fill_frame(self, size_bytes: int, is_emergency_only: bool, now_s: float) -> bytes:
        link, router = self._link, self._router
        if is_inquiry := now_s >= link.inquiry.get_due_s(self._feedback_timeout_s):
            link.resend_messages(router.parent, now_s)
        builder = self._transceiver.start_frame(size_bytes, None, now_s)
        # One acknowledgement covers the whole frame, so all its packets must have the same receiver.
        entries = link.list_sendable_entries()
        for next_hop in dict.fromkeys(entry.next_hop for entry in entries):
            if not builder.entries:
                hop_entries = (
                    entry
                    for entry in entries
                    if entry.next_hop == next_hop and entry.is_emergency >= is_emergency_only
                )
                builder.add_packets(hop_entries, builder.new_feedback_bytes)
        backlog_bytes = link.measure_entries(entry for entry in entries if entry not in builder.entries)
        is_anycast = self._attempt_count >= _ANYCAST_ATTEMPT_COUNT or any(
            entry.is_emergency for entry in builder.entries
        )
        is_anycast &= all(entry.kind != PacketKind.FRAGMENT for entry in builder.entries)
        frame = self._transceiver.finish_handheld_frame(builder, backlog_bytes, is_inquiry, now_s, is_anycast)
        self._frame_id = get_frame_id(frame)
        self._frame_end_s = now_s + self._context.parameters.get_airtime_s(len(frame))
        # On a poor link the relay's answer is often lost too, and a repetition disturbs few other frames.
        parent = router.neighbors.get_neighbor(router.parent)
        is_poor = parent is None or router.neighbors.compute_link_cost(parent, now_s) > _POOR_LINK_COST
        divisor = 4 if self._attempt_count >= _ANYCAST_ATTEMPT_COUNT else 2 if is_poor else 1
        self._feedback_timeout_s = FEEDBACK_TIMEOUT_S * self._context.time_scale / divisor
        self._grant_deadline_s = now_s + self._feedback_timeout_s if backlog_bytes else -math.inf
        return frame

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        router = self._router
        self._preemption.observe_frame(frame, now_s)
        if self._frame_id in frame.acks:
            self._frame_id, self._attempt_count = b"", 0
            if now_s < self._grant_deadline_s:
                self._grant_deadline_s = now_s + _GRANT_TIMEOUT_S * self._context.time_scale * (
                    frame.sender == router.parent
                )
        if ControlType.GRANTS in frame.controls and self._accept_grants(frame, now_s):
            self._frame_id = b""
            router.use_relay(frame.sender)
        elif not (frame.advertisement and frame.advertisement.is_complete and self._link.queue.used_bytes):
            return
        blind_time_s = self._compute_blind_time_s(size_bytes)
        self._link.detect_losses(frame.sender, blind_time_s, now_s)
        is_request_lost = (
            self._frame_id and frame.sender == router.parent and now_s - self._frame_end_s > blind_time_s
        )
        if is_request_lost and now_s < self._grant_deadline_s:
            self._grant_deadline_s = -math.inf
            router.record_outcome(router.parent, False, now_s)

    def _get_routine_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        return self._feedback_timeout_s / (2 if entry.next_hop == entry.destination else 1)
