"""Small simulated districts for tests. CONTRIBUTING.md has an example."""

import io
import json
from functools import partial
from itertools import count, pairwise

from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.factory import create_node
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import DEFAULT_SETTINGS
from ridgemesh.testbed.scenario.model import parse_event, parse_scenario
from ridgemesh.testbed.sim.backbone_network import BackboneNetwork
from ridgemesh.testbed.sim.simulator import Simulator


def create_chain(*names, margin_db=20, loss=0):
    """Return the links that join `names` in a line."""
    return [[a, b, margin_db, loss] for a, b in pairwise(names)]


def create_scenario_document(
    seed=1,
    *,
    handheld_count=2,
    relay_count=0,
    gateway_count=None,
    coordinator_count=1,
    outsider_count=0,
    links=None,
    loss=0,
    **settings,
):
    """Return a scenario whose nodes are named by role and index: gateway0, relay0, handheld0 and so on.

    Without `links`, the relays form a chain from gateway0, and handhelds are assigned in turn to the chain's
    end and to each other gateway.
    With `links`, the radios are those named there and `gateway_count` gateways.
    `settings` replace top-level keys such as `events`; `radio` and `backbone` may be partial.
    """
    if gateway_count is None:
        gateway_count = 1 if links is None else 0
    gateways = [f"gateway{index}" for index in range(gateway_count)]
    if links is None:
        chain = gateways[:1] + [f"relay{index}" for index in range(relay_count)]
        parents = chain[-1:] + gateways[1:]
        links = create_chain(*chain, loss=loss)
        for index in range(handheld_count):
            links += create_chain(parents[index % len(parents)], f"handheld{index}", loss=loss)
    names = sorted({*gateways, *(name for link in links for name in link[:2])}, key=lambda n: (len(n), n))
    names += [f"coordinator{index}" for index in range(coordinator_count)]
    names += [f"outsider{index}" for index in range(outsider_count)]
    return {
        "format": 1,
        "seed": seed,
        "warmup_s": 0,
        "duration_s": 86400,
        "drain_s": 0,
        **DEFAULT_SETTINGS,
        "nodes": [{"name": name, "role": name.rstrip("0123456789")} for name in names],
        "links": links,
        "events": [],
        **settings,
        "radio": DEFAULT_SETTINGS["radio"] | settings.get("radio", {}),
        "backbone": {"destinations": 100, "announces_per_s": 5, "latency_s": 0.08}
        | settings.get("backbone", {}),
    }


def create_simulation(
    seed=1, *, startup_s=120, is_plain_tnc=False, node_factory=create_node, certified_names=(), **options
):
    """Return a district, described as for `create_scenario_document`, that has run for `startup_s`."""
    scenario = parse_scenario(create_scenario_document(seed, **options))
    simulation = Simulation(scenario, is_plain_tnc, node_factory, certified_names)
    simulation.advance_time(startup_s)
    return simulation


class NodeHandle:
    """A node as its user sees it. It stays valid across restarts."""

    def __init__(self, simulation, host):
        self.name, self.address, self.host = host.name, host.address, host
        self._simulation = simulation

    @property
    def node(self):
        return self.host.node

    @property
    def store(self):
        return MessageStore(self.host.database)

    def send_text(self, recipient_address, text, **fields):
        """Return the message id, or None if the send was skipped. `fields`: `expiry_s`, `priority`."""
        return self._send_message(recipient_address, text=text, **fields)

    def get_status(self, message_id):
        return self.store.get_outbox_message(message_id).status

    def get_node_status(self):
        return self.node.get_status(self.host.now_s)

    def list_inbox_contents(self):
        return [message.content for message in self.store.list_inbox(after_row_id=0)]

    def _send_message(self, recipient_address, **fields):
        (recipient,) = (node for node in self._simulation.nodes.values() if node.address == recipient_address)
        event = self._simulation.apply_event("send", to=recipient, **{"from": self}, **fields)
        records = self._simulation.runner.recorder.messages.records.values()
        return next((record.message_id for record in reversed(records) if record.event is event), None)


class Simulation(Simulator):
    def __init__(self, scenario, is_plain_tnc=False, node_factory=create_node, certified_names=()):
        self._trace_file = io.StringIO()
        self._event_indices = count(len(scenario.events))
        super().__init__(scenario, self._trace_file, is_plain_tnc, node_factory, certified_names)
        self.nodes = {name: NodeHandle(self, host) for name, host in self.hosts.items()}
        self.handhelds, self.relays, self.gateways, self.coordinators, self.outsiders = (
            [self.nodes[name] for name in scenario.get_names(role)] for role in Role
        )

    def advance_time(self, duration_s):
        self.scheduler.run_until(self.scheduler.now_s + duration_s)

    def wait_until(self, predicate, timeout_s=120):
        deadline_s = self.scheduler.now_s + timeout_s
        while not predicate():
            assert self.scheduler.now_s < deadline_s, f"predicate is still false after {timeout_s=}"
            self.advance_time(0.05)

    def apply_event(self, event_type, **fields):
        """Apply a scenario event now. A node may be given by its name or its handle."""
        fields = {
            key: value.name if isinstance(value, NodeHandle) else value for key, value in fields.items()
        }
        document = {"at_s": self.scheduler.now_s, "type": event_type, **fields}
        event = parse_event(document, next(self._event_indices), self.scenario.roles, self.scenario.expiry_s)
        self.runner.apply_event(event)
        return event

    def crash_node(self, node, disk="keep"):
        """Cut the power until `restart_node`. A `stale` disk is the one from `snapshot_disk`."""
        self.runner.start_fault("crash", node.name, disk, snapshot_id=-1)

    def restart_node(self, node):
        self.runner.end_fault("crash", node.name)

    def snapshot_disk(self, node):
        self.save_disk(node.name, snapshot_id=-1)

    def add_hub(self):
        """Append an independent hub to every node's list, and return its `BackboneNetwork`."""
        random = create_random(self.scenario.seed, "added hub")
        create_hub = partial(Hub, random.randbytes(16), random)
        backbone = BackboneNetwork(self.scenario, self.scheduler, create_hub, self.runner.recorder.boundary)
        for host in self.hosts.values():
            host.backbones.append(backbone)
        return backbone

    def read_trace(self, event=None):
        lines = map(json.loads, self._trace_file.getvalue().splitlines())
        return [line for line in lines if event in (None, line["event"])]

    def assert_promises_kept(self):
        violations = self.create_report()["violations"]
        assert not violations, violations


def call_node(node, method, *arguments, **options):
    result = method(*arguments, node.host.now_s, **options)
    node.host.schedule_timer()
    return result
