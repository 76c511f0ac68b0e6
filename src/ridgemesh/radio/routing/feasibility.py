"""Loop freedom by sequence numbers, which are whole seconds of mesh time that only a root issues.

A relay advertises only numbers received from its parent, and never a lower one than before. No descendant can
therefore advertise a higher number, and a neighbor that does is *feasible* as a new parent. All roots share
the mesh time, so numbers are comparable between trees, and a root needs no stored counter.
"""

import math

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import Neighbor
from ridgemesh.radio.wire.routing_items import (
    REQUEST_AGE_MAX_S,
    SEQUENCE_AGE_MAX_S,
    Beacon,
    SequenceRequest,
    encode_sequence_code,
)

REQUEST_COUNT = 3  # The wait for a neighbor ends after this many unanswered requests.

_CODE_STEP_MIN_S = 12  # A smaller increase is not worth replacing the cost in an advertisement.


class Feasibility:
    """A relay that prefers an infeasible neighbor stops raising its number, until that neighbor's is higher.

    If the wait `is_urgent`, its beacons request a higher number, and relays forward the request to their
    root.
    """

    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self._advertised_number = -1  # The highest since the start, or since the last change of the timebase.
        self._available_number = 0  # The parent's, or the last that this node has issued as a root.
        self._requested_number = -1  # A neighbor has requested a number above this.
        self._loss_number = -1  # The mesh time at which this node last lost an uplink.
        self._awaited_neighbor = self._request_count = 0
        self._has_sent_code = False  # In the last frame.
        self.is_urgent = False
        self.is_move_planned = False  # The number is then held, so that the next parent is feasible at once.

    def is_feasible(self, neighbor: Neighbor) -> bool:
        loss_number = self._loss_number if neighbor.has_uplink else -1
        return neighbor.sequence_number > max(self._advertised_number, loss_number)

    def record_uplink_loss(self, now_s: float) -> None:
        """Uplinks often fail together, so another counts only if its root has issued a number since."""
        self._loss_number = int(self._context.clock.get_mesh_time_s(now_s))

    def await_neighbor(self, address: int, is_urgent: bool) -> None:
        """Wait for the infeasible neighbor that is better than the parent.

        An `address` of 0 ends the wait.
        """
        if (address, is_urgent) != (self._awaited_neighbor, self.is_urgent):
            self._awaited_neighbor, self.is_urgent, self._request_count = address, is_urgent, 0

    def issue_number(self, now_s: float) -> None:
        self._available_number = int(self._context.clock.get_mesh_time_s(now_s))

    def follow_parent(self, parent: Neighbor) -> None:
        self._available_number = parent.sequence_number

    def handle_timebase_change(self) -> None:
        self._advertised_number = min(self._advertised_number, 0)
        self._available_number, self._requested_number, self._loss_number = 0, -1, -1

    def record_request(self, requested_number: int) -> None:
        self._requested_number = max(self._requested_number, requested_number)

    @property
    def is_requested(self) -> bool:
        return self._requested_number >= 0

    @property
    def has_answer(self) -> bool:
        """Whether the next beacon would satisfy a neighbor's request."""
        return self.is_requested and self._compute_next_number() > self._requested_number

    def _compute_next_number(self) -> int:
        return max(self._advertised_number, 0 if self._is_number_held else self._available_number)

    @property
    def _is_number_held(self) -> bool:
        """A neighbor's request ends the hold, except during the first requests of an urgent wait."""
        has_priority = self.is_urgent and self._request_count < REQUEST_COUNT
        is_waiting = self._awaited_neighbor != 0 or self.is_move_planned
        return is_waiting and (has_priority or not self.is_requested)

    def take_code(self, now_s: float) -> int | None:
        """Return the code for an advertisement, or None.

        At least every second one carries the cost instead.
        """
        number, context = self._compute_next_number(), self._context
        is_due = number >= self._advertised_number + _CODE_STEP_MIN_S * context.time_scale
        code = None
        if is_due and not self._has_sent_code:
            code = encode_sequence_code(number, context.clock.get_mesh_time_s(now_s), context.time_scale)
        if code is not None:
            self._advertised_number = number
        self._has_sent_code = code is not None
        return code

    def complete_beacon(self, beacon: Beacon, parent: int) -> Beacon:
        """Return `beacon` with this node's number, and its own or a forwarded request."""
        self._advertised_number = self._compute_next_number()
        if self._advertised_number > self._requested_number:
            self._requested_number = -1
        target, requested_number = parent * self.is_requested, self._requested_number
        if self.is_urgent and self._is_number_held:
            self._request_count += 1
            target, requested_number = self._awaited_neighbor, max(self._advertised_number, self._loss_number)

        def compute_age_s(number: int, age_max_s: int) -> int:
            return min(max(math.floor(beacon.mesh_time_s) - number, 0), age_max_s)

        request = SequenceRequest(target, compute_age_s(requested_number, REQUEST_AGE_MAX_S))
        return beacon._replace(
            sequence_age_s=compute_age_s(self._advertised_number, SEQUENCE_AGE_MAX_S),
            sequence_request=request if target else None,
        )
