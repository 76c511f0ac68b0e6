"""The context for tests of single parts of the radio layer."""

from functools import cache
from random import Random
from types import SimpleNamespace

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.context import RadioContext

FIRST_RELAY = 3  # Lower short addresses are gateways.
FIRST_HANDHELD = 100
LOADED_ROUTE = SimpleNamespace(busy_share=0.5, list_ancestors=list, is_detour=bool)


@cache
def create_roster():
    random = Random(1)
    authority = generate_identity(random)
    roles = dict.fromkeys(range(1, FIRST_RELAY), Role.GATEWAY)
    roles |= dict.fromkeys(range(FIRST_RELAY, FIRST_HANDHELD), Role.RELAY)
    roles |= dict.fromkeys(range(FIRST_HANDHELD, 2 * FIRST_HANDHELD), Role.HANDHELD)
    members = [create_member(a, random.randbytes(64), role, f"n{a}") for a, role in roles.items()]
    return Roster(sign_roster(authority, 1, members), authority.public_key)


def create_context(own_address):
    roster, random = create_roster(), Random(own_address)
    clock = MeshClock(random, Role.GATEWAY, 0)
    role = roster.get_role(own_address)
    return RadioContext(role, own_address, roster, RadioParameters(), clock, Arena(65536), random, 1)
