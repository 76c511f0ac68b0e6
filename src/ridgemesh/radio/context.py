"""What every part of one node's radio layer shares."""

from dataclasses import dataclass
from random import Random

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.wire.location import RELAY_ID_COUNT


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

    def draw_delay_s(self, minimum_s: float, maximum_s: float) -> float:
        return self.random.uniform(minimum_s, maximum_s) * self.time_scale

    def is_handheld(self, address: int) -> bool:
        return self.roster.get_role(address) is Role.HANDHELD

    def is_relay(self, address: int) -> bool:
        return self.roster.get_role(address) in (Role.RELAY, Role.GATEWAY)

    def get_relay_id(self, address: int) -> int:
        return self.roster.get_relay_index(address) % RELAY_ID_COUNT
