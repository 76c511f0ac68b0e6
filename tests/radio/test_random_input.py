"""A member's radio sends authentic frames with arbitrary items, and a gateway arbitrary schedule messages.

An exception in a node ends the simulation, and a timer that spins resets the node.
"""

from contextlib import suppress
from random import Random
from unittest.mock import Mock

import pytest
from support.busy_district import (
    create_district,
    create_links,
    force_access_method,
    is_scheduled,
    run_traffic,
)
from support.traffic import list_transmissions

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access.calendar import Booking
from ridgemesh.radio.access.exchange import ScheduleExchange
from ridgemesh.radio.access.load import LoadReport
from ridgemesh.radio.authentication import FrameAuthenticator
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.fragments import fragment_packet
from ridgemesh.radio.frame import (
    TAG_BYTES,
    ControlType,
    Hop,
    encode_acks,
    encode_control,
    encode_header,
    encode_hop,
    parse_frame,
)
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.wire import access_items, proofs, routing_items
from ridgemesh.radio.wire.location import ADDRESS_MASK, Location, encode_addresses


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
        self.clock = MeshClock(self.random, False, 0)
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
        return self.random.choice([*self.addresses, 0, 0, ADDRESS_MASK, self.random.randint(1, ADDRESS_MASK)])

    def draw_location(self):
        return Location(self.draw_address(), self.draw_bytes(3))

    def draw_size(self):
        return self.random.choice([0, 2, 40, 510, self.random.randrange(510)])

    def draw_tick(self):
        delay = self.random.randrange(self.random.choice([300, access_items.START_MODULUS]))
        tick = int(self.clock.get_mesh_time_s(self.now_s) * access_items.TICKS_PER_S)
        return (tick + delay) % access_items.START_MODULUS

    def draw_payload(self, kind):
        random = self.random
        if random.random() < 0.8:
            if kind is PacketKind.ROUTING:
                lists = (tuple(self.draw_list(self.draw_address, 8)) for _ in range(3))
                report = self.draw_address(), random.randrange(256), *lists, self.draw_bytes(20)
                return routing_items.encode_relay_report(routing_items.RelayReport(*report))
            if kind is PacketKind.ATTACH:
                return encode_addresses(self.draw_list(self.draw_address, 20))
            if kind is PacketKind.PROOF:
                shares = [
                    proofs.ProofShare(self.draw_address(), random.randrange(3), random.randbytes(16))
                    for _ in range(random.randint(1, proofs.SHARE_COUNT_MAX))
                ]
                return proofs.encode_aggregate_proof(proofs.AggregateProof(random.randbytes(48), shares))
        return self.draw_bytes(random.choice([4, 127]))

    def draw_hops(self, sender, receiver):
        random, kind = self.random, self.random.choice([*PacketKind, PacketKind.MESSAGE, PacketKind.PROOF])
        source = random.choice([sender, self.draw_address()])
        packet = Packet(kind, source, self.draw_address(), self.draw_payload(kind), random.random() < 0.2)
        route = (
            random.choice([receiver, receiver, self.draw_address()]),
            self.draw_flag(),
            self.draw_location(),
        )
        parts = fragment_packet(packet, random.choice([40, 127, 127]))
        return b"".join(encode_hop(Hop(part, *route), sender, None) for part in parts)

    def draw_controls(self, sender, receiver):
        random, draw_address, draw_flag = self.random, self.draw_address, self.draw_flag

        def draw_grant():
            address = random.choice([receiver, draw_address()])
            return access_items.Grant(address, random.randrange(8), self.draw_tick(), self.draw_size())

        def draw_demand():
            demand = access_items.Demand(draw_address(), self.draw_location(), draw_flag(), self.draw_size())
            return access_items.encode_demand(demand, sender)

        time = self.clock.timebase_id, self.clock.get_mesh_time_s(self.now_s) - 5
        lists = self.draw_list(draw_address, 10), self.draw_list(lambda: random.randbytes(4), 6)
        return {
            ControlType.GRANTS: access_items.encode_grants(self.draw_list(draw_grant, 50)),
            ControlType.DEMANDS: random.randbytes(1) + b"".join(self.draw_list(draw_demand, 30)),
            ControlType.PROOF_NOTICES: self.draw_bytes(255),
            ControlType.BEACON: routing_items.encode_beacon(
                routing_items.Beacon(*time, *random.randbytes(2), *lists)
            ),
            random.randrange(16): self.draw_bytes(8),
        }

    def draw_sender_item(self, sender):
        if sender in {node.host.membership.short_address for node in self.simulation.handhelds}:
            request = self.draw_location(), self.draw_size(), self.draw_flag(), self.draw_flag()
            return encode_control(
                ControlType.REQUEST, access_items.encode_request(access_items.Request(*request))
            )
        path = bytes(self.draw_list(lambda: self.random.randrange(6), routing_items.DEPTH_MAX - 1))
        route = routing_items.Route(self.draw_address(), self.draw_flag(), self.random.uniform(0, 32), path)
        advertisement = routing_items.Advertisement(route, self.draw_flag(), self.draw_flag(), 255)
        # The sender's real advertisement keeps it in its tree, where its grants and demands count.
        if self.random.random() < 0.9:
            frames = (frame for frame in map(parse_frame, self.frames[:-40:-1]) if frame.sender == sender)
            advertisement = next((f.advertisement for f in frames if f.advertisement), advertisement)
        advertisement = advertisement._replace(timestamp=routing_items.NO_TIMESTAMP)
        return encode_control(ControlType.ADVERTISEMENT, routing_items.encode_advertisement(advertisement))

    def corrupt_bytes(self, data, offset_min):
        data = bytearray(data)
        if self.random.random() < 0.2:
            data[self.random.randrange(offset_min, len(data))] = self.random.randrange(256)
        return bytes(data)

    def inject_frame(self):
        random, host = self.random, self.random.choice(self.radios).host
        sender, receiver = random.choice(self.addresses), host.membership.short_address
        items = [encode_control(*control) for control in self.draw_controls(sender, receiver).items()]
        items += [self.draw_hops(sender, receiver) for _ in range(3)]
        items.append(encode_acks([parse_frame(data).frame_id for data in self.frames[-8:]]))
        body = encode_header(sender, random.randrange(8)) + self.draw_sender_item(sender)
        body += b"".join(random.sample(items, random.randint(0, 3)))
        controls = {}
        with suppress(MalformedPacketError):
            controls = parse_frame(body + bytes(TAG_BYTES)).controls
        if controls.keys() & {ControlType.BEACON, ControlType.SOLICITATION}:
            frame = self.authenticator.seal_untimed_frame(body)
        else:
            frame = self.authenticator.seal_frame(self.corrupt_bytes(body, 0), self.now_s)
        host.receive_frame(frame, random.choice([0, 5, 20, 31]))

    def send_schedule_message(self, peer, content, now_s):
        host = self.simulation.gateways[0].host
        with suppress(MalformedPacketError):
            content = self.corrupt_bytes(content, offset_min=12)  # After the mesh time.
            host.node.radio.receive_schedule_message(self.membership.short_address, content, host.now_s)
        host.schedule_timer()

    def inject_schedule_message(self):
        random, membership = self.random, self.membership

        def draw_booking():
            duration = random.randrange(random.choice([100] * 30 + [2**16]))
            masks = random.getrandbits(64), random.getrandbits(64)
            return Booking(self.draw_tick(), duration, random.randrange(80), self.draw_flag(), *masks)

        context = Mock(
            arena=Arena(1000),
            clock=self.clock,
            roster=membership.roster,
            own_address=membership.short_address,
        )
        exchange = ScheduleExchange(context, self)
        exchange.own_mask, exchange.heard_mask = random.getrandbits(64), random.getrandbits(64)
        lists = self.draw_list(self.draw_address, 20), self.draw_list(draw_booking, 100)
        exchange.send_message(LoadReport(random.choice([0, 1, 65000]), self.draw_flag()), *lists, self.now_s)


def count_received_frames(node):
    return node.get_node_status()["radio"]["frames_received"]


def create_generator(monkeypatch, has_schedule, seed=1):
    force_access_method(monkeypatch, has_schedule)
    simulation = create_district(seed, create_links([3, 3, 3, 0]), startup_s=60)
    generator = InputGenerator(simulation, seed)
    simulation.runner.recorder.record_watchdog_reset = lambda name: pytest.fail(f"the timer of {name} spins")
    run_traffic(simulation, 120)
    simulation.wait_until(lambda: is_scheduled(simulation.relays[0]) == has_schedule)
    return generator


@pytest.mark.parametrize("has_schedule", [False, True], ids=["contention", "schedule"])
@pytest.mark.parametrize(
    "seed", [pytest.param(seed, marks=[pytest.mark.slow] * (seed != 3)) for seed in range(1, 21)]
)
def test_nodes_survive_random_items(monkeypatch, has_schedule, seed):
    generator = create_generator(monkeypatch, has_schedule, seed)
    simulation, accepted_count = generator.simulation, 0
    for _ in range(100):
        accepted_count -= sum(map(count_received_frames, generator.radios))
        for _ in range(10):
            generator.inject_frame()
        accepted_count += sum(map(count_received_frames, generator.radios))
        if generator.random.random() < 0.1:
            generator.inject_schedule_message()
        run_traffic(simulation, 3)
    simulation.advance_time(200)
    assert accepted_count > 500
    assert not any("oversized" in modem.counters for modem in simulation.runner.medium.modems.values())


@pytest.mark.parametrize("has_schedule", [False, True], ids=["contention", "schedule"])
@pytest.mark.parametrize("limit_factor", [1, 2], ids=["valid_maximum", "field_maximum"])
def test_nodes_survive_a_beacon_with_the_highest_mesh_time(monkeypatch, has_schedule, limit_factor):
    generator = create_generator(monkeypatch, has_schedule)
    simulation, mesh_time_s = generator.simulation, limit_factor * routing_items.MESH_TIME_MAX_S - 1
    sender = simulation.relays[0].host.membership.short_address
    beacon = routing_items.Beacon(generator.clock.timebase_id, mesh_time_s, 0, 0, (), ())
    body = encode_header(sender, 0) + generator.draw_sender_item(sender)
    body += encode_control(ControlType.BEACON, routing_items.encode_beacon(beacon))
    simulation.gateways[0].host.receive_frame(generator.authenticator.seal_untimed_frame(body), 20)
    frame_count = len(generator.frames)
    run_traffic(simulation, 120)
    assert len(generator.frames) > frame_count
