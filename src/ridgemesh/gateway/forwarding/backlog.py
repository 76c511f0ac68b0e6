"""Decides who waits when the radio queue fills, and records what the queue holds and has refused.

A coordinator can keep a packet and be told when to retry, so its routine packets wait first. An outsider
cannot, so its replies may use the rest of the queue. They count toward no limit on members' packets, which
one outsider's retries would otherwise keep waiting. journal/overload-admission.md has the measurements.
"""

import math
import struct
from collections.abc import Iterable
from itertools import filterfalse
from typing import Any
from zlib import crc32

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import PROBE_BYTES_MAX, Packet, PacketKind
from ridgemesh.gateway.peers.attachments import CONGESTED_BACKLOG_BYTES, Attachments
from ridgemesh.gateway.peers.messages import RETRY_DELAY_MAX_S
from ridgemesh.radio.access.cells.backpressure import compute_root_limits
from ridgemesh.radio.traffic import is_outsider_content
from ridgemesh.radio.wire.proofs import list_recipients

_MESSAGE_KINDS = (PacketKind.MESSAGE, PacketKind.FRAGMENT)
_LONG_MESSAGE_BYTES_MIN = 128
# Neither long texts nor one busy sender can fill the queue ahead of others' messages.
_CLASS_BACKLOG_BYTES = 400
# In contention, the radio refuses routine messages from `_FULL_BACKLOG_BYTES`. If coordinators sustain that
# for `_FULL_TIMEOUT_S`, they share one class until none has been deferred for as long. A cell has a higher
# limit. journal/two-way-progress.md has the measurements.
_FULL_BACKLOG_BYTES = 1000
_FULL_TIMEOUT_S = 60.0
_SHARED_CLASS_BACKLOG_BYTES = 250  # With the frames' overhead, and with the messages that await a retry.
_PROOF_BACKLOG_BYTES = 1900  # Proofs wait later than messages, because a late one causes a retry.
_DRAIN_TIME_MAX_S = 160  # Under a low duty cycle or bit rate, this is reached before the limits in bytes.
_MEMBER_DRAIN_TIME_MAX_S = _DRAIN_TIME_MAX_S / 2  # The rest is for outsiders, which cannot wait.
_FRAME_OVERHEAD_BYTES = 40  # With the preamble. A gateway that gets few frames also has many acks for each.
_LOOKUP_TIME_S = 5.0  # By then, the backlog includes the response to the previous lookup.
_REFUSAL_COUNT = 16
_REFUSAL = struct.Struct(">IHHH")
_REFUSAL_FIELDS = "body_crc32", "queued_bytes", "outsider_bytes", "capacity_bytes"


class RadioBacklog:
    STATE_BYTES = _REFUSAL_COUNT * _REFUSAL.size

    def __init__(self, arena: Arena, attachments: Attachments, parameters: RadioParameters) -> None:
        self._attachments = attachments
        self._parameters = parameters
        self._refusals = arena.allocate_buffer("refusals", self.STATE_BYTES)
        self._refusal_count = 0
        self._lookup_allowed_s = -math.inf
        # The first and last time that consecutive messages of coordinators found the queue full.
        self._full_start_s = self._full_end_s = -math.inf

    def must_defer(self, packet: Packet, is_from_coordinator: bool) -> bool:
        """Return whether the sender should keep `packet` although the queue could hold it."""
        if packet.is_emergency:
            return False
        radio = self._attachments.radio
        message_limit_bytes, proof_limit_bytes = self._compute_limits_bytes()
        # The byte limits assume a drain rate that a congested channel does not reach.
        is_starved = radio.is_starved and not (radio.is_in_cell and packet.kind == PacketKind.PROOF)
        if is_starved and self._parameters.allows_overtaking and self._has_long_member_backlog():
            return True
        packets: Iterable[Packet] = radio.list_waiting_packets()
        if self._parameters.allows_overtaking:
            packets = filterfalse(is_outsider_content, packets)
        if self._compute_drain_time_s(packets) > _MEMBER_DRAIN_TIME_MAX_S:
            return True
        # A gateway has little memory for copies, and its packet has already cost the airtime to get there.
        if not is_from_coordinator:
            return False
        member_bytes = radio.queued_bytes - radio.queued_outsider_bytes * self._parameters.allows_overtaking
        if packet.kind == PacketKind.PROOF:
            return member_bytes > proof_limit_bytes
        if member_bytes > message_limit_bytes:
            return True
        waiting_bytes = sum(
            len(other.payload)
            for other in radio.list_waiting_packets(packet.destination)
            if other.kind in _MESSAGE_KINDS and _classify_message(other) == _classify_message(packet)
        )
        return waiting_bytes >= _CLASS_BACKLOG_BYTES

    def _compute_limits_bytes(self) -> tuple[float, float]:
        """Return the backlogs above which coordinators' messages, and their proofs, are deferred."""
        radio = self._attachments.radio
        if not radio.is_in_cell:
            return CONGESTED_BACKLOG_BYTES, _PROOF_BACKLOG_BYTES
        limits = compute_root_limits(radio.queue_capacity_bytes)
        return limits.coordinator_message_bytes, limits.proof_bytes

    def must_yield(self, packet: Packet, now_s: float) -> bool:
        """Record a coordinator's `packet`, and return whether it must leave capacity for upward messages."""
        radio = self._attachments.radio
        if packet.is_emergency or packet.kind is not PacketKind.MESSAGE or radio.is_in_cell:
            return False
        member_bytes = radio.queued_bytes - radio.queued_outsider_bytes
        is_recent = now_s <= self._full_end_s + _FULL_TIMEOUT_S
        if not is_recent or self._full_end_s < self._full_start_s + _FULL_TIMEOUT_S:
            if not is_recent or member_bytes < _FULL_BACKLOG_BYTES:
                self._full_start_s = now_s
            self._full_end_s = now_s
            return False
        class_bytes = sum(
            _FRAME_OVERHEAD_BYTES + len(other.payload)
            for other in radio.list_mergeable_packets()
            if other.kind in _MESSAGE_KINDS
            and not is_outsider_content(other)
            and _is_long(other) == _is_long(packet)
        )
        is_deferred = class_bytes > _SHARED_CLASS_BACKLOG_BYTES and self._has_long_member_backlog()
        if is_deferred:
            self._full_end_s = now_s
        return is_deferred

    def _has_long_member_backlog(self) -> bool:
        radio = self._attachments.radio
        return radio.queued_bytes - radio.queued_outsider_bytes > _CLASS_BACKLOG_BYTES

    def admit_lookup(self, now_s: float) -> bool:
        """Return False if the response, which cannot be refused, would wait too long for the duty cycle."""
        if self._parameters.allows_overtaking:
            return True
        drain_time_s = self._compute_drain_time_s(self._attachments.radio.list_waiting_packets())
        if now_s < self._lookup_allowed_s or drain_time_s > _MEMBER_DRAIN_TIME_MAX_S:
            return False
        self._lookup_allowed_s = now_s + _LOOKUP_TIME_S
        return True

    def is_drain_time_exceeded(self) -> bool:
        """Return whether another reply would wait too long."""
        return self._compute_drain_time_s(self._attachments.radio.list_waiting_packets()) > _DRAIN_TIME_MAX_S

    def _compute_drain_time_s(self, packets: Iterable[Packet]) -> float:
        """Old probes delay no reply."""
        sizes = (len(packet.payload) for packet in packets if len(packet.payload) > PROBE_BYTES_MAX)
        size_bytes = sum(_FRAME_OVERHEAD_BYTES + size for size in sizes)
        return self._parameters.get_drain_time_s(size_bytes)

    def compute_retry_delay_s(self) -> int:
        """Return the least time in which the duty cycle lets the radio transmit the backlog."""
        radio = self._attachments.radio
        # `queued_bytes` omits the packets without a working route, which can be the cause of the deferral.
        unsent_bytes = sum(len(packet.payload) for packet in radio.list_waiting_packets())
        drain_time_s = self._parameters.get_drain_time_s(max(radio.queued_bytes, unsent_bytes))
        return min(math.ceil(drain_time_s), RETRY_DELAY_MAX_S)

    def record_refusal(self, body: bytes) -> None:
        """Record that an outsider's packet with `body` was dropped, if the queue may be the cause."""
        radio = self._attachments.radio
        if radio.queued_bytes > CONGESTED_BACKLOG_BYTES or self.is_drain_time_exceeded():
            offset = self._refusal_count % _REFUSAL_COUNT * _REFUSAL.size
            sizes = radio.queued_bytes, radio.queued_outsider_bytes, radio.queue_capacity_bytes
            _REFUSAL.pack_into(self._refusals, offset, crc32(body), *sizes)
            self._refusal_count += 1

    def get_status(self) -> dict[str, Any]:
        packets = self._attachments.radio.list_waiting_packets(includes_bulk=True)
        return {
            "waiting_handhelds": sorted(
                {address for packet in packets for address in list_recipients(packet)}
            ),
            "refusal_count": self._refusal_count,
            "latest_refusals": [
                dict(zip(_REFUSAL_FIELDS, values, strict=True))
                for values in _REFUSAL.iter_unpack(self._refusals)
                if values[1]
            ],
        }


def _is_long(packet: Packet) -> bool:
    return len(packet.payload) >= _LONG_MESSAGE_BYTES_MIN


def _classify_message(packet: Packet) -> int | None:
    """Return the source of a short message. All long messages and fragments form one class."""
    return None if _is_long(packet) else packet.source
