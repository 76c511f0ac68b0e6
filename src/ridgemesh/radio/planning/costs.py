"""The planner's model of a relay's time. journal/cell-planning.md says how the constants were tuned."""

import math
from dataclasses import dataclass, replace

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.timing import CELL_HEADER_BYTES, SlotTiming

_TUNED_BITRATE_BPS = 1000
_PRICED_UTILIZATION_MAX = 1.3
_SCARCE_FREQUENCY_COUNT = 5


@dataclass(frozen=True, slots=True)
class PlannerSettings:
    """Costs are in the unit of a cell's price, by which handhelds select their cells."""

    # The time that one message and its proof take in a cell, and at each end of a link.
    cell_message_s: float = 1.39
    link_message_s: float = 0.762
    exchange_s: float = 1.04  # An empty poll and its response.
    parent_link_share: float = 0.75  # The parent's share of `link_message_s`. A child also waits for polls.
    exchanges_per_visit: float = 1.7  # At the parent.
    visit_attempt_power: float = 3.0  # A missed poll costs the child a long wait.
    idle_work_share: float = 0.08  # Beacons, reports and unused grants.
    cell_frame_s: float = 0.584  # An empty cell frame, until its window opens.

    price_gain: float = 1.92
    price_power: float = 4.41
    hop_cost: float = 0.16
    depth_gain: float = 0.5  # Each further link of a path weighs this much more.
    weak_link_cost: float = 4.04
    weak_link_scale_db: float = 2.5
    weak_handheld_cost: float = 9.0
    weak_handheld_scale_db: float = 3.29

    link_conflict_weight: float = 1.5  # The weight of a handheld behind a link, relative to one in the cell.
    # A poll or response lasts seconds, so it overlaps a frame of even an empty cell with this probability.
    link_overlap: float = 0.5
    two_hop_conflict: float = 0.1
    idle_duty: float = 0.05  # The share of time in which an empty cell transmits.

    # Each relay and each link of a path multiplies the late share by the exponential of its lateness.
    late_share_min: float = 0.0035
    saturation_lateness: float = 3.9  # For a cell's own messages, at a utilization of 1.
    transit_lateness: float = 0.62  # For its children's messages, relative to `saturation_lateness`.
    lateness_power: float = 4.0
    link_lateness: float = 2.0  # Times the link's cost.
    depth_lateness: float = 0.0  # Added for a link whose parent is no root.

    # A revision changes a parent or a frequency only for this gain per affected handheld.
    parent_change_cost: float = 0.02
    parent_change_lateness: float = 0.1  # For the noise of the measurements. More on a weak link.
    frequency_change_cost: float = 0.15

    # A tree's period is the shortest that keeps its relays within `period_utilization`. The lower limit
    # rises from `period_idle_s` without load to `period_min_s` at `period_load_per_hour`.
    period_utilization: float = 0.72
    period_idle_s: float = 6.0
    period_min_s: float = 13.4
    period_max_s: float = 15.8
    period_load_per_hour: float = 11_000
    period_spread: float = 0.07  # Unequal periods keep two trees from colliding in every period.

    spacing: float = 1.16  # Between appointments, relative to the expected payload.
    spacing_gain: float = 2.0  # Widens the spacing before a child that is busier than its parent.
    child_offset: float = 0.761  # The share of a visit's expected payload after which the children are due.
    deadline_share_min: float = 0.35  # Of the period.
    deadline_share_max: float = 0.666

    def compute_price(self, utilization: float) -> float:
        """Return the cost of one further second of work for a relay at `utilization`."""
        return self.price_gain * math.pow(min(utilization, _PRICED_UTILIZATION_MAX), self.price_power)

    def compute_lateness(self, utilization: float) -> float:
        """Return the lateness, which grows linearly above a `utilization` of 1."""
        excess = self.lateness_power * max(utilization - 1, 0)
        return self.saturation_lateness * (math.pow(min(utilization, 1), self.lateness_power) + excess)

    def compute_link_cost(self, level_db: float) -> float:
        weak_cost = self.weak_link_cost * math.exp(-level_db / self.weak_link_scale_db)
        return self.hop_cost + weak_cost + 10 * math.exp(-level_db)

    def compute_access_cost(self, level_db: float) -> float:
        return self.weak_handheld_cost * math.exp(-level_db / self.weak_handheld_scale_db)


def estimate_attempt_count(level_db: float) -> float:
    """Return the expected transmissions of one frame on a link between relays."""
    return 1 / (1 - min(0.9, 0.03 + 0.87 * math.exp((0.5 - level_db) / 2.5)))


def create_planner_settings(parameters: RadioParameters, frequency_count: int) -> PlannerSettings:
    defaults, scale = PlannerSettings(), _TUNED_BITRATE_BPS / parameters.bitrate_bps
    timing = SlotTiming(parameters)
    settings = replace(
        defaults,
        cell_message_s=defaults.cell_message_s * scale,
        link_message_s=defaults.link_message_s * scale,
        exchange_s=timing.exchange_s,
        cell_frame_s=timing.get_airtime_s(CELL_HEADER_BYTES) + timing.latency_max_s,
    )
    if frequency_count > _SCARCE_FREQUENCY_COUNT:
        return settings
    # Neighbors then share frequencies, so a link needs the margin to capture its receiver.
    return replace(
        settings,
        price_gain=1.5,
        hop_cost=0.21,
        weak_link_scale_db=4.6,
        weak_handheld_scale_db=4.1,
        two_hop_conflict=0.137,
        period_idle_s=9.0,
        period_min_s=11.4,
        period_max_s=17.9,
    )
