"""Each role's transmit time, and the battery life that follows from stated currents."""

from collections.abc import Mapping
from statistics import median
from typing import Any, NamedTuple

from ridgemesh.crypto.roster import Role


class Battery(NamedTuple):
    """The usable capacity of a device's battery, and the whole device's current in each state."""

    capacity_mah: float
    receive_ma: float
    transmit_ma: float

    def compute_life_h(self, transmit_share: float) -> float:
        return self.capacity_mah / (self.receive_ma + (self.transmit_ma - self.receive_ma) * transmit_share)


# Assumptions for a small Linux computer with a LoRa modem and, in a gateway, an uplink. None was measured.
DEFAULT_BATTERIES = {
    Role.HANDHELD: Battery(5000, 200, 320),
    Role.RELAY: Battery(20_000, 170, 290),
    Role.GATEWAY: Battery(20_000, 350, 470),
}


def summarize_roles(
    roles: Mapping[str, Role],
    airtimes_s: Mapping[str, float],
    measured_s: float,
    batteries: Mapping[Role, Battery],
) -> dict[str, Any]:
    """Return the median and the worst radio of each role. `airtimes_s` omits radios that sent nothing."""
    summaries = {}
    for role, battery in (DEFAULT_BATTERIES | dict(batteries)).items():
        shares = [
            airtimes_s.get(name, 0) / measured_s for name in roles if roles[name] is role and measured_s > 0
        ]
        if shares:
            battery_lifetimes_h = list(map(battery.compute_life_h, shares))
            summaries[role.name.lower()] = {
                "radio_count": len(shares),
                "transmit_s_per_hour": {
                    "median": round(median(shares) * 3600, 1),
                    "max": round(max(shares) * 3600, 1),
                },
                "battery": battery._asdict(),
                "battery_life_h": {
                    "median": round(median(battery_lifetimes_h), 1),
                    "min": round(min(battery_lifetimes_h), 1),
                },
            }
    return summaries
