"""The small district of `ridgemesh demo`."""

from ridgemesh.daemon.schema import SendRequest
from ridgemesh.testbed.scenario.generator import create_unbounded_scenario
from ridgemesh.testbed.scenario.model import Scenario

DEMO_TOPOLOGY = """\
  handheld    relay     gateway
  alpha ~~~~~ saddle ~~ north ==+                                ~~ radio, 1 kbit/s
                                +== hub == base (coordinator)    == backbone
  bravo ~~~~~~~~~~~~~~~ south ==+"""

_LOCATION = {"lat": 46.55832, "lon": 7.83521, "altitude_m": 2140, "accuracy_m": 5}
# Each stage maps senders to their messages, and starts when the previous one is delivered.
DEMO_STAGES: tuple[dict[str, SendRequest], ...] = (
    {
        "alpha": {"to": "base", "text": "Subject found in east gully, need litter", "is_emergency": True},
        "bravo": {"to": "base", "location": _LOCATION},
    },
    {"base": {"to": "bravo", "text": "Bring the litter to the east gully"}},
    {"bravo": {"to": "alpha", "text": "On our way, ETA 20 min"}},
)

_ROLES = {
    "alpha": "handheld",
    "bravo": "handheld",
    "saddle": "relay",
    "north": "gateway",
    "south": "gateway",
    "base": "coordinator",
}
_LINKS = (
    ("alpha", "saddle", 18, 0.01),
    ("saddle", "north", 26, 0.01),
    ("bravo", "south", 20, 0.01),
)
_EVENTS = [{"type": "announce_burst", "at_s": 4, "count": 5000, "duration_s": 5}]


def create_demo_scenario(seed: int) -> Scenario:
    return create_unbounded_scenario(seed, _ROLES, _LINKS, _EVENTS)
