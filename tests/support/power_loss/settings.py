"""What every machine derives alike: the district, its keys, its ports and its traffic."""

from dataclasses import replace
from itertools import combinations

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ENDPOINT_ROLES, RADIO_ROLES, UPLINK_ROLES
from ridgemesh.testbed.scenario.district import create_district, create_random
from ridgemesh.testbed.scenario.generator import create_unbounded_scenario

SEED = 1
# A short expiry exercises the report of a failure. Every other message must be proven.
EXPIRY_S, SHORT_EXPIRY_S, SHORT_EXPIRY_SHARE = 1800, 3, 0.1

_HANDHELDS = [f"handheld{index}" for index in range(24)]
_ROUTERS = ["gateway0", "gateway1", "relay0", "relay1", "relay2"]
NAMES = [*_ROUTERS, "coordinator0", "outsider0", *_HANDHELDS]
# gateway0 has handhelds up to three hops out. relay2 can fail over to its tree.
_ROUTER_LINKS = [("gateway0", "relay0"), ("relay0", "relay1"), ("gateway1", "relay2"), ("relay2", "relay0")]
_TEAMS = {
    parent: _HANDHELDS[index::4] for index, parent in enumerate(["gateway0", "relay0", "relay1", "relay2"])
}
_TEAM_LINKS = [pair for parent, team in _TEAMS.items() for pair in combinations([parent, *team], 2)]
TRAFFIC_WEIGHTS = {"coordinator0": 12, "outsider0": 2} | dict.fromkeys(_HANDHELDS, 1)
SCENARIO = create_unbounded_scenario(
    SEED,
    {name: name.rstrip("0123456789") for name in NAMES},
    [[*pair, 20, 0.02] for pair in _ROUTER_LINKS + _TEAM_LINKS],
    [
        {"at_s": at_s, "type": "announce_burst", "count": 5000, "duration_s": 5}
        for at_s in range(120, 7200, 120)
    ],
)
FAST_SCENARIO = replace(
    SCENARIO, radio=replace(SCENARIO.radio, bitrate_bps=100_000, preamble_s=0.002, sense_delay_s=0.001)
)
DISTRICT = create_district(SCENARIO)
API_TOKEN = create_random(SEED, "token").randbytes(32).hex()


def _assign_ports(base_port: int, *roles: Role) -> dict[str, int]:
    return {name: base_port + NAMES.index(name) for name in SCENARIO.get_names(*roles)}


MODEM_PORTS = _assign_ports(7000, *RADIO_ROLES)
UPLINK_PORTS = _assign_ports(7100, *UPLINK_ROLES)
API_PORTS = _assign_ports(7200, *ENDPOINT_ROLES)
STATUS_PORT = 7300
