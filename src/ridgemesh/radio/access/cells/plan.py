"""One relay's share of the district's plan. `radio.planning` computes the shares."""

import math
from typing import NamedTuple

FREQUENCY_COUNT_MAX = 16
CHILD_COUNT_MAX = 12


class Appointment(NamedTuple):
    """A child's periodic visit to its parent. Both ends hold an equal copy."""

    child: int  # Short address.
    offset_s: float  # From the start of each period, and less than the period.
    deadline_s: float  # The child stops listening this long after the start of the appointment.


class RelayPlan(NamedTuple):
    """Periods start at mesh time `effective_s`. All relays of one tree have the same `period_s`."""

    version: int
    effective_s: float
    frequency: int  # The home frequency, as an index into the district's list.
    period_s: float
    parent: int = 0  # Short address, or 0 for a root.
    parent_frequency: int = 0
    appointment: Appointment | None = None  # At `parent`.
    children: tuple[Appointment, ...] = ()  # In the order in which they follow the relay's own visit.
    backup_parent: int = 0  # Or 0. It is not below this relay, and it holds no appointment for it.
    backup_frequency: int = 0
    root: int = 0  # The gateway of the tree, which names itself.
    depth: int = 0  # Links to the root.
    path_cost: float = 0.0  # The part of the cell's price that does not depend on the load.
    utilization: float = 0.0  # Expected share of time in visits, polls and cell payload.
    neighbor_frequency_mask: int = 0  # Bit i is set if an audible relay has home frequency i.

    def compute_next_visit_s(self, appointment: Appointment, mesh_time_s: float) -> float:
        """Return the first mesh time from `mesh_time_s` at which `appointment` starts."""
        first_s = self.effective_s + appointment.offset_s
        return first_s + self.period_s * math.ceil((mesh_time_s - first_s) / self.period_s)
