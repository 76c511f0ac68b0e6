"""Three federated hubs in a simulated district, and their faults."""

from functools import partial
from itertools import count, cycle, permutations

from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.daemon.reconnect import RECONNECT_DELAY_MAX_S
from ridgemesh.node.config import UPLINK_ROLES
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.sim.backbone_network import BackboneNetwork
from ridgemesh.testbed.sim.load import generate_announces

HUB_COUNT = 3
FAULTS = ("kill", "partition", "cut_peer_links")


class FederatedBackbone:
    """Replaces the hub of a `simulator` that is at time 0. A peer link that is cut loses its bytes."""

    def __init__(self, simulator):
        scenario, self._scheduler = simulator.scenario, simulator.scheduler
        self._latency_s = scenario.backbone.latency_s
        self._client_names = scenario.get_names(*UPLINK_ROLES)
        self._cut_links = set()
        self._far_ends = {}  # The hub index and connection id at the other end, by connection id.
        self._connection_ids = count(-1, -1)  # Those of clients are positive.
        self._dialed_ids = {}  # By pair of hub indexes.
        self.backbones = []
        for index in range(HUB_COUNT):
            create_hub = partial(self._create_hub, index, create_random(scenario.seed, f"hub/{index}"))
            backbone = BackboneNetwork(
                scenario, self._scheduler, create_hub, simulator.runner.recorder.boundary
            )
            announces = cycle(generate_announces(0, scenario.backbone.destinations))
            backbone.add_load(announces, scenario.backbone.announces_per_s)
            self.backbones.append(backbone)
        simulator.runner.backbone.restart_hub()
        simulator.runner.backbones = self.backbones
        for host in simulator.hosts.values():
            host.backbones = self.backbones
            if host.role in UPLINK_ROLES:
                host.close_connection()
                host.handle_closed()
        self._connect_peers()

    def block_client(self, name, *hub_indexes):
        for index in hub_indexes:
            self.backbones[index].start_outage(name)

    def cut_link(self, index_a, index_b):
        self._cut_links.add(frozenset((index_a, index_b)))

    def start_fault(self, fault, index):
        """`kill` resets connections, `partition` silences them, and `cut_peer_links` spares the clients."""
        for other_index in range(HUB_COUNT):
            self.cut_link(index, other_index)
        if fault == "kill":
            self.backbones[index].restart_hub()
            for far_index, far_id in self._far_ends.values():
                if self._far_ends[far_id][0] == index:
                    self._call_hub(far_index, "remove_connection", far_id)
        if fault != "cut_peer_links":
            for name in self._client_names:  # The delay lets the resets arrive.
                self._scheduler.call_at(
                    self._scheduler.now_s + 2 * self._latency_s, self.block_client, name, index
                )

    def end_fault(self, index):
        self._cut_links = {link for link in self._cut_links if index not in link}
        for name in self._client_names:
            self.backbones[index].end_outage(name)

    def _create_hub(self, index, random, send_to_client, close_client):
        def send_bytes(connection_id, data):
            if connection_id > 0:
                send_to_client(connection_id, data)
            else:
                self._send_to_peer(index, connection_id, "receive_bytes", data)

        def close_connection(connection_id):
            if connection_id > 0:
                close_client(connection_id)
            else:
                self._send_to_peer(index, connection_id, "remove_connection")

        return Hub(random.randbytes(16), random, send_bytes, close_connection, HUB_COUNT - 1)

    def _send_to_peer(self, index, connection_id, method_name, *arguments):
        far_index, far_id = self._far_ends[connection_id]
        if {index, far_index} not in self._cut_links:
            due_s = self._scheduler.now_s + self._latency_s
            self._scheduler.call_at(due_s, self._call_hub, far_index, method_name, far_id, *arguments)

    def _call_hub(self, index, method_name, *arguments):
        self.backbones[index].call_hub(getattr(self.backbones[index].hub, method_name), *arguments)

    def _connect_peers(self):
        for a, b in permutations(range(HUB_COUNT), 2):
            is_open = self.backbones[a].hub.federation.has_connection(self._dialed_ids.get((a, b)))
            if not is_open and {a, b} not in self._cut_links:
                id_a, id_b = next(self._connection_ids), next(self._connection_ids)
                self._far_ends |= {id_a: (b, id_b), id_b: (a, id_a)}
                self._dialed_ids[a, b] = id_a
                self._call_hub(b, "add_connection", id_b)
                self._call_hub(a, "add_peer_connection", id_a)
        self._scheduler.call_at(self._scheduler.now_s + RECONNECT_DELAY_MAX_S, self._connect_peers)
