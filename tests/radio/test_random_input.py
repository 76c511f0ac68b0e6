"""A member's radio sends authentic frames with arbitrary items, and a gateway arbitrary peer messages.

An exception in a node ends the simulation, and a timer that spins resets the node.
"""

import struct
from contextlib import suppress
from random import Random

import pytest
from support.busy_district import create_district, create_links, run_traffic
from support.traffic import list_transmissions

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.fragments import fragment_packet
from ridgemesh.radio.wire import proofs, routing_items
from ridgemesh.radio.wire.addresses import ADDRESS_MASK, encode_addresses
from ridgemesh.radio.wire.authentication import FrameAuthenticator
from ridgemesh.radio.wire.frame import Frame, Hop, encode_frame, get_frame_id, parse_frame
from ridgemesh.radio.wire.routing_items import Advertisement, Beacon


class InputGenerator:
    """Follows the district's mesh time, and draws mostly addresses that exist."""

    def __init__(self, simulation, seed):
        self.random = Random(seed)
        self.simulation = simulation
        self.radios = simulation.gateways + simulation.relays + simulation.handhelds[::3]
        self.addresses = [
            node.host.membership.short_address for node in self.radios + simulation.coordinators
        ]
        self.membership = simulation.gateways[1].host.membership
        self.clock = MeshClock(self.random, Role.RELAY, 0)
        self.authenticator = FrameAuthenticator(self.membership.district_key, self.clock, Arena(1000), 1)
        self.frames = [item.frame for item in list_transmissions(simulation)]
        simulation.runner.medium.record_transmission = self.record_transmission

    @property
    def now_s(self):
        return self.simulation.scheduler.now_s

    def record_transmission(self, name, data):
        self.frames.append(data)
        if name == "gateway0" and (beacon := parse_frame(data).beacon):
            self.clock.adopt_timebase(beacon.timebase_id, beacon.mesh_time_s, self.now_s)

    def draw_list(self, draw_value, count_max):
        return [draw_value() for _ in range(self.random.randint(0, self.random.choice([2, count_max])))]

    def draw_flag(self):
        return self.random.random() < 0.5

    def draw_bytes(self, size_max):
        return self.random.randbytes(self.random.randint(0, size_max))

    def draw_address(self):
        special_addresses = UPLINK_ADDRESS, UPLINK_ADDRESS, NEARBY_ADDRESS, ADDRESS_MASK
        return self.random.choice([*self.addresses, *special_addresses, self.random.randint(1, ADDRESS_MASK)])

    def draw_payload(self, kind):
        random = self.random
        if random.random() < 0.8:
            if kind is PacketKind.ROUTING:
                lists = (tuple(self.draw_list(self.draw_address, 8)) for _ in range(2))
                return routing_items.encode_relay_report(
                    routing_items.RelayReport(self.draw_address(), *lists)
                )
            if kind is PacketKind.ATTACH:
                return encode_addresses(self.draw_list(self.draw_address, 20))
            if kind is PacketKind.PROOF:
                shares = [
                    proofs.ProofShare(self.draw_address(), random.randrange(3), random.randbytes(16))
                    for _ in range(random.randint(1, proofs.SHARE_COUNT_MAX))
                ]
                return proofs.encode_aggregate_proof(proofs.AggregateProof(random.randbytes(48), shares))
        return self.draw_bytes(random.choice([4, 127]))

    def draw_hops(self, sender, next_hop, is_upward, is_from_handheld):
        random, kind = self.random, self.random.choice([*PacketKind, PacketKind.MESSAGE, PacketKind.PROOF])
        member = random.choice([sender if is_upward else next_hop, self.draw_address()])
        peer = NEARBY_ADDRESS if is_from_handheld and next_hop == NEARBY_ADDRESS else UPLINK_ADDRESS
        payload, payload_bytes_max = self.draw_payload(kind), random.choice([40, 127, 127])
        # The header of a fragment has a peer address, whatever the kind of the whole packet.
        if (
            kind in (PacketKind.MESSAGE, PacketKind.PROOF, PacketKind.FRAGMENT)
            or len(payload) > payload_bytes_max
        ):
            peer = self.draw_address()
        packet = Packet(
            kind, *((member, peer) if is_upward else (peer, member)), payload, random.random() < 0.2
        )
        route = next_hop, is_upward, self.draw_address(), random.randrange(4)
        return [Hop(part, *route) for part in fragment_packet(packet, payload_bytes_max)]

    def draw_beacon(self):
        random = self.random
        return Beacon(
            self.clock.timebase_id,
            self.clock.get_mesh_time_s(self.now_s) - 5,
            random.uniform(0, routing_items.UPTIME_MAX_S),
            random.choice([0, 32, routing_items.INTERVAL_MAX_S]),
            random.randrange(256),
            self.draw_address(),
            bytes(self.draw_list(lambda: random.randrange(6), routing_items.DEPTH_MAX - 1)),
            self.draw_list(self.draw_address, 15),
            self.draw_list(lambda: random.randbytes(4), 6),
        )

    def draw_frame(self, receiver):
        random, sender = self.random, self.random.choice(self.addresses)
        is_from_handheld = self.membership.roster.get_role(sender) is Role.HANDHELD
        route = random.choice([receiver, receiver, self.draw_address()]), is_from_handheld or self.draw_flag()
        hops = [
            hop
            for _ in range(random.randrange(3))
            for hop in self.draw_hops(sender, *route, is_from_handheld)
        ]
        acks = self.draw_list(lambda: get_frame_id(random.choice(self.frames[-8:])), 30)
        indications = bytes(self.draw_list(lambda: self.draw_address() % 256, 30))
        frame = Frame(sender, hops, acks, indications, self.draw_flag())
        if is_from_handheld:
            return frame
        return frame._replace(
            advertisement=routing_items.parse_advertisement(random.randbytes(2)),
            sequence=random.randrange(8),
            beacon=self.draw_beacon() if random.random() < 0.1 else None,
        )

    def corrupt_bytes(self, data, offset_min):
        data = bytearray(data)
        if self.random.random() < 0.2:
            data[self.random.randrange(offset_min, len(data))] = self.random.randrange(256)
        return bytes(data)

    def draw_sealed_frame(self, receiver):
        frame = self.draw_frame(receiver)
        if frame.beacon:
            return self.authenticator.seal_untimed_frame(encode_frame(frame))
        return self.authenticator.seal_frame(self.corrupt_bytes(encode_frame(frame), 0), self.now_s)

    def inject_frame(self):
        host = self.random.choice(self.radios).host
        data = self.draw_sealed_frame(host.membership.short_address)
        host.receive_frame(data, self.random.choice([0, 5, 20, 31, None]))

    def inject_peer_message(self):
        """Give gateway0 a heartbeat or an overheard frame of gateway1."""
        host, is_frame = self.simulation.gateways[0].host, self.draw_flag()
        header = struct.pack(
            ">B4sd", is_frame, self.clock.timebase_id, self.clock.get_mesh_time_s(self.now_s)
        )
        if is_frame:
            body = self.draw_sealed_frame(self.random.choice(self.addresses))
        else:
            body = bytes([self.draw_flag(), self.random.randrange(20)])
            body += encode_addresses(self.draw_list(self.draw_address, 100))
        content = self.corrupt_bytes(header + body, offset_min=len(header))
        with suppress(MalformedPacketError):
            host.node.radio.receive_peer_message(self.membership.short_address, content, host.now_s)
        host.schedule_timer()


def count_received_frames(node):
    return node.get_node_status()["radio"]["frames_received"]


def create_generator(seed=1):
    simulation = create_district(seed, create_links([3, 3, 3, 0]), startup_s=60)
    generator = InputGenerator(simulation, seed)
    simulation.runner.recorder.record_watchdog_reset = lambda name: pytest.fail(f"the timer of {name} spins")
    run_traffic(simulation, 120)
    return generator


@pytest.mark.parametrize(
    "seed", [pytest.param(seed, marks=[pytest.mark.slow] * (seed != 3)) for seed in range(1, 21)]
)
def test_nodes_survive_random_items(seed):
    generator = create_generator(seed)
    simulation, accepted_count = generator.simulation, 0
    for _ in range(100):
        accepted_count -= sum(map(count_received_frames, generator.radios))
        for _ in range(10):
            generator.inject_frame()
        accepted_count += sum(map(count_received_frames, generator.radios))
        generator.inject_peer_message()
        run_traffic(simulation, 3)
    simulation.advance_time(200)
    assert accepted_count > 500
    assert not any("oversized" in modem.counters for modem in simulation.runner.medium.modems.values())


@pytest.mark.slow
@pytest.mark.parametrize("limit_factor", [1, 2], ids=["valid_maximum", "field_maximum"])
def test_nodes_survive_a_beacon_with_the_highest_mesh_time(limit_factor):
    generator = create_generator()
    simulation, mesh_time_s = generator.simulation, limit_factor * routing_items.MESH_TIME_MAX_S - 1
    sender = simulation.relays[0].host.membership.short_address
    beacon = generator.draw_beacon()._replace(mesh_time_s=mesh_time_s)
    body = encode_frame(Frame(sender, advertisement=Advertisement(), beacon=beacon))
    simulation.gateways[0].host.receive_frame(generator.authenticator.seal_untimed_frame(body), 20)
    frame_count = len(generator.frames)
    run_traffic(simulation, 120)
    assert len(generator.frames) > frame_count
