"""Channel access where many relays share one channel, and the handhelds cannot sense most of them.

Any relay's frame would break a handheld's at every relay, so a cycle of mesh time has one window for
handhelds and one for relays. A node sends at most one frame per cycle, which bounds contention.
"""

import math
from random import Random

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.beacon import Beacon
from ridgemesh.radio.clock import MeshClock

PERIOD_S = 20.0
_HANDHELD_WINDOW_S = 5.0
_HANDHELD_GUARD_S = 0.4  # A handheld's clock lags by the least access delay of the beacons that it heard.
_RELAY_GUARD_S = 2.0  # Frames that are still in modems leave in this time.
_GATEWAY_SHARE = 0.35
_BACKOFF_GROWTH = 1.6
_BACKOFF_CYCLES_MAX = 10.0
_JITTER_S = 0.2  # Lets handhelds that drew the same slot sense each other.
_LATENESS_MAX_S = 0.3


class DenseCycle:
    """The turn of one node. `due_s` is the earliest time at which `claim_turn` can succeed."""

    def __init__(
        self, own_address: int, roster: Roster, clock: MeshClock, random: Random, time_scale: float
    ) -> None:
        self._own_address = own_address
        self._roster = roster
        self._clock = clock
        self._random = random
        self._time_scale = time_scale
        self._slot_share: float | None = None
        self.period_s = PERIOD_S * time_scale
        self._backoff_cycles = 1.0
        self.due_s = self._cycle_end_s = -math.inf

    def observe_beacon(self, beacon: Beacon, now_s: float) -> None:
        """Follow the time of `beacon`. Even that of a recording is a lower bound within its timebase."""
        if beacon.timebase_id != self._clock.timebase_id:
            self._clock.adopt_timebase(beacon.timebase_id, beacon.mesh_time_s, now_s)
        self._clock.advance_to(beacon.mesh_time_s, now_s)

    def claim_turn(self, airtime_s: float, now_s: float) -> bool:
        """Return whether a frame of `airtime_s` may be sent at `now_s`, and advance `due_s`."""
        phase_s = self._clock.get_mesh_time_s(now_s) % self.period_s
        wait_s = self._compute_offset_s(airtime_s / self._time_scale) * self._time_scale - phase_s
        if wait_s > 0:
            self.due_s = now_s + wait_s + 0.01
            return False
        self.due_s = self._cycle_end_s = now_s + self.period_s - phase_s + 0.01
        self._slot_share = None
        if -wait_s > _LATENESS_MAX_S:
            return False
        if self._roster.get_role(self._own_address) is Role.HANDHELD:
            self.due_s += int(self._random.random() * self._backoff_cycles) * self.period_s
            self._backoff_cycles = min(self._backoff_cycles * _BACKOFF_GROWTH, _BACKOFF_CYCLES_MAX)
        return True

    def reset_backoff(self) -> None:
        """Allow the next turn, because a neighbor has answered."""
        self._backoff_cycles, self.due_s = 1.0, min(self.due_s, self._cycle_end_s)

    def _compute_offset_s(self, airtime_s: float) -> float:
        """Handhelds draw a slot. Gateways precede the other relays, because their frames finish work."""
        role = self._roster.get_role(self._own_address)
        if role not in (Role.RELAY, Role.GATEWAY):
            if self._slot_share is None:
                self._slot_share = self._random.random()
            slot_count = max(1, int(_HANDHELD_WINDOW_S / (airtime_s + _JITTER_S)))
            slot_index, fraction = divmod(self._slot_share * slot_count, 1)
            return slot_index * _HANDHELD_WINDOW_S / slot_count + fraction * _JITTER_S
        addresses = self._roster.list_short_addresses(role)
        share = addresses.index(self._own_address) / len(addresses)
        share = _GATEWAY_SHARE * share if role is Role.GATEWAY else 1 - (1 - _GATEWAY_SHARE) * (1 - share)
        start_s = _HANDHELD_WINDOW_S + _HANDHELD_GUARD_S
        return start_s + share * (PERIOD_S - _RELAY_GUARD_S - start_s)
