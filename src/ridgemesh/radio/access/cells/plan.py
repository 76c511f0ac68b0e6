"""One relay's share of the district's plan. `radio.planning` computes the shares."""

import math
import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError

CHILD_COUNT_MAX = 8

# version, effective time, period, parent, backup parent, root, frequency and the parent's,
# depth and the backup's frequency, path cost, utilization, neighbors' frequencies
_HEADER = struct.Struct(">HIHHHHBBBBH")
_APPOINTMENT = struct.Struct(">HBB")  # child, offset, deadline
_PERIOD_STEPS_PER_S = 100
_STANDBY_FLAG, _ALIGNED_FLAG = 0x8000, 0x4000  # In the period.
_STEPS_PER_PERIOD = 256
_COST_STEPS, _UTILIZATION_STEPS = 16, 128

PLAN_BYTES_MAX = _HEADER.size + (1 + CHILD_COUNT_MAX) * _APPOINTMENT.size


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
    backup_parent: int = 0  # 0 if none. It is not a descendant, and has no appointment for this relay.
    backup_frequency: int = 0
    root: int = 0  # The tree's gateway. A root has its own address here.
    depth: int = 0  # Links to the root.
    path_cost: float = 0.0  # The part of the cell's price that does not depend on the load.
    utilization: float = 0.0  # Expected share of time in visits, polls and cell payload.
    neighbor_frequency_mask: int = 0  # Bit i is set if an audible relay has home frequency i.
    is_standby: bool = False  # A relay in contention stays there until it is told to start its cell.
    is_aligned: bool = False  # Its cell frames start together with those of other relays on its frequency.

    @property
    def is_withdrawal(self) -> bool:
        """Whether the relay returns to contention at `effective_s`. It then has no parent or children."""
        return not self.period_s

    def compute_next_visit_s(self, appointment: Appointment, mesh_time_s: float) -> float:
        """Return the first mesh time from `mesh_time_s` at which `appointment` starts."""
        first_s = self.effective_s + appointment.offset_s
        return first_s + self.period_s * math.ceil((mesh_time_s - first_s) / self.period_s)


def encode_relay_plan(plan: RelayPlan) -> bytes:
    """Round `effective_s` to seconds, and appointments to 1/256 of the period. Costs and depths saturate."""
    header = _HEADER.pack(
        plan.version,
        round(plan.effective_s),
        round(plan.period_s * _PERIOD_STEPS_PER_S)
        | _STANDBY_FLAG * plan.is_standby
        | _ALIGNED_FLAG * plan.is_aligned,
        plan.parent,
        plan.backup_parent,
        plan.root,
        plan.frequency << 4 | plan.parent_frequency,
        min(plan.depth, 15) << 4 | plan.backup_frequency,
        min(round(plan.path_cost * _COST_STEPS), 0xFF),
        min(round(plan.utilization * _UTILIZATION_STEPS), 0xFF),
        plan.neighbor_frequency_mask,
    )
    step_s = plan.period_s / _STEPS_PER_PERIOD
    return header + b"".join(
        _APPOINTMENT.pack(child, round(offset_s / step_s) % _STEPS_PER_PERIOD, round(deadline_s / step_s))
        for child, offset_s, deadline_s in filter(None, (plan.appointment, *plan.children))
    )


def parse_relay_plan(data: bytes) -> RelayPlan:
    try:
        version, effective_s, period, parent, backup, root, frequencies, depth, cost, utilization, mask = (
            _HEADER.unpack_from(data)
        )
        is_standby, period = divmod(period, _STANDBY_FLAG)
        is_aligned, period = divmod(period, _ALIGNED_FLAG)
        step_s = period / _PERIOD_STEPS_PER_S / _STEPS_PER_PERIOD
        appointments = [
            Appointment(child, offset * step_s, deadline * step_s)
            for child, offset, deadline in _APPOINTMENT.iter_unpack(data[_HEADER.size :])
        ]
    except struct.error as error:
        raise MalformedPacketError(f"a relay's plan cannot have {len(data)} bytes") from error
    child_count = len(appointments) - bool(parent)
    if (period < _PERIOD_STEPS_PER_S and (period or appointments)) or not 0 <= child_count <= CHILD_COUNT_MAX:
        raise MalformedPacketError(f"a relay's plan cannot have {period=} and {child_count=}")
    return RelayPlan(
        version=version,
        effective_s=float(effective_s),
        frequency=frequencies >> 4,
        period_s=period / _PERIOD_STEPS_PER_S,
        parent=parent,
        parent_frequency=frequencies & 0x0F,
        appointment=appointments[0] if parent else None,
        children=tuple(appointments[bool(parent) :]),
        backup_parent=backup,
        backup_frequency=depth & 0x0F,
        root=root,
        depth=depth >> 4,
        path_cost=cost / _COST_STEPS,
        utilization=utilization / _UTILIZATION_STEPS,
        neighbor_frequency_mask=mask,
        is_standby=bool(is_standby),
        is_aligned=bool(is_aligned),
    )
