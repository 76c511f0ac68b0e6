"""Gateways' backbone sides around a real `Hub`, each with a radio stub that records its packets."""

import math
from functools import cache
from itertools import count
from random import Random

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.backbone.member_channel import MemberChannel, Message
from ridgemesh.backbone.packet import BackbonePacket, PacketType, parse_packet
from ridgemesh.core import payloads
from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES, Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.gateway.boundary import Boundary
from ridgemesh.gateway.paths.announce_store import presign_announces
from ridgemesh.node.member_transport import MemberTransport
from ridgemesh.radio.translation import sign_announce
from ridgemesh.testbed.sim.flash import SimulatedFlash
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

COORDINATOR = 1
DISTRICT_KEY = bytes(range(32))
HUB_ID = b"\x7e\x7d" * 8  # Every byte needs escaping.
LATENCY_S = 0.08


@cache
def create_members(gateway_count, handheld_count, coordinator_count=1):
    random = Random(1)
    roles = [Role.COORDINATOR] + [Role.GATEWAY] * gateway_count + [Role.HANDHELD] * handheld_count
    roles += [Role.COORDINATOR] * (coordinator_count - 1)
    identities = [generate_identity(random) for _ in range(len(roles) + 1)]  # Index 0 is the authority.
    members = [create_member(i, identities[i].public_key, role, f"m{i}") for i, role in enumerate(roles, 1)]
    coordinators = [member.short_address for member in members if member.role is Role.COORDINATOR]
    proof_keys = [ProofKey(address, BlsKey(identities[address]).public_key) for address in coordinators]
    return identities, Roster(sign_roster(identities[0], 1, members, proof_keys), identities[0].public_key)


class HubClient:
    """Implements `UplinkPort`, and records the packets in both directions."""

    hub_count = 1

    def __init__(self, rig):
        self.rig = rig
        self.connection_id = None
        self.sent_packets = []
        self.received_packets = []

    def open_connection(self, hub_index=0):
        self.close_connection()
        self.connection_id = next(self.rig.connection_ids)
        self.rig.clients[self.connection_id] = self
        self.rig.hub.add_connection(self.connection_id, self.rig.now_s)
        self.rig.schedule_call(self.handle_connected)

    def close_connection(self):
        if self.rig.clients.pop(self.connection_id, None):
            self.rig.hub.remove_connection(self.connection_id, self.rig.now_s)

    def send_bytes(self, data):
        self.sent_packets += map(parse_packet, FrameSplitter().split_packets(data))
        self.rig.schedule_call(self.rig.deliver_to_hub, self.connection_id, data)

    def receive_bytes(self, data):
        self.received_packets += map(parse_packet, FrameSplitter().split_packets(data))


class Coordinator(HubClient):
    """A coordinator's transport without a messenger. Tests also send outsiders' packets through it."""

    def __init__(self, rig, short_address):
        super().__init__(rig)
        self.short_address = short_address
        self.identity = rig.identities[short_address]
        self.member_packets = []
        self.resend_addresses = []
        self.proves_messages = False
        self.start_node()
        self.open_connection()

    def start_node(self):
        self.channel = MemberChannel(
            identity=self.identity,
            short_address=self.short_address,
            roster=self.rig.roster,
            district_key=DISTRICT_KEY,
            send_packet=lambda packet: self.send_packet(packet.destination, packet.body),
            random=self.rig.random,
            now_s=self.rig.now_s,
        )
        self.transport = MemberTransport(
            self.channel,
            self.rig.random,
            self._receive_member_packet,
            lambda address, now_s, current_packets: self.resend_addresses.append(address),
        )

    def handle_connected(self):
        self.send_bytes(encode_frame(create_announce(self.identity, 1).to_packet().encode()))

    def receive_bytes(self, data):
        packet_count = len(self.received_packets)
        super().receive_bytes(data)
        for packet in self.received_packets[packet_count:]:
            if isinstance(message := self.channel.receive_body(packet.body, self.rig.now_s), Message):
                self.transport.receive_message(message, self.rig.now_s)

    def send_packet(self, address, body, packet_type=PacketType.DATA):
        packet = BackbonePacket(packet_type, address, body, transport_id=HUB_ID)
        self.send_bytes(encode_frame(packet.encode()))
        return packet

    def send_message(self, handheld, payload, kind=PacketKind.MESSAGE):
        self.transport.send_packet(Packet(kind, self.short_address, handheld, payload), self.rig.now_s)

    def _receive_member_packet(self, packet, now_s):
        self.member_packets.append(packet)
        if self.proves_messages:
            self.send_message(packet.source, b"proof of " + packet.payload, PacketKind.PROOF)


class Gateway(HubClient):
    """A `NodePort` and a `RadioPort`. `rig.serving_gateways` says which handhelds are in range."""

    updates = None
    is_in_cell = False
    queued_bytes = queued_outsider_bytes = 0
    queue_capacity_bytes = 15_000
    is_new_root = False
    is_dense = False
    is_starved = False
    busy_share = 0.0
    is_queue_stalled = False  # Otherwise only proofs count as waiting.

    def __init__(self, rig, short_address):
        super().__init__(rig)
        self.short_address = short_address
        self.address = rig.identities[short_address].address
        self.random = rig.random
        self.flash, self.log_flash = SimulatedFlash(), SimulatedFlash()
        self.radio_packets = []
        self.last_relays = {}
        self.start_node()

    @property
    def now_s(self):
        return self.rig.now_s + self._clock_offset_s

    def start_node(self):
        self._clock_offset_s = self.rig.random.randrange(-(10**6), 10**6)
        self.routes = set()
        self.arena = Arena(self.rig.budget_bytes)
        self.boundary = Boundary(
            identity=self.rig.identities[self.short_address],
            short_address=self.short_address,
            roster=self.rig.roster,
            district_key=DISTRICT_KEY,
            radio_parameters=RadioParameters(),
            uplink=self,
            flash=self.flash,
            log_flash=self.log_flash,
            read_presigned_announces=lambda offset, size: self.rig.presigned_announces[offset:][:size],
            arena=self.arena,
            node=self,
            random=self.rig.random,
            now_s=self.now_s,
        )

    def create_radio(self, channel, queue_region, now_s):
        return self

    def handle_uplink_ready(self, now_s):
        pass

    def start_broadcast(self, payload, now_s):
        return False

    def answer_trace_request(self, coordinator, request, now_s):
        pass

    def crash_node(self):
        self.close_connection()
        self.flash.lose_power(self.rig.random)
        self.boundary = None

    def handle_connected(self):
        self.boundary.handle_uplink_connected(self.now_s)

    def receive_bytes(self, data):
        super().receive_bytes(data)
        self.boundary.receive_uplink_bytes(data, self.now_s)

    def inject_packet(self, packet):
        """Write `packet` into the uplink stream, and return the radio packets that it causes at once."""
        packet_count = len(self.radio_packets)
        self.boundary.receive_uplink_bytes(encode_frame(packet.encode()), self.now_s)
        return self.radio_packets[packet_count:]

    def attach_handheld(self, handheld, sends_announce=True):
        """Deliver the handheld's update and, as after its boot, its first announce."""
        self.rig.serving_gateways[handheld] = self
        self.deliver_packet(Packet(PacketKind.ATTACH, handheld, UPLINK_ADDRESS, handheld.to_bytes(2)))
        if sends_announce and handheld not in self.rig.announced_handhelds:
            self.rig.announced_handhelds.add(handheld)
            self.deliver_payload(handheld, self.rig.sign_announce(handheld))

    def deliver_packet(self, packet):
        self.routes.add(packet.source)
        return self.boundary is not None and self.boundary.receive_radio_packet(packet, self.now_s)

    def deliver_payload(self, handheld, payload, is_emergency=False):
        return self.deliver_packet(payloads.create_outbound_packet(handheld, payload, is_emergency))

    def list_payloads(self, payload_type):
        packets = (packet for packet in self.radio_packets if packet.kind >= PacketKind.GATEWAY_CONTROL)
        return [payload for payload in map(payloads.parse_payload, packets) if type(payload) is payload_type]

    def list_messages(self, kind=PacketKind.MESSAGE):
        return [packet.payload for packet in self.radio_packets if packet.kind is kind]

    def get_entry_counts(self):
        """Return the counts of local addresses, remote addresses, awaited proofs and links."""
        return [table["count"] for table in self.boundary.get_status()["whitelist"].values()]

    def send_packet(self, packet, now_s):
        self.radio_packets.append(packet)
        if (
            packet.kind is PacketKind.GATEWAY_CONTROL
            and isinstance(payloads.parse_payload(packet), payloads.AnnounceRequest)
            and self.rig.serving_gateways.get(packet.destination) is self
        ):
            reply = self.rig.sign_announce(packet.destination)
            self.rig.schedule_call(self.deliver_payload, packet.destination, reply)
        return True

    def replace_packet(self, old_packet, new_packet, now_s):
        if is_queued := self.send_packet(new_packet, now_s):
            self.cancel_packet(old_packet)
        return is_queued

    def cancel_packet(self, packet):
        self.radio_packets.remove(packet)

    def list_waiting_packets(self, destination=0, includes_bulk=False):
        return list(self.radio_packets) if self.is_queue_stalled else self.list_proofs()

    def list_proofs(self):
        return [packet for packet in self.radio_packets if packet.kind is PacketKind.PROOF]

    def list_mergeable_packets(self):
        return self.list_proofs()

    def find_last_relay(self, handheld):
        return self.last_relays.get(handheld, self.short_address)

    def list_route(self, destination):
        return []

    def has_route(self, short_address):
        return short_address in self.routes

    def get_working_relay(self, short_address):
        return 0

    def remove_route(self, short_address, now_s):
        self.routes.discard(short_address)
        return []

    def set_uplink_available(self, is_available, now_s):
        self.is_uplink_available = is_available


class Rig:
    def __init__(
        self,
        gateway_count=3,
        handheld_count=8,
        budget_bytes=DEFAULT_STATE_BUDGET_BYTES,
        seed=1,
        coordinator_count=1,
        has_presigned_announces=False,
    ):
        self.random = Random(seed)
        self.scheduler = VirtualScheduler()
        self.budget_bytes = budget_bytes
        self.identities, self.roster = create_members(gateway_count, handheld_count, coordinator_count)
        self.handhelds = range(2 + gateway_count, 2 + gateway_count + handheld_count)
        identities = {handheld: self.identities[handheld] for handheld in self.handhelds}
        self.presigned_announces = presign_announces(identities) if has_presigned_announces else b""
        self.serving_gateways = {}
        self.announced_handhelds = set()
        self.clients = {}
        self.connection_ids = count(1)
        self.restart_hub()
        self.coordinators = [
            Coordinator(self, address) for address in self.roster.list_short_addresses(Role.COORDINATOR)
        ]
        self.coordinator = self.coordinators[0]
        self.gateways = [Gateway(self, 2 + index) for index in range(gateway_count)]
        self.advance_time(12)

    @property
    def now_s(self):
        return self.scheduler.now_s

    def restart_hub(self):
        """Replace the hub with one that has no paths or tunnels."""
        clients, self.clients = self.clients, {}
        self.hub = Hub(
            HUB_ID,
            self.random,
            lambda *args: self.schedule_call(self._deliver_to_client, *args),
            self.clients.pop,
        )
        for client in clients.values():
            if isinstance(client, Gateway):
                client.boundary.handle_uplink_closed(client.now_s)
            else:
                client.open_connection()

    def sign_announce(self, handheld, display_name=None):
        return sign_announce(self.identities[handheld], display_name, int(self.now_s))

    def schedule_call(self, callback, *args):
        self.scheduler.call_at(self.now_s + LATENCY_S, callback, *args)

    def deliver_to_hub(self, connection_id, data):
        if connection_id in self.clients:
            self.hub.receive_bytes(connection_id, data, self.now_s)

    def advance_time(self, duration_s):
        """Run in steps of `LATENCY_S`, and fire the timers that are due after each."""
        for _ in range(math.ceil(duration_s / LATENCY_S)):
            self.scheduler.run_until(self.now_s + LATENCY_S)
            if self.hub.get_timer() <= self.now_s:
                self.hub.handle_timer(self.now_s)
            for coordinator in self.coordinators:
                coordinator.transport.dispatcher.handle_timer(self.now_s)
            for gateway in self.gateways:
                if gateway.boundary:
                    gateway.boundary.handle_timer(gateway.now_s)

    def assert_reachable(self, handheld, timeout_s=1.5):
        """Check that a coordinator's message reaches the radio of the handheld's gateway, and no other."""
        payload = self.random.randbytes(20)
        self.coordinator.send_message(handheld, payload)
        self.advance_time(timeout_s)
        receivers = [
            g.short_address for g in self.gateways for message in g.list_messages() if message == payload
        ]
        assert receivers == [self.serving_gateways[handheld].short_address]

    def assert_reachable_by_outsider(self, handheld):
        """Check the same for a packet that follows the hub's path to the handheld's address."""
        body = self.random.randbytes(96)
        self.coordinator.send_packet(self.identities[handheld].address, body)
        self.advance_time(1.5)
        receivers = [g for g in self.gateways for packet in g.radio_packets if body[:32] in packet.payload]
        assert receivers == [self.serving_gateways[handheld]]
        receivers[0].deliver_payload(handheld, payloads.OutboundProof(bytes(16), bytes(64)))
        self.advance_time(1.5)

    def _deliver_to_client(self, connection_id, data):
        if connection_id in self.clients:
            self.clients[connection_id].receive_bytes(data)


def create_attached_rig(**options):
    """Return a rig, its first gateway, and a handheld that is attached there and has a hub path."""
    rig = Rig(**options)
    rig.gateways[0].attach_handheld(rig.handhelds[0])
    rig.advance_time(12)
    return rig, rig.gateways[0], rig.handhelds[0]
