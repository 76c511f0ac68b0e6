"""The one estimate of each link to a relay, which routing and channel access both use."""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import SEQUENCE_MODULUS, Frame
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.routing_items import DEPTH_MAX

NEIGHBOR_COUNT_MAX = {Role.HANDHELD: 8, Role.RELAY: 40, Role.GATEWAY: 25}
INITIAL_INTERVAL_S = 40.0
DENSITY_MAX = 18  # Among more relays in range, periodic traffic slows down further.

_BEACON_INTERVAL_S = 32.0
_BEACON_INTERVAL_PER_RELAY_S = 9.0  # Keeps the beacons of all relays in range under 5% of the channel.
# A handheld follows the shadowing of its links. A relay averages over it, because its moves cost airtime.
_HANDHELD_MEMORY_S = 40.0
_RELAY_MEMORY_S = 600.0
_FAILURE_MEMORY_FACTOR = 4
_GAIN_MAX = 0.5
_RECEPTION_GAIN = 0.2
_RECEPTION_COST = 0.7
_INITIAL_RECEPTION = 0.7
_INTERVAL_MIN_S = 15.0
_INTERVAL_MAX_S = 3600.0
_INTERVAL_MEMORY_S = 300.0
_DENSITY_GAIN = 0.1
_STARTUP_S = 600.0
_LIFETIME_S = 1800.0
_RESTART_MEMORY_S = 600.0
_RESTART_COUNT_MAX = 5
_RESTART_COST = 0.25
_TOLERATED_MISS_COUNT = 2
_LOST_MISS_COUNT = 5
_LOST_SILENCE_S = 150.0
_LOST_FAILURE_COUNT = 8
_FAILING_SILENCE_S = 75.0
_FAILURE_COST = 0.01
_FAILURE_COUNT_MAX = 20
_FAILURE_LIMIT = 5  # More suggest that the neighbor does not hear this node.
_SCHEDULED_FAILURE_LIMIT = 8  # At full load, collisions explain more, and a move costs more.
_WEAK_LINK_COST = 2.5
_WEAK_LINK_SCALE_DB = 5.0
_LOSSY_LINK_COST = 8.0
_LOSSY_LINK_SCALE_DB = 1.5


def compute_beacon_interval_s(density: float) -> float:
    """Return the interval of an idle relay that hears `density` others."""
    interval_s = _BEACON_INTERVAL_PER_RELAY_S * (density + 1) * math.pow(max(density / DENSITY_MAX, 1), 1.5)
    return max(interval_s, _BEACON_INTERVAL_S)


class Neighbor(NamedTuple):
    """A relay in range, and what it advertised last."""

    address: int
    heard_s: float
    margin_db: float  # NaN without signal reports.
    reception: float  # The share of its frames that arrive.
    interval_s: float  # The time between those.
    failure_count: float  # Recent frames that it did not acknowledge.
    miss_count: int  # Reasons other than time to have expected a frame since `heard_s`.
    restart_count: float  # Recent ones.
    boot_id: int  # 0 until a beacon is heard.
    path_version: int
    sample_count: int
    sequence: int
    is_scheduled: bool
    root: int
    has_uplink: bool
    cost: float
    path: bytes


class LinkEstimator:
    def __init__(self, context: RadioContext, now_s: float) -> None:
        is_handheld = self._is_handheld = context.role is Role.HANDHELD
        capacity = NEIGHBOR_COUNT_MAX[context.role]
        self._table = AddressTable(
            context.arena, "radio_neighbors", capacity, f"deeeeBeBBBB?H?e{DEPTH_MAX}p", Neighbor
        )
        self._time_scale = context.time_scale
        self._memory_s = (_HANDHELD_MEMORY_S if is_handheld else _RELAY_MEMORY_S) * context.time_scale
        self._context = context
        self._unverified_mask = 0
        self.advertised_density = 0.0
        self._density_gain = _GAIN_MAX if is_handheld else _DENSITY_GAIN
        self._startup_end_s = now_s + _STARTUP_S * context.time_scale
        self.get_neighbor = self._table.get_record

    def __iter__(self) -> Iterator[Neighbor]:
        return iter(self._table)

    def __len__(self) -> int:
        return len(self._table)

    @property
    def density(self) -> int:
        """The number of relays in range."""
        advertised_count = int(self.advertised_density) * (self._table.is_full and not self._is_handheld)
        return max(len(self._table), self._unverified_mask.bit_count(), advertised_count)

    @property
    def is_dense(self) -> bool:
        """Whether the relays in range all hear many others."""
        return self.advertised_density > DENSITY_MAX

    def record_beacon(self, sender: int, density: int, now_s: float) -> None:
        """Count a beacon of any timebase, because all relays of a district can start together."""
        self.advertised_density += self._density_gain * (density - self.advertised_density)
        if now_s < self._startup_end_s:
            self._unverified_mask |= 1 << self._context.get_relay_id(sender)

    def record_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> Neighbor | None:
        """Update the estimate for the relay that sent `frame`, and return the previous one."""
        sender, sequence, advertisement = frame.sender, frame.sequence, frame.advertisement
        assert advertisement is not None
        mean_db = math.nan if margin_db is None else margin_db
        previous = self._table.get_record(sender)
        if previous is None:
            if self._table.is_full:
                worst = max(self._table, key=lambda neighbor: self._rank_neighbor(neighbor, now_s))
                self._table.remove_record(worst.address)
            reception, interval_s = _INITIAL_RECEPTION, INITIAL_INTERVAL_S * self._time_scale
            failure_count, restart_count, boot_id, path_version, sample_count = 0.0, 0.0, 0, 0, 1
        else:
            _, heard_s, previous_db, reception, interval_s, failure_count = previous[:6]
            restart_count, boot_id, path_version, sample_count = previous[7:11]
            elapsed_s, sample_count = now_s - heard_s, min(sample_count + 1, 255)
            if not math.isnan(previous_db):
                gain = min(max(1 / sample_count, elapsed_s / self._memory_s), _GAIN_MAX)
                mean_db = previous_db + gain * (mean_db - previous_db)
            reception *= (1 - _RECEPTION_GAIN) ** ((sequence - previous.sequence - 1) % SEQUENCE_MODULUS + 1)
            reception += _RECEPTION_GAIN
            interval_s = self.update_interval(interval_s, elapsed_s)
            failure_count *= math.exp(-elapsed_s / (_FAILURE_MEMORY_FACTOR * self._memory_s))
            restart_count *= math.exp(-elapsed_s / _RESTART_MEMORY_S)
        if beacon := frame.beacon:
            self.suspect_neighbors(beacon.pages)
            restart_count = min(restart_count + (boot_id not in (0, beacon.boot_id)), _RESTART_COUNT_MAX)
            boot_id, path_version = beacon.boot_id, beacon.path_version
        if self.is_dense:  # Relays there send nothing just to keep their interval.
            interval_s = min(
                compute_beacon_interval_s(self.advertised_density) * self._time_scale, _INTERVAL_MAX_S
            )
        link = sender, now_s, mean_db, reception, interval_s, failure_count, 0
        history = restart_count, boot_id, path_version, sample_count, sequence
        self._table.put_record(Neighbor(*link, *history, advertisement.is_scheduled, *advertisement.route))
        return previous

    def _rank_neighbor(self, neighbor: Neighbor, now_s: float) -> tuple[bool, float]:
        """A full table evicts the neighbor with the highest rank."""
        return not neighbor.has_uplink or self.is_lost(neighbor, now_s), self.compute_link_cost(
            neighbor, now_s
        )

    def update_interval(self, interval_s: float, elapsed_s: float) -> float:
        """Return the mean gap between frames. A gap counts by its length, so that bursts do not lower it."""
        gain = min(elapsed_s / (_INTERVAL_MEMORY_S * self._time_scale), _GAIN_MAX)
        interval_s += gain * (min(elapsed_s, _LOST_MISS_COUNT * interval_s, _INTERVAL_MAX_S) - interval_s)
        return max(interval_s, _INTERVAL_MIN_S * self._time_scale)

    def count_missed_frames(self, frame: Frame) -> int:
        """Return how many frames of its sender were missed before `frame`, which is not recorded yet."""
        neighbor = self._table.get_record(frame.sender)
        return (frame.sequence - neighbor.sequence - 1) % SEQUENCE_MODULUS if neighbor else 0

    def record_outcome(self, address: int, is_acknowledged: bool) -> None:
        if neighbor := self._table.get_record(address):
            failure_count = neighbor.failure_count / 2 if is_acknowledged else neighbor.failure_count + 1
            failure_count = min(failure_count, _FAILURE_COUNT_MAX)
            miss_count = min(neighbor.miss_count + (not is_acknowledged), 255)
            self._table.put_record(neighbor._replace(failure_count=failure_count, miss_count=miss_count))

    def suspect_neighbors(self, addresses: Iterable[int]) -> None:
        """Treat the neighbors among `addresses` as overdue until they are heard again."""
        for neighbor in filter(None, map(self._table.get_record, addresses)):
            miss_count = max(neighbor.miss_count, _TOLERATED_MISS_COUNT)
            self._table.put_record(neighbor._replace(miss_count=miss_count))

    def remove_silent_neighbors(self, now_s: float) -> None:
        self._unverified_mask *= now_s < self._startup_end_s + _LIFETIME_S * self._time_scale
        for neighbor in self._table:
            if now_s - neighbor.heard_s > _LIFETIME_S * self._time_scale and self.is_lost(neighbor, now_s):
                self._table.remove_record(neighbor.address)

    def _count_misses(self, neighbor: Neighbor, now_s: float) -> float:
        """Measure silence in the neighbor's own intervals, which reflect its load, density and loss."""
        return (now_s - neighbor.heard_s) / neighbor.interval_s + neighbor.miss_count

    def is_overdue(self, neighbor: Neighbor, now_s: float, extra_miss_count: int = 0) -> bool:
        miss_count = self._count_misses(neighbor, now_s) + neighbor.failure_count / 2 + extra_miss_count
        return miss_count > _TOLERATED_MISS_COUNT

    def is_lost(self, neighbor: Neighbor, now_s: float) -> bool:
        """A few failures only raise the cost, because a congested parent is better than none."""
        timeout_s = max(_LOST_SILENCE_S * self._time_scale, _LOST_MISS_COUNT * neighbor.interval_s)
        if neighbor.miss_count >= _LOST_FAILURE_COUNT and not self._is_handheld:
            timeout_s = _FAILING_SILENCE_S * self._time_scale
        return now_s - neighbor.heard_s > timeout_s

    def compute_link_cost(self, neighbor: Neighbor, now_s: float) -> float:
        """Return the cost in perfect hops. A weak link loses frames, and needs silence over a wider area."""
        if math.isnan(neighbor.margin_db):
            cost = 1 / neighbor.reception**3
        else:
            cost = 1 + _WEAK_LINK_COST * math.exp(-neighbor.margin_db / _WEAK_LINK_SCALE_DB)
            cost += _LOSSY_LINK_COST * math.exp(-neighbor.margin_db / _LOSSY_LINK_SCALE_DB)
            if self._is_handheld:
                overdue_count = min(max((now_s - neighbor.heard_s) / neighbor.interval_s - 1, 0), 8)
                cost += _RECEPTION_COST * (
                    1 / (neighbor.reception * (1 - _RECEPTION_GAIN) ** overdue_count) - 1
                )
        excess_miss_count = max(self._count_misses(neighbor, now_s) - _TOLERATED_MISS_COUNT, 0)
        cost += _FAILURE_COST * neighbor.failure_count**2 + _RESTART_COST * neighbor.restart_count**2
        failure_limit = _SCHEDULED_FAILURE_LIMIT if neighbor.is_scheduled else _FAILURE_LIMIT
        cost += (neighbor.failure_count / failure_limit) ** 4
        return cost + excess_miss_count**2
