"""Gateways' backbone sides around a real `Hub`, each with a radio stub that records its packets."""

import math
from functools import cache
from itertools import count
from random import Random

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub import Hub
from ridgemesh.backbone.member_packet import MemberPacket, MemberPacketCodec
from ridgemesh.backbone.packet import BackbonePacket, PacketType, parse_packet
from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES, Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member, sign_roster
from ridgemesh.gateway.boundary import Boundary
from ridgemesh.radio import payloads
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.testbed.flash import SimulatedFlash
from ridgemesh.testbed.scheduler import VirtualScheduler

COORDINATOR = 1
DISTRICT_KEY = bytes(range(32))
HUB_ID = b"\x7e\x7d" * 8  # Every byte needs escaping.
LATENCY_S = 0.08


@cache
def create_members(gateway_count, handheld_count):
    random = Random(1)
    roles = [Role.COORDINATOR] + [Role.GATEWAY] * gateway_count + [Role.HANDHELD] * handheld_count
    identities = [generate_identity(random) for _ in range(len(roles) + 1)]  # Index 0 is the authority.
    members = [create_member(i, identities[i].public_key, role, f"m{i}") for i, role in enumerate(roles, 1)]
    return identities, Roster(sign_roster(identities[0], 1, members), identities[0].public_key)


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
    def __init__(self, rig):
        super().__init__(rig)
        self.identity = rig.identities[COORDINATOR]
        self.codec = MemberPacketCodec(DISTRICT_KEY, COORDINATOR, rig.random)
        self.open_connection()

    def handle_connected(self):
        self.send_bytes(encode_frame(create_announce(self.identity, 1).to_packet().encode()))

    def receive_bytes(self, data):
        super().receive_bytes(data)
        answer = self.codec.answer_challenge(
            self.identity.address, self.received_packets[-1].body, self.rig.now_s
        )
        if answer:
            self.send_packet(*answer)

    def send_packet(self, address, body, packet_type=PacketType.DATA):
        packet = BackbonePacket(packet_type, address, body, transport_id=HUB_ID)
        self.send_bytes(encode_frame(packet.encode()))
        return packet

    def create_message(self, handheld, payload):
        address = self.rig.identities[handheld].address
        body = self.codec.encode_packet(address, MemberPacket(False, COORDINATOR, payload), self.rig.now_s)
        return BackbonePacket(PacketType.DATA, address, body)

    def send_message(self, handheld, payload):
        packet = self.create_message(handheld, payload)
        return self.send_packet(packet.destination, packet.body)


class Gateway(HubClient):
    """Also implements `RadioPort`. Handhelds whose entry in `rig.locations` is this gateway are in range."""

    queued_bytes = 0
    queue_capacity_bytes = 4000
    retry_timeout_min_s = 0
    is_scheduled = False

    def __init__(self, rig, short_address):
        super().__init__(rig)
        self.short_address = short_address
        self.address = rig.identities[short_address].address
        self.random = rig.random
        self.flash = SimulatedFlash()
        self.radio_packets = []
        self.start_node()

    @property
    def now_s(self):
        return self.rig.now_s + self._clock_offset_s

    def start_node(self):
        self._clock_offset_s = self.rig.random.randrange(-(10**6), 10**6)
        self.arena = Arena(self.rig.budget_bytes)
        self.boundary = Boundary(
            identity=self.rig.identities[self.short_address],
            short_address=self.short_address,
            roster=self.rig.roster,
            district_key=DISTRICT_KEY,
            radio_parameters=RadioParameters(),
            uplink=self,
            flash=self.flash,
            arena=self.arena,
            random=self.rig.random,
            now_s=self.now_s,
        )
        self.boundary.attach_radio(self, self.now_s)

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

    def attach_handheld(self, handheld):
        self.rig.locations[handheld] = self
        self.rig.late_announce_sources.discard(handheld)
        self.deliver_packet(
            Packet(PacketKind.ATTACH, self.short_address, UPLINK_ADDRESS, handheld.to_bytes(2))
        )

    def deliver_packet(self, packet):
        return self.boundary is not None and self.boundary.receive_radio_packet(packet, self.now_s)

    def deliver_payload(self, handheld, payload, is_emergency=False):
        return self.deliver_packet(payloads.create_outbound_packet(handheld, payload, is_emergency))

    def list_payloads(self, payload_type):
        packets = (packet for packet in self.radio_packets if packet.kind >= PacketKind.GATEWAY_CONTROL)
        return [payload for payload in map(payloads.parse_payload, packets) if type(payload) is payload_type]

    def list_messages(self):
        return [packet.payload for packet in self.radio_packets if packet.kind is PacketKind.MESSAGE]

    def get_entry_counts(self):
        """Return the counts of local addresses, remote addresses, awaited proofs and links."""
        return [table["count"] for table in self.boundary.get_status()["whitelist"].values()]

    def send_packet(self, packet, now_s):
        self.radio_packets.append(packet)
        if (
            packet.kind is PacketKind.GATEWAY_CONTROL
            and isinstance(payloads.parse_payload(packet), payloads.AnnounceRequest)
            and self.rig.locations.get(packet.destination) is self
        ):
            reply = self.rig.sign_announce(packet.destination)
            self.rig.schedule_call(self._deliver_announce, packet.destination, reply)
        return True

    def _deliver_announce(self, handheld, reply):
        if self.rig.locations.get(handheld) is not self:
            self.rig.late_announce_sources.add(handheld)
        self.deliver_payload(handheld, reply)

    def has_departed(self, short_address):
        return False

    def remove_route(self, short_address, now_s):
        """Only a late announce may detach a handheld in range. As on the radio, it then attaches again."""
        if self.rig.locations.get(short_address) is self:
            assert short_address in self.rig.late_announce_sources, "removed the route of a handheld in range"
            self.rig.schedule_call(self.attach_handheld, short_address)

    def set_uplink_available(self, is_available, now_s):
        self.is_uplink_available = is_available


class Rig:
    def __init__(self, gateway_count=3, handheld_count=8, budget_bytes=DEFAULT_STATE_BUDGET_BYTES, seed=1):
        self.random = Random(seed)
        self.scheduler = VirtualScheduler()
        self.budget_bytes = budget_bytes
        self.identities, self.roster = create_members(gateway_count, handheld_count)
        self.handhelds = range(2 + gateway_count, len(self.identities))
        self.locations = {}
        self.late_announce_sources = set()  # Handhelds that moved while their announce was in transit.
        self.clients = {}
        self.connection_ids = count(1)
        self.restart_hub()
        self.coordinator = Coordinator(self)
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
        return payloads.sign_announce(self.identities[handheld], display_name, int(self.now_s))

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
            for gateway in self.gateways:
                if gateway.boundary:
                    gateway.boundary.handle_timer(gateway.now_s)

    def assert_reachable(self, handheld):
        """Check that a coordinator's message reaches the radio of the handheld's gateway, and no other."""
        payload = self.random.randbytes(20)
        self.coordinator.send_message(handheld, payload)
        self.advance_time(1.5)
        receivers = [
            g.short_address for g in self.gateways for message in g.list_messages() if message == payload
        ]
        assert receivers == [self.locations[handheld].short_address]

    def _deliver_to_client(self, connection_id, data):
        if connection_id in self.clients:
            self.clients[connection_id].receive_bytes(data)


def create_attached_rig(**options):
    """Return a rig, its first gateway, and a handheld that is attached there and has a hub path."""
    rig = Rig(**options)
    rig.gateways[0].attach_handheld(rig.handhelds[0])
    rig.advance_time(12)
    return rig, rig.gateways[0], rig.handhelds[0]
