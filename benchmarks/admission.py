"""Simulates the admission of volunteers to the default district under load, and prints one JSON object.

Each volunteer has the links of a random handheld that has a relay. It writes to `command` when it starts, and
`command` answers. MODE says what the district knows of the volunteers:

- absent: they never start. The others' share of messages on time is the baseline.
- founders: they are in the founding roster, so the run has their traffic, and no certificate.
- published: their certificates are published at a coordinator when the first one starts.
- unpublished: only they have their certificates.
"""

import argparse
import json
import math
from copy import copy
from itertools import count
from random import Random
from typing import Any

from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.handheld import HandheldNode
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_event, parse_scenario
from ridgemesh.testbed.sim.authority import create_issuer, publish_snapshot
from ridgemesh.testbed.sim.simulator import Simulator

ON_TIME_S = 120
LOAD_LEAD_S = 600  # The load starts this long before the first volunteer.
KEY_RETIREMENT_S = 3900
LINK_MARGIN_MIN_DB = 6
RETURNING_COUNT = 20


def summarize_times(times_s: list[float], limit_s: float) -> dict[str, float]:
    times_s = sorted(times_s)
    quantiles = (
        {
            name: times_s[int(share * (len(times_s) - 1))]
            for name, share in (("p50", 0.5), ("p90", 0.9), ("max", 1))
        }
        if times_s
        else {}
    )
    counts = {"count": len(times_s), f"within_{limit_s}_s": sum(time_s <= limit_s for time_s in times_s)}
    return counts | {name: round(time_s, 1) for name, time_s in quantiles.items()}


def create_document(arguments: argparse.Namespace, names: list[str]) -> dict[str, Any]:
    start_s = LOAD_LEAD_S + (KEY_RETIREMENT_S if arguments.history else 900)
    document = generate_scenario(
        GeneratorOptions(
            arguments.seed,
            arguments.load,
            handhelds=arguments.handhelds,
            coordinators=2,
            warmup=start_s,
            duration=arguments.window,
            drain=300,
            field=True,
            command=True,
            frequencies=arguments.frequencies,
        )
    )
    document["backbone"]["announces_per_s"] = 1
    document["events"] = [
        event
        for event in document["events"]
        if event["type"] != "send" or event["at_s"] > start_s - LOAD_LEAD_S
    ]
    roles = {node["name"]: node["role"] for node in document["nodes"]}
    links: dict[str, list[list[Any]]] = {}
    for first, second, *values in document["links"]:
        for handheld, relay in (first, second), (second, first):
            if roles[handheld] == "handheld" and roles[relay] != "handheld":
                links.setdefault(handheld, []).append([relay, *values])
    sites = [items for items in links.values() if max(item[1] for item in items) >= LINK_MARGIN_MIN_DB]
    random = Random(arguments.seed)
    for name in names:
        document["nodes"].append({"name": name, "role": "handheld"})
        document["links"] += [[name, *link] for link in random.choice(sites)]
    return document


class AdmissionRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._volunteers = [f"volunteer{index}" for index in range(arguments.volunteers)]
        self._returning = [f"returning{index}" for index in range(RETURNING_COUNT * arguments.history)]
        scenario = parse_scenario(create_document(arguments, self._volunteers + self._returning))
        certified_names = self._volunteers * (arguments.mode != "founders") + self._returning[::2]
        if arguments.certified:
            certified_names += scenario.get_names(Role.HANDHELD)[: arguments.handhelds]
        self._simulator = Simulator(scenario, certified_names=certified_names)
        self._issuer = create_issuer(self._simulator.district)
        self._coordinator = scenario.get_names(Role.COORDINATOR)[0]
        self._event_count = len(scenario.events)
        self._event_indexes = count(self._event_count)
        self._start_times_s: dict[str, float] = {}
        self._relay_times_s: dict[str, float] = {}  # When each has first had a relay with an uplink.
        self._answered_names: set[str] = set()
        self._revocation_times_s: dict[str, float] = {}  # By router.
        self._random = Random(arguments.seed)

    def run_district(self) -> dict[str, Any]:
        simulator, arguments = self._simulator, self._arguments
        scenario, scheduler = simulator.scenario, simulator.scheduler
        for name in self._volunteers + self._returning:
            simulator.runner.start_fault("crash", name)
        if arguments.certified:
            self._publish_changes()
        if arguments.history:
            scheduler.run_until(300)
            self._revoke_new_members(500 - len(self._volunteers), 10)
        scheduler.run_until(scenario.warmup_s)
        if arguments.mode == "published":
            self._publish_changes()
        for name in self._volunteers * (arguments.mode != "absent") + self._returning:
            scheduler.call_at(
                scheduler.now_s + self._random.uniform(0, arguments.window), self._start_node, name
            )
        revoked_at_s = scenario.warmup_s + arguments.window // 2 if arguments.revoke else math.inf
        while scheduler.now_s < scenario.end_s:
            scheduler.run_until(scheduler.now_s + 1)
            self._observe_volunteers()
            if scheduler.now_s == revoked_at_s:
                self._revoke_new_members(1, 1)
            for name in scenario.get_names(*ROUTER_ROLES) if scheduler.now_s > revoked_at_s else ():
                membership = simulator.hosts[name].membership
                if membership and membership.roster.number == self._issuer.roster.number:
                    self._revocation_times_s.setdefault(name, scheduler.now_s - revoked_at_s)
        return self._create_result(simulator.create_report())

    def _revoke_new_members(self, added_count: int, revoked_count: int) -> None:
        keys = (generate_identity(self._random).public_key for _ in range(added_count))
        members = [
            self._issuer.certify_member(create_member(0, key, Role.HANDHELD, key[:4].hex())) for key in keys
        ]
        # One statement has them all, because the checker reads only the first three key epochs.
        utc_s = self._simulator.hosts[self._coordinator].get_utc_s()
        self._issuer.replace_key([member.short_address for member in members[:revoked_count]], utc_s)
        self._publish_changes()
        for name in self._volunteers if revoked_count > 1 else ():  # They are provisioned afterward.
            membership, roster = self._simulator.hosts[name].membership, copy(self._issuer.roster)
            assert membership is not None
            roster.own_short_address, membership.roster = membership.short_address, roster
            membership.district_key = derive_district_key(
                self._simulator.district.authority, roster.key_epoch
            )
            membership.key_epoch = membership.base_epoch = roster.key_epoch
            membership.is_key_age_known = False

    def _publish_changes(self) -> None:
        publish_snapshot(self._simulator.district, self._simulator.hosts[self._coordinator], self._issuer)

    def _apply_event(self, event_type: str, sender: str, **fields: object) -> None:
        scenario = self._simulator.scenario
        document = {"at_s": self._simulator.scheduler.now_s, "type": event_type, "from": sender, **fields}
        event = parse_event(document, next(self._event_indexes), scenario.roles, scenario.expiry_s)
        self._simulator.runner.apply_event(event)

    def _start_node(self, name: str) -> None:
        self._simulator.runner.end_fault("crash", name)
        self._start_times_s[name] = self._simulator.scheduler.now_s
        if name in self._returning:
            self._apply_event("sos", name)
        else:
            self._apply_event("send", name, to="command", text="Arrived at the trailhead, ready for a task")

    def _observe_volunteers(self) -> None:
        simulator = self._simulator
        for name in self._start_times_s.keys() - self._relay_times_s.keys():
            node = simulator.hosts[name].node
            if isinstance(node, HandheldNode) and node.radio.has_uplink:
                self._relay_times_s[name] = max(simulator.scheduler.now_s - 1, self._start_times_s[name])
        for record in list(simulator.runner.recorder.messages.records.values()):
            name = record.event.sender
            if record.shown_at_s and name.startswith("volunteer") and name not in self._answered_names:
                self._answered_names.add(name)
                self._apply_event("send", self._coordinator, to=name, shared=True, text="Join team Bravo")

    def _create_result(self, report: dict[str, Any]) -> dict[str, Any]:
        scenario, relay_times_s = self._simulator.scenario, self._relay_times_s
        others, proofs_s, answers_s, alerts_s = [], {}, {}, []
        for record in self._simulator.runner.recorder.messages.records.values():
            event, proven_s, shown_s = (
                record.event,
                record.delivered_at_s or math.inf,
                record.shown_at_s or math.inf,
            )
            if event.index < self._event_count:
                others += [proven_s - event.at_s <= ON_TIME_S] * scenario.is_measured(event.at_s)
            elif event.sender in self._returning:
                alerts_s.append(shown_s - event.at_s)
            elif event.sender in relay_times_s:
                proofs_s[event.sender] = proven_s - relay_times_s[event.sender]
            elif event.recipient in relay_times_s:
                answers_s[event.recipient] = shown_s - relay_times_s[event.recipient]
        routers = scenario.get_names(*ROUTER_ROLES) * self._arguments.revoke
        return vars(self._arguments) | {
            "others_on_time_percent": round(100 * sum(others) / len(others), 1),
            "start_to_relay_s": summarize_times(
                [relay_times_s.get(name, math.inf) - time_s for name, time_s in self._start_times_s.items()],
                60,
            ),
            "relay_to_proof_s": summarize_times(list(proofs_s.values()), 60),
            "relay_to_answer_s": summarize_times([answers_s.get(name, math.inf) for name in proofs_s], 60),
            "revocation_s": summarize_times(
                [self._revocation_times_s.get(name, math.inf) for name in routers], 300
            ),
            "start_to_sos_shown_s": summarize_times(alerts_s, 120),
            "peak_state_bytes": report["peak_state_bytes"],
            "violations": report["violations"][:5],
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mode", metavar="MODE", choices=["absent", "founders", "published", "unpublished"])
    parser.add_argument("--seed", type=int, default=1101)
    parser.add_argument("--load", type=int, default=4000)
    parser.add_argument("--frequencies", type=int, default=1)
    parser.add_argument("--handhelds", type=int, default=600)
    parser.add_argument("--volunteers", type=int, default=200)
    parser.add_argument("--window", type=int, default=1200, help="seconds in which all volunteers start")
    parser.add_argument("--revoke", action="store_true", help="revoke a member in the middle of the window")
    parser.add_argument(
        "--certified", action="store_true", help="no handheld is a founder; all are published"
    )
    parser.add_argument(
        "--history",
        action="store_true",
        help=f"{RETURNING_COUNT} handhelds miss 500 additions and 10 revocations, and then send an SOS",
    )
    with enable_result_caches():
        print(json.dumps(AdmissionRun(parser.parse_args()).run_district()))
