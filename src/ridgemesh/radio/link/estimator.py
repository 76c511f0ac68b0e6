"""The one estimate of each link to a relay."""

import math
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.frame import SEQUENCE_MODULUS, UNKNOWN_SEQUENCE, Frame
from ridgemesh.radio.wire.routing_items import (
    DEPTH_MAX,
    UPTIME_MAX_S,
    UPTIME_STEP_S,
    Beacon,
    parse_sequence_code,
)

NEIGHBOR_COUNT_MAX = {Role.HANDHELD: 8, Role.RELAY: 40, Role.GATEWAY: 32}
DENSITY_MAX = 18
DENSE_INTERVAL_S = 300.0

_INITIAL_INTERVAL_S = 100.0  # Until a beacon is heard.
# A handheld follows the shadowing of its links. A relay averages over it, because its moves cost airtime.
_HANDHELD_MEMORY_S = 40.0
_RELAY_MEMORY_S = 900.0
_HANDHELD_RECEPTION_GAIN = 0.1
_RELAY_RECEPTION_GAIN = 0.02
_PRIOR_FRAME_COUNT = 4
_INITIAL_RECEPTION = 0.7
_FADE_DB_PER_S = 0.04  # A handheld that misses a relay's beacons is probably walking away from it.
_FAILURE_MEMORY_EXPONENT = 0.5  # Failures fade more slowly than levels.
_INTERFERENCE_GAIN = 0.02
_STRONG_MARGIN_DB = 6.0  # Above this, a lost frame was probably broken by another.
_STRONG_RECEPTION = 0.55  # Replaces that without signal reports.
_STARTUP_S = 600.0
_LIFETIME_S = 1800.0
_BOOT_TOLERANCE_S = 2.5 * UPTIME_STEP_S
_RESTART_MEMORY_S = 600.0
_RESTART_COUNT_MAX = 5
_FAILURE_COUNT_MAX = 20
# Suspicion is the negative logarithm of the probability that a working neighbor stays unheard for so long.
_OVERDUE_SUSPICION = 4.6
_LOST_SUSPICION = 9.2
_LOST_SILENCE_MIN_S = 60.0
_JOINT_SILENCE_MIN_S = 145.0
_RECEPTION_RANGE = 0.4, 0.9
_PAGING_MISS_COUNT = 3
# Per unacknowledged frame. Under contention, 70% of a link's frames may collide.
_UNACKNOWLEDGED_SUSPICION = 0.35
_UNACKNOWLEDGED_COUNT_MAX = 60
_UNACKNOWLEDGED_MEMORY_S = 900.0  # The count decays, because an unused link gets no new samples.
# Costs, in perfect hops.
_WEAK_LINK_COST = 26.0
_WEAK_LINK_SCALE_DB = 2.4
_LOSSY_LINK_COST = 25.0
_LOSSY_LINK_SCALE_DB = 1.5
_HANDHELD_LOSS_COST = 0.3
_RELAY_LOSS_COST = 2.4
_BLIND_LOSS_COST = 8.0
_HANDHELD_INTERFERENCE_COST = 22.0
_RELAY_INTERFERENCE_COST = 16.0
_INTERFERENCE_SCALE_DB = 10.0
_HANDHELD_FAILURE_COST = 0.15
_RELAY_FAILURE_COST = 0.02
_TURN_LOSS_WEIGHT = 2.5  # In a dense district, a handheld's lost frame costs a whole turn.
_RESTART_COST = 0.25
_ISOLATED_FAILURE_COST = 10.0  # Replaces the suspicion at a relay that hears no other.
_SUSPICION_COST = 0.5


class Neighbor(NamedTuple):
    """A relay in range, and what it advertised last."""

    address: int
    heard_s: float
    margin_db: float  # NaN without signal reports.
    reception: float  # The share of its frames that arrive.
    failure_count: float  # Recent frames that it did not acknowledge.
    miss_count: int  # Reasons other than time to have expected a frame since `heard_s`.
    sample_count: int
    sequence: int
    cost: float
    interference: float
    has_uplink: bool
    sequence_number: int = 0  # The route's sequence number. `sequence` is the last frame's.
    # From its beacons:
    interval_s: float = _INITIAL_INTERVAL_S
    booted_s: float = -math.inf  # Infinite if that was long ago.
    restart_count: float = 0.0  # Recent ones.
    path_version: int = 0
    root: int = 0  # 0 until a beacon is heard.
    path: bytes = b""
    hears_no_relay: bool = False
    unacknowledged_count: float = 0.0  # Frames since the last acknowledgement. Other frames do not reset it.

    @property
    def hop_count(self) -> int:
        """From this node to the root, through the neighbor."""
        return 1 + len(self.path) + (self.root != self.address)


def _compute_miss_suspicion(neighbor: Neighbor) -> float:
    return -math.log(1 - min(max(neighbor.reception, _RECEPTION_RANGE[0]), _RECEPTION_RANGE[1]))


def _is_strong(margin_db: float, reception: float) -> bool:
    return reception > _STRONG_RECEPTION if math.isnan(margin_db) else margin_db > _STRONG_MARGIN_DB


class LinkEstimator:
    """`interference` is the share of frames that this node misses on strong links.

    The neighbor with `pinned_address` is never evicted, overdue or lost. Channel access monitors that link.
    """

    def __init__(self, context: RadioContext, now_s: float) -> None:
        is_handheld = self._is_handheld = context.role is Role.HANDHELD
        capacity = NEIGHBOR_COUNT_MAX[context.role]
        self._table = AddressTable(
            context.arena, "radio_neighbors", capacity, f"dffeBBbee?IedeBH{DEPTH_MAX}p?e", Neighbor
        )
        self._time_scale = context.time_scale
        self._memory_s = (_HANDHELD_MEMORY_S if is_handheld else _RELAY_MEMORY_S) * context.time_scale
        self._reception_gain = _HANDHELD_RECEPTION_GAIN if is_handheld else _RELAY_RECEPTION_GAIN
        self._unverified_mask = 0
        self._startup_end_s = now_s + _STARTUP_S * context.time_scale
        self._context = context
        self.interference = 0.0
        self.pinned_address = 0
        self._relay_heard_s = now_s  # Also by a frame that could not be verified.
        self._handheld_heard_s = -math.inf
        self._has_had_neighbor = False
        self.get_neighbor = self._table.get_record

    def __iter__(self) -> Iterator[Neighbor]:
        return iter(self._table)

    def __len__(self) -> int:
        return len(self._table)

    @property
    def is_full(self) -> bool:
        return self._table.is_full

    @property
    def density(self) -> int:
        """The number of relays in range."""
        return max(len(self._table), self._unverified_mask.bit_count())

    @property
    def is_dense(self) -> bool:
        """Whether the relays in range all hear many others, which their beacon intervals show."""
        dense_count = sum(neighbor.interval_s > DENSE_INTERVAL_S for neighbor in self._table)
        if dense_count == 1 and not self._is_handheld:  # Its many neighbors may be hidden from each other.
            dense_count = 0
        return 2 * dense_count > len(self._table) or self.density > DENSITY_MAX

    def record_unverified_beacon(self, sender: int, now_s: float) -> None:
        """Count a beacon of another timebase, because all relays of a district can start together."""
        self._relay_heard_s = now_s
        if now_s < self._startup_end_s:
            self._unverified_mask |= 1 << self._context.roster.get_relay_index(sender) % 64

    def record_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> Neighbor | None:
        """Update the estimate for the relay that sent `frame`, and return the previous one."""
        advertisement, beacon = frame.advertisement, frame.beacon
        assert advertisement is not None
        self._relay_heard_s, self._has_had_neighbor = now_s, True
        mean_db = math.nan if margin_db is None else margin_db
        if previous := self._table.get_record(frame.sender):
            _, heard_s, previous_db, reception, failure_count, _, sample_count, sequence = previous[:8]
            retained_share = math.exp((heard_s - now_s) / self._memory_s)
            missed_count = (frame.sequence - sequence - 1) % SEQUENCE_MODULUS
            missed_count *= UNKNOWN_SEQUENCE not in (frame.sequence, sequence)
            sample_count = min(sample_count + 1, 255)
            if previous_db == previous_db:  # Not NaN.
                mean_db += min(1 - 1 / sample_count, retained_share) * (previous_db - mean_db)
            if _is_strong(mean_db, reception):
                clear_share = (1 - self.interference) * (1 - _INTERFERENCE_GAIN) ** (missed_count + 1)
                self.interference = 1 - clear_share - _INTERFERENCE_GAIN
            gain = max(1 / (sample_count + _PRIOR_FRAME_COUNT), self._reception_gain)
            reception = reception * (1 - gain) ** (missed_count + 1) + gain
            link = (
                now_s,
                mean_db,
                reception,
                failure_count * retained_share**_FAILURE_MEMORY_EXPONENT,
                0,
                sample_count,
            )
            route: tuple[Any, ...] = previous[11:]
        else:
            if self._table.is_full:
                worst = max(self._table, key=lambda neighbor: self._rank_neighbor(neighbor, now_s))
                self._table.remove_record(worst.address)
            link = now_s, mean_db, _INITIAL_RECEPTION, 0.0, 0, 1
            route = 0, self._guess_interval_s()
        load = advertisement.cost, advertisement.interference
        if advertisement.sequence_code is not None:
            mesh_time_s = self._context.clock.get_mesh_time_s(now_s)
            number = parse_sequence_code(advertisement.sequence_code, mesh_time_s, self._time_scale)
            route = number, *route[1:]
            load = (previous.cost, previous.interference) if previous else load
        neighbor = Neighbor(frame.sender, *link, frame.sequence, *load, advertisement.has_uplink, *route)
        if previous and previous.unacknowledged_count:
            share = math.exp((previous.heard_s - now_s) / (_UNACKNOWLEDGED_MEMORY_S * self._time_scale))
            if previous.hears_no_relay and frame.acks:  # It hears some handhelds.
                share /= 2
            neighbor = neighbor._replace(unacknowledged_count=previous.unacknowledged_count * share)
        if beacon:
            self.suspect_neighbors(beacon.paging_requests)
            neighbor = self._apply_beacon(neighbor, beacon, now_s)
        self._table.put_record(neighbor)
        if previous and previous.has_uplink and not neighbor.has_uplink:
            self._confirm_root_failure(previous.root, now_s)
        return previous

    def _guess_interval_s(self) -> float:
        """In a dense district, a full table often evicts a neighbor, and its next beacon is far off."""
        intervals_s = [other.interval_s for other in self._table] if self.is_dense else []
        return max([_INITIAL_INTERVAL_S, *intervals_s])

    def _confirm_root_failure(self, address: int, now_s: float) -> None:
        """Count a root as failed if it is overdue here, and one of its relays has lost the uplink.

        A handheld applies that to the whole tree, because any relay's next frame corrects it.
        """
        if (root := self._table.get_record(address)) and self.is_overdue(root, now_s):
            for other in self if self._is_handheld else [root]:
                if other.root == address:
                    self._table.put_record(other._replace(has_uplink=False))

    def _apply_beacon(self, neighbor: Neighbor, beacon: Beacon, now_s: float) -> Neighbor:
        booted_s, restart_count = neighbor.booted_s, neighbor.restart_count
        if beacon.uptime_s >= UPTIME_MAX_S:
            booted_s, restart_count = -math.inf, 0.0
        elif now_s - beacon.uptime_s > booted_s + _BOOT_TOLERANCE_S * self._time_scale:
            restart_count *= math.exp((booted_s - now_s) / _RESTART_MEMORY_S)
            restart_count = min(restart_count + (neighbor.root != 0), _RESTART_COUNT_MAX)
            booted_s = now_s - beacon.uptime_s
        has_recovered = neighbor.hears_no_relay and not beacon.hears_no_relay
        return neighbor._replace(
            sequence_number=beacon.sequence_number,
            interval_s=beacon.interval_s,
            booted_s=booted_s,
            restart_count=restart_count,
            path_version=beacon.path_version,
            root=beacon.root,
            path=beacon.path,
            hears_no_relay=beacon.hears_no_relay,
            unacknowledged_count=0.0 if has_recovered else neighbor.unacknowledged_count,
        )

    def _rank_neighbor(self, neighbor: Neighbor, now_s: float) -> tuple[bool, bool, float]:
        """A full table evicts the neighbor with the highest rank."""
        is_unusable = not neighbor.has_uplink or self.is_lost(neighbor, now_s)
        return neighbor.address != self.pinned_address, is_unusable, self.compute_link_cost(neighbor, now_s)

    def record_ack(self, address: int) -> None:
        neighbor = self._table.get_record(address)
        if neighbor and (neighbor.failure_count or neighbor.unacknowledged_count):
            failure_count = 0 if self._is_handheld else neighbor.failure_count / 2
            self._table.put_record(neighbor._replace(failure_count=failure_count, unacknowledged_count=0.0))

    def record_failure(self, address: int) -> None:
        if neighbor := self._table.get_record(address):
            failure_count = min(neighbor.failure_count + 1, _FAILURE_COUNT_MAX)
            miss_count = min(neighbor.miss_count + 1, 255)
            unacknowledged_count = min(neighbor.unacknowledged_count + 1, _UNACKNOWLEDGED_COUNT_MAX)
            self._table.put_record(
                neighbor._replace(
                    failure_count=failure_count,
                    miss_count=miss_count,
                    unacknowledged_count=unacknowledged_count,
                )
            )

    def clear_sequence_numbers(self) -> None:
        for neighbor in self._table:
            self._table.put_record(neighbor._replace(sequence_number=0))

    def suspect_neighbors(self, addresses: Iterable[int]) -> None:
        """Treat the neighbors among `addresses` as overdue until they are heard again."""
        for neighbor in filter(None, map(self._table.get_record, addresses)):
            self._table.put_record(neighbor._replace(miss_count=max(neighbor.miss_count, _PAGING_MISS_COUNT)))

    def remove_silent_neighbors(self, now_s: float) -> None:
        self._unverified_mask *= now_s < self._startup_end_s + _LIFETIME_S * self._time_scale
        for neighbor in self._table:
            if now_s - neighbor.heard_s > _LIFETIME_S * self._time_scale and self.is_lost(neighbor, now_s):
                self._table.remove_record(neighbor.address)

    def _compute_suspicion(self, neighbor: Neighbor, now_s: float) -> float:
        """Silence means failure only as far as this node has been able to hear the neighbor."""
        if neighbor.address == self.pinned_address:
            return 0.0
        miss_count = (now_s - neighbor.heard_s) / (neighbor.interval_s * self._time_scale)
        return (miss_count + neighbor.miss_count) * _compute_miss_suspicion(neighbor)

    def are_all_lost(self, now_s: float) -> bool:
        """The joint silence of many neighbors is evidence sooner than that of each."""
        if self.get_neighbor(self.pinned_address):
            return False
        silence_s = (now_s - max((other.heard_s for other in self), default=now_s)) / self._time_scale
        if any(other.interval_s > max(silence_s, DENSE_INTERVAL_S) for other in self):
            return False  # In a dense district, a short interval dates from the relay's boot.
        suspicions = (_compute_miss_suspicion(other) * silence_s / other.interval_s for other in self)
        return silence_s > _JOINT_SILENCE_MIN_S and sum(suspicions) > _LOST_SUSPICION

    def hears_no_relay(self, now_s: float) -> bool:
        """Return whether this relay has no other in range, or a receiver that has failed."""
        is_silent = now_s - self._relay_heard_s > _JOINT_SILENCE_MIN_S * self._time_scale
        return is_silent and (not self._table or self.are_all_lost(now_s))

    def record_handheld_frame(self, now_s: float) -> None:
        self._handheld_heard_s = now_s

    def receives_nothing(self, now_s: float) -> bool:
        """Return whether this relay has lost all its neighbors, and hears no handheld either."""
        is_silent = now_s - self._handheld_heard_s > _JOINT_SILENCE_MIN_S * self._time_scale
        return self._has_had_neighbor and is_silent and self.hears_no_relay(now_s)

    def has_failed_receiver(self, neighbor: Neighbor, now_s: float) -> bool:
        """Return whether `neighbor` hears no relay, although this one hears it well."""
        is_strong = _is_strong(neighbor.margin_db, neighbor.reception)
        return neighbor.hears_no_relay and is_strong and not self.is_overdue(neighbor, now_s)

    def is_overdue(self, neighbor: Neighbor, now_s: float) -> bool:
        return self._compute_suspicion(neighbor, now_s) > _OVERDUE_SUSPICION

    def is_lost(self, neighbor: Neighbor, now_s: float) -> bool:
        return (
            now_s - neighbor.heard_s > _LOST_SILENCE_MIN_S * self._time_scale
            and self._compute_suspicion(neighbor, now_s) > _LOST_SUSPICION
        )

    def compute_link_cost(self, neighbor: Neighbor, now_s: float) -> float:
        """Return the cost in perfect hops. Under contention, a strong link is worth an extra hop."""
        margin_db, loss_ratio = neighbor.margin_db, 1 / max(neighbor.reception, 0.05) - 1
        takes_turns = self._is_handheld and neighbor.interval_s > DENSE_INTERVAL_S
        loss_weight = _TURN_LOSS_WEIGHT if takes_turns else 1.0
        if math.isnan(margin_db):
            cost, margin_db = 1 + _BLIND_LOSS_COST * loss_weight * loss_ratio, _INTERFERENCE_SCALE_DB
        else:
            # A dense district's interval is so long that one lost frame would imply a fade of 40 dB.
            silence_s = (now_s - neighbor.heard_s) / self._time_scale - neighbor.interval_s * (
                1 + takes_turns
            )
            margin_db = max(margin_db - _FADE_DB_PER_S * max(silence_s, 0) * self._is_handheld, 0)
            cost = 1 + _WEAK_LINK_COST * math.exp(-margin_db / _WEAK_LINK_SCALE_DB)
            cost += _LOSSY_LINK_COST * math.exp(-margin_db / _LOSSY_LINK_SCALE_DB)
            cost += (_HANDHELD_LOSS_COST if self._is_handheld else _RELAY_LOSS_COST) * loss_ratio
        interference_cost = _HANDHELD_INTERFERENCE_COST if self._is_handheld else _RELAY_INTERFERENCE_COST
        cost += interference_cost * neighbor.interference * math.exp(-margin_db / _INTERFERENCE_SCALE_DB)
        failure_cost = _HANDHELD_FAILURE_COST if self._is_handheld else _RELAY_FAILURE_COST
        cost += failure_cost * (loss_weight * neighbor.failure_count) ** 2
        if neighbor.restart_count:
            restart_count = neighbor.restart_count * math.exp((neighbor.booted_s - now_s) / _RESTART_MEMORY_S)
            cost += _RESTART_COST * restart_count**3
        if neighbor.hears_no_relay:
            cost += _ISOLATED_FAILURE_COST * neighbor.unacknowledged_count**2
        # The worse direction counts.
        suspicion = max(
            self._compute_suspicion(neighbor, now_s),
            _UNACKNOWLEDGED_SUSPICION * neighbor.unacknowledged_count,
        )
        return cost + _SUSPICION_COST * max(suspicion - _OVERDUE_SUSPICION, 0) ** 2
