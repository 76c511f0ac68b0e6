"""What every part of one node's radio layer shares."""

from dataclasses import dataclass
from random import Random

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.clock import MeshClock

_ACTIVE_AIRTIME_SHARE = 0.2


@dataclass(frozen=True, slots=True)
class RadioContext:
    """Durations in this package hold at 1 kbit/s, and are multiplied by `time_scale` on slower radios."""

    role: Role
    own_address: int
    roster: Roster
    parameters: RadioParameters
    clock: MeshClock
    arena: Arena
    random: Random
    time_scale: float

    @property
    def access_delay_s(self) -> float:
        """The mean wait that a modem with its own CSMA adds to each frame of a node that is in use."""
        return sum(self.parameters.get_access_delay_range_s(_ACTIVE_AIRTIME_SHARE)) / 2

    def draw_delay_s(self, minimum_s: float, maximum_s: float) -> float:
        return self.random.uniform(minimum_s, maximum_s) * self.time_scale

    def is_handheld(self, address: int) -> bool:
        return self.roster.get_role(address) is Role.HANDHELD

    def is_relay(self, address: int) -> bool:
        return self.roster.get_role(address) in (Role.RELAY, Role.GATEWAY)
