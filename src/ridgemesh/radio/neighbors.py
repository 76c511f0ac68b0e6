"""Relays in range, and the choice of a parent among them."""

import math
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.beacon import DEPTH_MAX, UNKNOWN_TREE_LOAD, Beacon, encode_addresses, parse_addresses
from ridgemesh.radio.frame import SEQUENCE_MODULUS, Frame
from ridgemesh.radio.tables import AddressTable

_CAPACITY = 20
_HEARD_MASK_BITS = 127
_DENSE_NEIGHBOR_COUNT_MIN = 6
# Costs are in units of one hop over a perfect link.
_RELAY_SWITCH_COST = 0.5
_HANDHELD_SWITCH_COST = 1.5  # Many handhelds see the same change, and each move costs frames.
_HANDHELD_LOAD_PER_COST = 40
_RELAY_LOAD_PER_COST = 64
_LOAD_COST_MAX = 2.0  # A much longer or weaker path would use more of the shared channel than it frees.
_BALANCING_MARGIN_MIN_DB = 7
_SUBTREE_WEIGHT = 1.3
# Advertised loads lag behind moves, so a relay that could soon move for load again would oscillate.
_BALANCING_INTERVAL_MIN_S = 300.0
_BALANCING_INTERVAL_MAX_S = 7200.0
_SILENT_COST = 8.0
_FAILURE_COST = 0.5
_FAILURE_COUNT_TOLERATED = 3
_DENSE_FAILURE_COUNT_TOLERATED = 6  # An idle dense relay is silent, so its silence is no evidence.
_HANDHELD_FAILURE_COUNT_IF_HEARD = 16
_RELAY_FAILURE_COUNT_IF_HEARD = 30
_SILENCE_TIMEOUT_S = 40.0
# A relay that hears a parent soon after leaving it has left too early, and then waits longer.
_FALSE_SUSPICION_WINDOW_S = 90.0
_LONG_SILENCE_TIMEOUT_S = 130.0
_LONG_TIMEOUT_DURATION_S = 1800.0
_MASKED_S_PER_FRAME = 1.5
_MASKED_MAX_S = 90.0
_RELAY_SCHEDULE_MASKED_S = 30.0
_HANDHELD_SCHEDULE_MASKED_S = 60.0
# Only a parent is probed, so any other silent neighbor may be dead.
_CANDIDATE_AGE_MAX_S = 60.0
_FORCED_CANDIDATE_AGE_MAX_S = 500.0
_HOLD_DURATION_S = 600.0
_INITIAL_RECEPTION_PERCENT = 70
_UNKNOWN_MARGIN_DB = -128

Rank = tuple[int, float]  # 0 with an uplink, else the root's address; then the cost. Lower is better.


class Neighbor(NamedTuple):
    address: int
    heard_s: float
    sequence: int
    margin_db: int
    reception_percent: int
    failure_count: int  # Consecutive frames to it that it did not acknowledge.
    boot_id: int
    advertised_cost: float
    tree_load: int
    has_uplink: bool
    is_scheduled: bool
    depth: int
    encoded_ancestors: bytes

    @property
    def path(self) -> tuple[int, ...]:
        """The neighbor and its ancestors, ending with the root."""
        return (self.address, *parse_addresses(self.encoded_ancestors[: 2 * self.depth]))

    @property
    def path_cost(self) -> float:
        if not self.has_signal_reports:
            return self.advertised_cost + (100 / max(self.reception_percent, 25)) ** 2
        # A weak link loses frames both to noise and to interferers that a strong one would capture over.
        margin_db = max(self.margin_db, 0)
        return self.advertised_cost + 1 + 5 * math.exp(-margin_db / 5) + 8 * math.exp(-margin_db / 1.5)

    @property
    def has_signal_reports(self) -> bool:
        return self.margin_db != _UNKNOWN_MARGIN_DB

    @property
    def is_failing(self) -> bool:
        return self.failure_count > _FAILURE_COUNT_TOLERATED


class NeighborTable:
    """`parent` is 0 while the node is the root of its own tree or, for a handheld, knows no relay."""

    def __init__(self, own_address: int, can_be_root: bool, arena: Arena) -> None:
        self._own_address = own_address
        self._root_rank: Rank = (own_address if can_be_root else 0xFFFF, 0.0)
        self._table = AddressTable(arena, "radio_neighbors", _CAPACITY, f"dBbBBHeH??B{2 * DEPTH_MAX}s")
        self._switch_cost = _RELAY_SWITCH_COST if can_be_root else _HANDHELD_SWITCH_COST
        self._failure_count_if_heard = (
            _RELAY_FAILURE_COUNT_IF_HEARD if can_be_root else _HANDHELD_FAILURE_COUNT_IF_HEARD
        )
        self._silent_before_s = -math.inf
        self._hold_end_s = self._stale_before_s = -math.inf
        self._avoided_relay = 0
        self._is_held = False
        self._heard_mask = self._dense_mask = 0
        self._masked_s = 0.0
        self._suspect = 0  # The parent that was last considered lost.
        self._suspected_s = self._long_timeout_end_s = -math.inf
        self._can_be_root = can_be_root
        self._has_balanced = False
        self._balanced_s, self._balancing_interval_s = -math.inf, 0.0
        self.subtree_load = 0  # What this node and its handhelds would add to another tree's load.
        self.parent = 0
        self.uses_turns = False  # Whether channel access follows the `DenseCycle`.

    def __len__(self) -> int:
        return len(self._table)

    @property
    def is_full(self) -> bool:
        return self._table.is_full

    @property
    def heard_count(self) -> int:
        """Estimate the relays in range, including those in other timebases or not in the table."""
        return self._heard_mask.bit_count()

    @property
    def is_dense(self) -> bool:
        return self._can_be_root and self.heard_count > _CAPACITY

    def get_neighbor(self, address: int) -> Neighbor | None:
        record = self._table.get_record(address)
        return None if record is None else Neighbor._make(record)

    def get_parent(self) -> Neighbor | None:
        return self.get_neighbor(self.parent) if self.parent else None

    def list_neighbors(self) -> list[Neighbor]:
        return list(map(Neighbor._make, self._table))

    def clear(self) -> None:
        self._table.clear()
        self.parent = 0

    def record_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> bool:
        """Update the link estimate of the frame's sender. Return whether it is a known neighbor."""
        if frame.sender == self.parent:
            self._masked_s = 0.0
        elif frame.sender == self._suspect and now_s < self._suspected_s + _FALSE_SUSPICION_WINDOW_S:
            self._suspect, self._long_timeout_end_s = 0, now_s + _LONG_TIMEOUT_DURATION_S
        elif frame.hops and not frame.is_in_slot:
            # Contention nearby destroys the parent's frames here, so its silence is weaker evidence.
            self._masked_s += _MASKED_S_PER_FRAME * (self._masked_s < _MASKED_MAX_S)
        record = self._table.get_record(frame.sender)
        if record is None:
            return False
        _, _, sequence, stored_margin_db, percent = record[:5]
        missed_count = (frame.sequence - sequence - 1) % SEQUENCE_MODULUS
        percent = round(percent * 0.94 ** (missed_count + 1) + 6)
        margin = stored_margin_db if margin_db is None else round(margin_db)
        self._table.put_record((frame.sender, now_s, frame.sequence, margin, percent, *record[5:]))
        return True

    def create_neighbor(
        self, frame: Frame, beacon: Beacon, margin_db: float | None, now_s: float
    ) -> Neighbor:
        """Count a beacon's sender as heard, and return its record without storing it."""
        self._heard_mask |= 1 << frame.sender % _HEARD_MASK_BITS
        known = self.get_neighbor(frame.sender)
        return Neighbor(
            frame.sender,
            now_s,
            frame.sequence,
            _UNKNOWN_MARGIN_DB if margin_db is None else round(margin_db),
            known.reception_percent if known else _INITIAL_RECEPTION_PERCENT,
            known.failure_count // 2 if known else 0,
            beacon.boot_id,
            beacon.cost,
            beacon.tree_load,
            beacon.has_uplink,
            beacon.is_scheduled,
            len(beacon.ancestors),
            encode_addresses(beacon.ancestors),
        )

    def update_access_mode(self, beacon: Beacon, sender: int) -> None:
        """Set `uses_turns` from a current beacon: among many dense relays, or if the parent does."""
        self._dense_mask |= beacon.is_dense << sender % _HEARD_MASK_BITS
        # One summit relay that hears many others does not make them share a channel.
        if self.is_dense and self._dense_mask.bit_count() >= _DENSE_NEIGHBOR_COUNT_MIN:
            self.uses_turns = True
        elif sender == self.parent:
            self.uses_turns = beacon.uses_turns

    def put_neighbor(self, neighbor: Neighbor) -> None:
        """Store `neighbor`, and forget the neighbors that advertised an uplink which it has lost."""
        others = [other for other in self.list_neighbors() if other.address != neighbor.address]
        for other in others:
            if other.has_uplink and not neighbor.has_uplink and neighbor.address in other.path:
                self._table.remove_record(other.address)
        if len(others) == _CAPACITY and self.is_full:
            worst = max((other for other in others if other.address != self.parent), key=self.get_rank)
            self._table.remove_record(worst.address)
        self._table.put_record(neighbor)

    def remove_neighbor(self, address: int) -> None:
        self._table.remove_record(address)

    def mark_scheduled(self, address: int) -> None:
        if neighbor := self.get_neighbor(address):
            self._table.put_record(neighbor._replace(is_scheduled=True))

    def record_success(self, address: int) -> None:
        neighbor = self.get_neighbor(address)
        if neighbor and neighbor.failure_count:
            self._table.put_record(neighbor._replace(failure_count=0))

    def record_failure(self, address: int, now_s: float) -> None:
        neighbor = self.get_neighbor(address)
        if neighbor is None:
            return
        self._table.put_record(neighbor._replace(failure_count=min(neighbor.failure_count + 1, 255)))
        if address == self.parent and self.is_parent_lost(now_s):
            # This node may have moved, so prefer neighbors that were heard after the parent last was.
            self._silent_before_s = now_s - _SILENCE_TIMEOUT_S
            self._suspect, self._suspected_s = address, now_s

    def is_parent_lost(self, now_s: float) -> bool:
        """Return whether there is no parent, or it neither acknowledges nor is heard."""
        parent = self.get_parent()
        if parent and self.uses_turns and parent.failure_count <= _DENSE_FAILURE_COUNT_TOLERATED:
            return False
        is_long = self.is_dense or self.uses_turns or (self._can_be_root and now_s < self._long_timeout_end_s)
        masked_s = self._masked_s
        if parent and parent.is_scheduled:
            # A busy schedule delays the parent's frames to this node, and does not protect its others here.
            masked_s = _RELAY_SCHEDULE_MASKED_S if self._can_be_root else _HANDHELD_SCHEDULE_MASKED_S
        timeout_s = _LONG_SILENCE_TIMEOUT_S if is_long else _SILENCE_TIMEOUT_S + masked_s
        return parent is None or (parent.is_failing and now_s - parent.heard_s > timeout_s)

    def has_alternative_uplink(self) -> bool:
        return any(
            neighbor.has_uplink and not {self._own_address, self.parent} & {*neighbor.path}
            for neighbor in self.list_neighbors()
        )

    def get_rank(self, neighbor: Neighbor) -> Rank:
        path = neighbor.path
        if self._own_address in path or len(path) > DEPTH_MAX:
            return (0xFFFF, math.inf)
        # Congestion also causes failures, and a change of parent adds to it, so a relay that is still
        # heard is given up only after many.
        cost = neighbor.path_cost + _FAILURE_COST * max(
            0, neighbor.failure_count - self._failure_count_if_heard
        )
        if neighbor.heard_s < self._silent_before_s:
            cost += _SILENT_COST
        if self._avoided_relay in path:
            cost += _SILENT_COST
        if neighbor.address != self.parent:
            cost += _SILENT_COST * (neighbor.is_failing or neighbor.heard_s < self._stale_before_s)
            cost += _SILENT_COST if self._is_held else self._switch_cost
            cost += self._compute_load_cost(neighbor)
        return (0 if neighbor.has_uplink else path[-1], cost)

    def _compute_load_cost(self, neighbor: Neighbor) -> float:
        """Return the cost of the load that the tree of `neighbor` would have, relative to the parent's."""
        parent = self.get_parent()
        if self.is_dense or (parent and parent.path[-1] == neighbor.path[-1]):
            return 0.0  # The load would use the same channel.
        if parent and UNKNOWN_TREE_LOAD in (parent.tree_load, neighbor.tree_load):
            return 0.0
        extra_load = neighbor.tree_load - (parent.tree_load if parent else 0)
        if not self._can_be_root:
            # Load never attracts an attached handheld, because all that hear the same beacon would move.
            return max(extra_load, 0) / _HANDHELD_LOAD_PER_COST
        cost = (extra_load + _SUBTREE_WEIGHT * self.subtree_load) / _RELAY_LOAD_PER_COST
        is_weak = neighbor.has_signal_reports and neighbor.margin_db < _BALANCING_MARGIN_MIN_DB
        if self._has_balanced:
            return _LOAD_COST_MAX  # It stays in the tree that it chose.
        if cost > 0 and self._balancing_interval_s:
            return min(cost, _LOAD_COST_MAX)  # It does not return to the busier tree for a shorter path.
        return 0.0 if is_weak else min(max(cost, -_LOAD_COST_MAX), 0.0)

    def select_parent(self, now_s: float) -> None:
        """Take the best parent. After a failure has forced a change, only another failure undoes it soon."""
        parent = self.get_parent()
        self._is_held = now_s < self._hold_end_s and not (parent is None or parent.is_failing)
        self._has_balanced = now_s < self._balanced_s + self._balancing_interval_s
        is_forced = parent is None or parent.is_failing or not parent.has_uplink
        age_max_s = _FORCED_CANDIDATE_AGE_MAX_S if is_forced else _CANDIDATE_AGE_MAX_S
        self._stale_before_s = -math.inf if self.is_dense or self.uses_turns else now_s - age_max_s
        self._avoided_relay = self._suspect * (now_s < self._suspected_s + _FALSE_SUSPICION_WINDOW_S)
        candidates = [(self.get_rank(neighbor), neighbor.address) for neighbor in self.list_neighbors()]
        best = min([(self._root_rank, 0), *candidates])[1]
        if parent and parent.address != best:
            if parent.is_failing:
                self._hold_end_s = now_s + _HOLD_DURATION_S
            elif (neighbor := self.get_neighbor(best)) and self._compute_load_cost(
                neighbor
            ) < -self._switch_cost / 2:
                self._balanced_s = now_s
                # The busy tree that this node leaves masks the new parent.
                self._long_timeout_end_s = max(self._long_timeout_end_s, now_s + _BALANCING_INTERVAL_MIN_S)
                self._balancing_interval_s = min(
                    max(3 * self._balancing_interval_s, _BALANCING_INTERVAL_MIN_S), _BALANCING_INTERVAL_MAX_S
                )
        self.parent = best
