"""Radio networks on the modelled medium, with no gateway or messaging layer above them."""

import math
from random import Random

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.radio.gateway_network import GatewayNetwork
from ridgemesh.radio.handheld_network import HandheldNetwork
from ridgemesh.radio.relay_network import RelayNetwork
from ridgemesh.testbed.sim.medium import Medium, RadioLink
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

ROLES = {"g": Role.GATEWAY, "r": Role.RELAY, "h": Role.HANDHELD}
NETWORK_TYPES = {"g": GatewayNetwork, "r": RelayNetwork, "h": HandheldNetwork}


class RadioHost:
    def __init__(self, mesh, name, short_address):
        self.mesh, self.name, self.short_address = mesh, name, short_address
        self.modem = mesh.medium.modems[name]
        self.packets = []
        self.accepts_packets = True
        self.boot()

    def get_time_s(self):
        return self.mesh.scheduler.now_s + self.clock_offset_s

    def boot(self):
        self.clock_offset_s = self.mesh.random.randrange(10**6)
        self.timer_s = math.inf
        self.modem.power_on(self)
        self.radio = NETWORK_TYPES[self.name[0]](
            short_address=self.short_address,
            roster=self.mesh.roster,
            district_key=bytes(32),
            parameters=self.mesh.medium.parameters,
            modem=self.modem,
            arena=Arena(65536),
            random=self.mesh.random,
            deliver_packet=self.deliver_packet,
            now_s=self.get_time_s(),
        )
        if self.name[0] == "g":
            self.set_uplink_available(True)
        self.schedule_timer()

    def power_off(self):
        self.modem.power_off()
        self.timer_s = None

    def set_uplink_available(self, is_available):
        self.radio.set_uplink_available(is_available, self.get_time_s())
        self.schedule_timer()

    def deliver_packet(self, packet, now_s):
        if self.accepts_packets:
            self.packets.append(packet)
        return self.accepts_packets

    def list_payloads(self):
        return [packet.payload for packet in self.packets if packet.kind is PacketKind.MESSAGE]

    def send_payload(self, destination, payload, is_emergency=False):
        return self.send_packet(
            Packet(PacketKind.MESSAGE, self.short_address, destination, payload, is_emergency)
        )

    def send_packet(self, packet):
        is_accepted = self.radio.send_packet(packet, self.get_time_s())
        self.schedule_timer()
        return is_accepted

    def receive_frame(self, frame, margin_db):
        self.radio.receive_frame(frame, margin_db, self.get_time_s())
        self.schedule_timer()

    def handle_ready(self):
        self.radio.handle_modem_ready(self.get_time_s())
        self.schedule_timer()

    def schedule_timer(self):
        if self.radio.get_timer() < self.timer_s:
            self.timer_s = self.radio.get_timer()
            self.mesh.scheduler.call_at(
                self.timer_s - self.clock_offset_s + 1e-6, self.run_timer, self.timer_s
            )

    def run_timer(self, timer_s):
        if timer_s == self.timer_s:
            self.timer_s = math.inf
            self.radio.handle_timer(self.get_time_s())
            self.schedule_timer()


class RadioMesh:
    """`chains` such as "g0-r1-h2 r1-h3" give the links; a name's first letter gives its role."""

    def __init__(self, chains, seed=1, parameters=None, is_plain_tnc=False, loss=0.05):
        self.random = Random(seed)
        self.scheduler = VirtualScheduler()
        self.frames = []
        paths = [chain.split("-") for chain in chains.split()]
        names = sorted({name for path in paths for name in path})
        links = [
            RadioLink(path[index], path[index + 1], 15, loss)
            for path in paths
            for index in range(len(path) - 1)
        ]
        self.medium = Medium(
            parameters or RadioParameters(),
            names,
            links,
            self.scheduler,
            self.random,
            is_plain_tnc=is_plain_tnc,
            record_transmission=lambda name, frame: self.frames.append((name, frame)),
        )
        authority = generate_identity(self.random)
        members = [
            create_member(index, self.random.randbytes(64), ROLES[name[0]], name)
            for index, name in enumerate(names, 1)
        ]
        self.roster = Roster(sign_roster(authority, 1, members), authority.public_key)
        self.hosts = {name: RadioHost(self, name, index) for index, name in enumerate(names, 1)}

    def __getitem__(self, name):
        return self.hosts[name]

    def advance_time(self, duration_s):
        self.scheduler.run_until(self.scheduler.now_s + duration_s)

    def transfer_payload(self, sender, recipient, size_bytes=30, timeout_s=90):
        """Send a fresh payload once, and return whether it arrived."""
        payload = self.random.randbytes(size_bytes)
        self[sender].send_payload(0 if recipient[0] == "g" else self[recipient].short_address, payload)
        self.advance_time(timeout_s)
        return payload in self[recipient].list_payloads()


def create_settled_mesh(chains, duration_s=300, **options):
    mesh = RadioMesh(chains, **options)
    mesh.advance_time(duration_s)
    return mesh
