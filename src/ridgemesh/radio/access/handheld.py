"""A handheld in a scheduled cell. A short packet goes in a random-access slot; a long one is requested there."""

import math

from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.cycle import DOUBLE_SLOT_BYTES, FEEDBACK_TIMEOUT_S, LONG_SLOT_BYTES
from ridgemesh.radio.access.slots import RANDOM_ACCESS, Slot, SlotAccess
from ridgemesh.radio.frame import ControlType, Frame, get_frame_id
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.handheld import HandheldRouter

_SPILL_SHARE = 0.5
_REPEAT_ATTEMPT_COUNT = 3
_FEEDBACK_INTERVAL_COUNT = 9
_ANYCAST_ATTEMPT_COUNT = 3
_URGENT_SLOT_COUNT = 2  # For an emergency, and for a handheld in range, for which no gateway books a slot.
_GRANT_TIMEOUT_S = 50.0
_UPDATE_CYCLE_COUNT = 2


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
            link.emergency_due_s,
            link.acks.urgent_since_s,
            link.inquiry.get_due_s(self._feedback_timeout_s),
            self._transceiver.standalone_due_s,
        )

    def _obtain_slot(self, now_s: float) -> None:
        entries = self._link.list_sendable_entries()
        is_urgent = any(entry.is_emergency or entry.next_hop == entry.destination for entry in entries)
        limit_bytes = DOUBLE_SLOT_BYTES if is_urgent else LONG_SLOT_BYTES
        builder = self._transceiver.start_frame(limit_bytes, None, now_s)
        builder.add_packets(entries, builder.new_feedback_bytes)
        size_bytes = self._cycle.round_access_bytes(limit_bytes - builder.room_bytes + builder.new_feedback_bytes)
        if size_bytes == LONG_SLOT_BYTES and self._context.random.random() < _SPILL_SHARE * (self._attempt_count > 0):
            size_bytes = DOUBLE_SLOT_BYTES
        is_update = bool(entries) and entries[0].kind == PacketKind.ATTACH
        self._select_random_slot(size_bytes, _UPDATE_CYCLE_COUNT if is_update else 0.5 if now_s - self._frame_end_s < 0.5 else 1, now_s)

    def _build_frame(self, slot: Slot, now_s: float) -> bytes | None:
        link = self._link
        if slot.direction == RANDOM_ACCESS:
            if now_s < self._get_access_due_s():
                return None
            self._router.prepare_frame(now_s)
            self._attempt_count += 1
        builder = self._transceiver.start_frame(slot.size_bytes, None, now_s)
        backlog_bytes = link.measure_entries(builder.add_packets(link.list_sendable_entries(), builder.new_feedback_bytes))
        is_inquiry = now_s >= link.inquiry.get_due_s(self._feedback_timeout_s)
        frame = self._transceiver.finish_handheld_frame(builder, backlog_bytes, is_inquiry, now_s, self._attempt_count >= _ANYCAST_ATTEMPT_COUNT or any(e.is_emergency for e in builder.entries))
        self._frame_id, self._frame_end_s = get_frame_id(frame), now_s + self._context.parameters.get_airtime_s(len(frame))
        self._grant_deadline_s = now_s + self._feedback_timeout_s if backlog_bytes else -math.inf
        return frame

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        router = self._router
        if self._frame_id in frame.acks:
            self._frame_id, self._attempt_count = b"", 0
            if now_s < self._grant_deadline_s:
                self._grant_deadline_s = now_s + _GRANT_TIMEOUT_S * self._context.time_scale
        if ControlType.GRANTS in frame.controls and self._accept_grants(frame, now_s) is not None:
            self._frame_id = b""
            router.use_relay(frame.sender)
            self._link.detect_losses(frame.sender, self._compute_blind_time_s(size_bytes), now_s)
        elif frame.advertisement and frame.advertisement.is_complete and self._link.queue.used_bytes:
            blind_time_s = self._compute_blind_time_s(size_bytes)
            self._link.detect_losses(frame.sender, blind_time_s, now_s)
            is_request_lost = self._frame_id and frame.sender == router.parent and now_s - self._frame_end_s > blind_time_s
            if is_request_lost and now_s < self._grant_deadline_s:
                self._grant_deadline_s = -math.inf
                router.record_outcome(router.parent, False, now_s)

    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        if (entry.attempt_count >= _REPEAT_ATTEMPT_COUNT or entry.is_emergency) and entry.attempt_count % 2 and self._get_tick(now_s) % self._cycle.period < self._cycle.window:
            return 0
        if entry.is_emergency:
            return self._feedback_timeout_s / 4
        if neighbor := self._router.neighbors.get_neighbor(entry.next_hop):
            return min(self._feedback_timeout_s, 5 + _FEEDBACK_INTERVAL_COUNT * neighbor.interval_s)
        return self._feedback_timeout_s / (2 if entry.next_hop == entry.destination else 1)
