"""Tells a flood from replies by the proofs that follow, since only the handheld can decrypt a packet."""

import struct

from ridgemesh.core.arena import Arena

# About as much as the radio queue holds for replies.
_UNPROVEN_AIRTIME_MS_MAX = 32_000
# What a proof deducts. A flow with an earlier unproven burst, or a malformed packet, starts from this too.
_CREDIT_MS = 16_000
# The count saturates here, so that a single proof during a flood does not clear it. The excess over
# the maximum decays within a minute, so that one after a flood does.
_SATURATION_MS = _UNPROVEN_AIRTIME_MS_MAX + 2 * _CREDIT_MS
_EXCESS_DECAY_MS_PER_S = 500
_IDLE_TIMEOUT_S = 55
_FLOW_LIFETIME_S = 900
_FLOW_COUNT = 6
_FLOW = struct.Struct(">HHH")  # flow id, unproven airtime in ms, latest arrival in seconds modulo 2**16
_TIME_MASK = 0xFFFF


class FloodDetector:
    """Counts the unproven airtime that has arrived in each flow, whether it was admitted or not."""

    STATE_BYTES = _FLOW_COUNT * _FLOW.size

    def __init__(self, arena: Arena) -> None:
        self._buffer = arena.allocate_buffer("unproven_airtime", self.STATE_BYTES)

    def record_arrival(
        self, flow_id: int, airtime_s: float, now_s: float, is_malformed: bool = False
    ) -> bool:
        """Return whether the flow is a flood."""
        flows = {
            key: (unproven_ms if idle_s <= _IDLE_TIMEOUT_S else min(unproven_ms, _CREDIT_MS), arrival_s)
            for key, unproven_ms, arrival_s in _FLOW.iter_unpack(self._buffer)
            if unproven_ms and (idle_s := (int(now_s) - arrival_s) & _TIME_MASK) <= _FLOW_LIFETIME_S
        }
        if flow_id not in flows and len(flows) == _FLOW_COUNT:
            # It inherits the smallest count, so that floods cannot hide by evicting each other.
            flows[flow_id] = flows.pop(min(flows, key=flows.__getitem__))
        unproven_ms, arrival_s = flows.get(flow_id, (0, 0))
        unproven_ms = max(unproven_ms, _CREDIT_MS * is_malformed)
        decay_ms = ((int(now_s) - arrival_s) & _TIME_MASK) * _EXCESS_DECAY_MS_PER_S
        unproven_ms = max(unproven_ms - decay_ms, min(unproven_ms, _UNPROVEN_AIRTIME_MS_MAX))
        unproven_ms += round(1000 * airtime_s)
        flows[flow_id] = min(unproven_ms, _SATURATION_MS), int(now_s) & _TIME_MASK
        records = b"".join(_FLOW.pack(key, *values) for key, values in flows.items())
        self._buffer[:] = records.ljust(self.STATE_BYTES, b"\0")
        return bool(unproven_ms > _UNPROVEN_AIRTIME_MS_MAX)

    def has_unproven_airtime(self, flow_id: int) -> bool:
        return any(key == flow_id and unproven_ms for key, unproven_ms, _ in _FLOW.iter_unpack(self._buffer))

    def record_proof(self, flow_id: int) -> None:
        """Deduct more than one packet, because one proof also answers a client's retries."""
        for index, (key, unproven_ms, arrival_s) in enumerate(_FLOW.iter_unpack(self._buffer)):
            if key == flow_id:
                remaining_ms = max(0, unproven_ms - _CREDIT_MS)
                _FLOW.pack_into(self._buffer, index * _FLOW.size, key, remaining_ms, arrival_s)
