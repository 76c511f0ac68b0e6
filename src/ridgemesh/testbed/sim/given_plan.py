"""A plan of cells that the testbed gives to the relays, at no cost in airtime.

It separates the protocol of cells from the survey and the distribution, which it replaces with the scenario's
true links plus a random error. A report of such a run must say so.
"""

from collections.abc import Iterable, Mapping
from operator import attrgetter
from random import Random

from ridgemesh.core.lora import MARGIN_DB_MAX
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.relay import RouterNode
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.planning.costs import create_planner_settings
from ridgemesh.radio.planning.planner import CellPlan, check_frequency_count, create_plan
from ridgemesh.radio.planning.survey import Survey
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.model import Scenario, SendEvent, SetLinksEvent
from ridgemesh.testbed.sim.host import SimulatedHost
from ridgemesh.testbed.sim.medium import RadioLink, index_links
from ridgemesh.testbed.sim.scheduler import Scheduler

PLAN_NOTE = "given by the testbed, not learned over the air"
NOTICE_S = 120  # From the installation of a plan until it takes effect.

_RELAY_ERROR_DB, _HANDHELD_ERROR_DB = 1.0, 3.0  # Standard deviations.
_SETTLING_S = 300  # From the start of cells until the measurement, if the warm-up is long enough.
_JOIN_S = 60


def get_installation_s(scenario: Scenario) -> float:
    """Return a time at which cells start together with a generated scenario's traffic, or before it."""
    return max(_JOIN_S, min(scenario.warmup_s / 2, scenario.warmup_s - _SETTLING_S) - NOTICE_S)


def draw_survey(
    roles: Mapping[int, Role], margins_db: Iterable[tuple[int, int, float]], random: Random
) -> Survey:
    """`margins_db` has the sender, the receiver and the true margin of each direction of each link."""
    relay_levels_db: dict[int, dict[int, float]] = {
        address: {} for address, role in roles.items() if role in ROUTER_ROLES
    }
    handheld_levels_db: dict[int, dict[int, float]] = {}
    errors: dict[frozenset[int], float] = {}  # The slow fading of a link is equal in both directions.
    for sender, receiver, margin_db in margins_db:
        if receiver not in relay_levels_db or margin_db < 0:
            continue
        error = errors.setdefault(frozenset((sender, receiver)), random.gauss())
        is_relay = sender in relay_levels_db
        level_db = margin_db + error * (_RELAY_ERROR_DB if is_relay else _HANDHELD_ERROR_DB)
        level_db = min(max(level_db, 0), MARGIN_DB_MAX)
        if is_relay:
            relay_levels_db[receiver][sender] = level_db
        else:
            handheld_levels_db.setdefault(sender, {})[receiver] = level_db
    roots = frozenset(address for address, role in roles.items() if role is Role.GATEWAY)
    return Survey(roots, relay_levels_db, handheld_levels_db)


def _list_links(scenario: Scenario, time_s: float) -> list[RadioLink]:
    """Return each direction of each link at `time_s`."""
    moves = [event for event in scenario.events if isinstance(event, SetLinksEvent) and event.at_s <= time_s]
    links: list[RadioLink] = []
    moved_nodes: set[str] = set()
    for move in reversed([SetLinksEvent(0, 0, "", scenario.links), *sorted(moves, key=attrgetter("at_s"))]):
        directions = index_links(move.links).items()
        links += (link._replace(a=a, b=b) for (a, b), link in directions if moved_nodes.isdisjoint((a, b)))
        moved_nodes.add(move.node)
    return links


def create_given_plan(scenario: Scenario, short_addresses: Mapping[str, int], effective_s: float) -> CellPlan:
    """Plan for the links at `get_installation_s` and the measured load. `effective_s` is a mesh time."""
    links = _list_links(scenario, get_installation_s(scenario))
    random = create_random(scenario.seed, "plan")
    survey = draw_survey(
        {address: scenario.roles[name] for name, address in short_addresses.items()},
        ((short_addresses[a], short_addresses[b], margin_db) for a, b, margin_db, _ in links),
        random,
    )
    send_count = sum(
        isinstance(event, SendEvent) and scenario.is_measured(event.at_s) for event in scenario.events
    )
    load_per_hour = 3600 * send_count / max(scenario.duration_s, 1)
    frequency_count = scenario.radio.frequency_count
    settings = create_planner_settings(scenario.radio, frequency_count)
    return create_plan(survey, load_per_hour, frequency_count, settings, random, effective_s=effective_s)


class GivenPlanInstaller:
    """Installs each relay's share at `get_installation_s`, and again when `install_share` is called."""

    def __init__(
        self,
        scenario: Scenario,
        short_addresses: Mapping[str, int],
        hosts: Mapping[str, SimulatedHost],
        scheduler: Scheduler,
    ) -> None:
        self._scenario, self._short_addresses, self._hosts = scenario, short_addresses, hosts
        self.shares: dict[int, RelayPlan] = {}
        if scenario.has_given_plan:
            check_frequency_count(scenario.radio.frequency_count)
            scheduler.call_at(get_installation_s(scenario), self._install_shares)

    def _install_shares(self) -> None:
        mesh_times_s = [
            host.node.radio.clock.get_mesh_time_s(host.now_s)
            for host in self._hosts.values()
            if isinstance(host.node, RouterNode)
        ]
        effective_s = max(mesh_times_s, default=0) + NOTICE_S  # The oldest timebase wins.
        self.shares = create_given_plan(self._scenario, self._short_addresses, effective_s).shares
        for name in self._hosts:
            self.install_share(name)

    def install_share(self, name: str) -> None:
        host, share = self._hosts[name], self.shares.get(self._short_addresses.get(name, 0))
        if share and isinstance(host.node, RouterNode):
            host.node.radio.install_plan(share, host.now_s)
            host.schedule_timer()
