"""The load of a gateway's tree and of its peers' trees, and whether it needs the schedule."""

import math
from typing import NamedTuple

from ridgemesh.crypto.proof import PROOF_BYTES
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.link.queue import compute_age_s, create_stamp
from ridgemesh.radio.tables import AddressTable

PEER_COUNT_MAX = 20

# Contention collapses when one tree, or the mean of many, passes these loads.
_PEAK_LOAD_MAX = 0.3
_MEAN_LOAD_MAX = 0.115
_MEAN_TREE_COUNT_MIN = 8
_RELEASE_SHARE = 0.62  # Of those. The schedule has fewer retransmissions, so the same traffic is less load.
_FULL_LOAD = 0.5
_PROOF_LOAD_MAX = 0.33  # A broadcast's proofs get what the current load leaves of this.
_PROOF_LOAD_MIN = 0.045
_LOAD_MEMORY_S = 120.0
_PEER_LIFETIME_S = 60.0
_PACKET_OVERHEAD_BYTES = 15
_HANDHELD_COUNT_MIN = 8  # Fewer cannot congest a tree, because each waits for its acknowledgements.


class LoadReport(NamedTuple):
    load: float
    needs_schedule: bool


class _Peer(NamedTuple):
    address: int
    load: float
    needs_schedule: bool
    is_adjacent: bool
    stamp: int


class LoadMonitor:
    """A tree's load is the share of time that the packets which its gateway sends or hears would fill.

    All peers switch together, because a tree that contends would break its neighbors' slots.
    """

    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self._memory_s = _LOAD_MEMORY_S * context.time_scale
        self._peers = AddressTable(context.arena, "radio_peer_loads", PEER_COUNT_MAX, "e??H", _Peer)
        self._load = 0.0
        self.report = LoadReport(0.0, False)
        self.is_schedule_needed = False
        self.pressure = 0.0  # The highest load among this tree and the adjacent ones, from 0 to 1.

    def measure_frame(self, frame: Frame) -> None:
        for hop in frame.hops:
            size_bytes = _PACKET_OVERHEAD_BYTES + len(hop.packet.payload)
            self._load += self._context.parameters.get_airtime_s(size_bytes) / self._memory_s

    def expect_proofs(self, proof_count: int) -> float:
        """Add the proofs to the load, and return the time in which they fit beside the current traffic."""
        airtime_s = self._context.parameters.get_airtime_s(_PACKET_OVERHEAD_BYTES + PROOF_BYTES)
        self._load += min(proof_count * airtime_s / self._memory_s, _FULL_LOAD)
        spare_load = 0 if self.is_schedule_needed else _PROOF_LOAD_MAX - self.pressure * _FULL_LOAD
        return proof_count * airtime_s / max(spare_load, _PROOF_LOAD_MIN)

    def record_peer(self, peer: int, report: LoadReport, is_adjacent: bool, now_s: float) -> None:
        self._peers.put_record(_Peer(peer, *report, is_adjacent, create_stamp(now_s)))

    def review_load(self, elapsed_s: float, handheld_count: int, now_s: float) -> None:
        self._load *= math.exp(-elapsed_s / self._memory_s)
        for peer in self._peers:
            if compute_age_s(peer.stamp, now_s) > _PEER_LIFETIME_S:
                self._peers.remove_record(peer.address)
        own_load = self._load * (handheld_count >= _HANDHELD_COUNT_MIN)
        loads = [own_load, *(peer.load for peer in self._peers)]
        mean_load = sum(loads) / max(len(loads), _MEAN_TREE_COUNT_MIN)
        share = max(max(loads) / _PEAK_LOAD_MAX, mean_load / _MEAN_LOAD_MAX)
        is_requested = any(peer.needs_schedule for peer in self._peers)
        self.report = LoadReport(own_load, share > (_RELEASE_SHARE if self.is_schedule_needed else 1))
        self.is_schedule_needed = self.report.needs_schedule or is_requested
        area_load = max([own_load, *(peer.load for peer in self._peers if peer.is_adjacent)])
        self.pressure = min(area_load / _FULL_LOAD, 1)
