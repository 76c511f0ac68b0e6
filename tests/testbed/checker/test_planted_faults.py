"""Each test plants one fault in every gateway of a working district, and expects the checker to report it."""

from itertools import count
from random import Random
from types import SimpleNamespace

import pytest
from field_cases.overloads import build_outsider_overload
from support.simulation import call_node, create_simulation
from support.traffic import assert_delivered, reboot_nodes

from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.gateway.boundary import Boundary
from ridgemesh.gateway.forwarding import backlog
from ridgemesh.gateway.forwarding.backlog import RadioBacklog
from ridgemesh.gateway.forwarding.untagged import UntaggedAirtime
from ridgemesh.gateway.peers import attachments
from ridgemesh.gateway.peers.messages import Result
from ridgemesh.gateway.peers.routing import DeliveryRouter
from ridgemesh.gateway.whitelist.entries import LAYOUTS, EntryKind
from ridgemesh.gateway.whitelist.filter import Verdict
from ridgemesh.gateway.whitelist.tables import Whitelist
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

IDLE_BACKBONE = {"announces_per_s": 0.1}
# A retry with the same bytes hides a drop if it is transmitted before a status has shown the loss.
DETECTED_SHARE_MIN = 0.85


def list_details(report):
    return [violation["detail"] for violation in report["violations"] if violation["promise"] == "P5"]


def inject_member_drops(monkeypatch, is_dropped, verdict=Verdict.ADMITTED):
    """Confirm a member's packet without queuing it if `is_dropped()`. Return the list of such packets."""
    accept_delivery, dropped_packets = DeliveryRouter._accept_delivery, []

    def accept_or_drop(self, delivery, entry, now_s):
        if not is_dropped():
            return accept_delivery(self, delivery, entry, now_s)
        dropped_packets.append(delivery.packet)
        self.send_result(delivery, Result.ACCEPTED, now_s)
        return verdict

    monkeypatch.setattr(DeliveryRouter, "_accept_delivery", accept_or_drop)
    return dropped_packets


def simulate_document(document):
    document["backbone"] |= IDLE_BACKBONE
    return Simulator(parse_scenario(document)).run_scenario()


@pytest.mark.slow
@pytest.mark.parametrize("verdict", [Verdict.ADMITTED, Verdict.RADIO_UNAVAILABLE])
def test_rare_drops_in_a_busy_district(monkeypatch, verdict):
    """The load on each gateway is that of the default district at 4,000 messages/h."""
    random = Random(7)
    dropped_packets = inject_member_drops(monkeypatch, lambda: random.random() < 0.05, verdict)
    options = GeneratorOptions(
        seed=3, field=True, relays=10, gateways=3, handhelds=150, load=1000, warmup=900, duration=2400
    )
    violation_count = len(list_details(simulate_document(generate_scenario(options))))
    print(f"{violation_count=} {len(dropped_packets)=}")
    assert violation_count >= DETECTED_SHARE_MIN * len(dropped_packets) > 10


@pytest.mark.slow
@pytest.mark.parametrize("verdict", [Verdict.ADMITTED, Verdict.RADIO_UNAVAILABLE])
def test_drops_of_outsiders_packets_during_an_overload(monkeypatch, verdict):
    send_to_handheld, indexes = DeliveryRouter.send_to_handheld, count()

    def send_or_drop(self, packet, now_s, **options):
        is_dropped = 200 < self._attachments.radio.queued_bytes < 1500 and next(indexes) % 2
        return verdict if is_dropped else send_to_handheld(self, packet, now_s, **options)

    monkeypatch.setattr(DeliveryRouter, "send_to_handheld", send_or_drop)
    assert list_details(simulate_document(build_outsider_overload(GeneratorOptions(field=True))))


def exchange_after_restart(simulation):
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    reboot_nodes(simulation, simulation.gateways)
    simulation.advance_time(10)
    coordinator.send_text(handheld.address, "Copy")
    simulation.advance_time(300)
    return list_details(simulation.create_report())


def create_contacted_simulation():
    simulation = create_simulation(outsider_count=1, backbone=IDLE_BACKBONE)
    for peer in simulation.coordinators[0], simulation.outsiders[0]:
        assert_delivered(simulation, simulation.handhelds[0], peer)
    return simulation


def test_drops_in_the_first_minute_after_a_restart(monkeypatch):
    simulation = create_contacted_simulation()
    scheduler, end_s = simulation.scheduler, simulation.scheduler.now_s + 65
    inject_member_drops(monkeypatch, lambda: scheduler.now_s < end_s)
    assert "dropped a reply" in exchange_after_restart(simulation)[0]


def test_deferrals_at_an_empty_queue(monkeypatch):
    simulation = create_contacted_simulation()
    monkeypatch.setattr(RadioBacklog, "must_defer", lambda self, packet, is_from_coordinator: True)
    assert "dropped a reply" in exchange_after_restart(simulation)[0]


@pytest.mark.parametrize("is_faulty", [False, True])
def test_connection_90_seconds_after_a_restart(monkeypatch, is_faulty):
    simulation, open_connection = create_contacted_simulation(), UplinkSession._open_connection

    def delay_first_connection(self, now_s):
        if is_faulty and not self.connection_count and self._deadline_s == float("inf"):
            self._deadline_s = now_s + 90
        else:
            open_connection(self, now_s)

    monkeypatch.setattr(UplinkSession, "_open_connection", delay_first_connection)
    assert ["was not online" in detail for detail in exchange_after_restart(simulation)] == [True] * is_faulty


def test_catch_up_that_takes_90_seconds(monkeypatch):
    simulation, advance_phase = create_contacted_simulation(), Boundary._advance_phase
    scheduler, end_s = simulation.scheduler, simulation.scheduler.now_s + 95
    monkeypatch.setattr(
        Boundary, "_advance_phase", lambda self, now_s: scheduler.now_s > end_s and advance_phase(self, now_s)
    )
    assert any("was not online" in detail for detail in exchange_after_restart(simulation))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("expiring_kind", "expected_detail"),
    [
        (None, None),
        (EntryKind.LOCAL, "dropped a reply"),
        (EntryKind.REMOTE, "forgot remote_addresses"),
        (EntryKind.PROOF, "forgot awaited_proofs"),
        ("contact", "dropped a reply"),
    ],
)
def test_entries_that_expire_after_ten_minutes(monkeypatch, expiring_kind, expected_detail):
    advance_tick = Whitelist.advance_tick

    def advance_and_expire(self, now_s):
        advance_tick(self, now_s)
        table, lifetime_max = self.tables[expiring_kind], LAYOUTS[expiring_kind].lifetime_max
        for key, value in table.iterate_items():
            if value & lifetime_max <= lifetime_max - 2:
                table.remove_key(key)

    if isinstance(expiring_kind, EntryKind):
        monkeypatch.setattr(Whitelist, "advance_tick", advance_and_expire)
    elif expiring_kind:
        monkeypatch.setattr(attachments, "_CONTACT_LIFETIME_S", 600)
    simulation = create_contacted_simulation()
    simulation.advance_time(25 * 60)
    for index in range(10):
        simulation.outsiders[0].send_text(simulation.handhelds[0].address, f"The road is open to km {index}")
        simulation.advance_time(15)
    simulation.advance_time(180)
    details = list_details(simulation.create_report())
    assert any(expected_detail in detail for detail in details) if expiring_kind is not None else not details


def create_duty_limited_simulation():
    """Return a cell at a 1% duty cycle, whose handheld has contacted an outsider."""
    simulation = create_simulation(
        handheld_count=1,
        outsider_count=1,
        startup_s=3600,
        backbone=IDLE_BACKBONE,
        radio={"duty_cycle_percent": 1},
    )
    simulation.handhelds[0].send_text(simulation.outsiders[0].address, "Is the road open?")
    simulation.advance_time(1500)
    assert simulation.outsiders[0].list_inbox_contents()
    return simulation


@pytest.mark.slow
@pytest.mark.parametrize("fault", [None, "drop", "early refusal"])
def test_outsiders_replies_under_a_low_duty_cycle(monkeypatch, fault):
    """A queue that the duty cycle cannot drain excuses only the packets that it made the gateway refuse."""
    simulation = create_duty_limited_simulation()
    if fault == "drop":
        monkeypatch.setattr(RadioBacklog, "record_refusal", lambda self, body: None)
    elif fault:
        monkeypatch.setattr(backlog, "_DRAIN_TIME_MAX_S", -1)
    for index in range(5):
        simulation.outsiders[0].send_text(simulation.handhelds[0].address, f"The road is open to km {index}")
    simulation.advance_time(900)
    report = simulation.create_report()
    assert bool(list_details(report)) == bool(fault)
    assert fault or simulation.runner.recorder.boundary.count_reply_outcomes()["congested"]


@pytest.mark.slow
@pytest.mark.parametrize(("duty_cycle_percent", "queued_bytes_max"), [(100, 1600), (100, 3000), (10, 1550)])
def test_refusals_before_the_queue_is_full(monkeypatch, duty_cycle_percent, queued_bytes_max):
    simulation = create_simulation(
        handheld_count=6,
        outsider_count=6,
        backbone=IDLE_BACKBONE,
        radio={"duty_cycle_percent": duty_cycle_percent},
    )
    pairs = list(zip(simulation.handhelds, simulation.outsiders, strict=True))
    for handheld, outsider in pairs:
        handheld.send_text(outsider.address, "Is the road open?")
        simulation.advance_time(100)
    monkeypatch.setattr(
        RadioBacklog,
        "is_drain_time_exceeded",
        lambda self: self._attachments.radio.queued_bytes > queued_bytes_max,
    )
    for index, (handheld, outsider) in enumerate(pairs * 3):
        outsider.send_text(handheld.address, f"The road is open to km {index}")
    simulation.advance_time(300)
    assert any("dropped a reply" in detail for detail in list_details(simulation.create_report()))


def test_dropped_responses_to_simultaneous_requests_for_one_path(monkeypatch):
    """Each drop is reported for the handheld whose request that gateway forwarded."""
    simulation = create_simulation(gateway_count=2, outsider_count=1, backbone={"latency_s": 0.3})
    monkeypatch.setattr(DeliveryRouter, "send_to_handheld", lambda *_, **options: Verdict.ADMITTED)
    for handheld in simulation.handhelds:
        handheld.send_text(simulation.outsiders[0].address, "Segment clear", expiry_s=10)
    simulation.advance_time(200)
    violations = simulation.create_report()["violations"]
    assert violations
    for violation in violations:
        assert f"for {violation['node'].replace('gateway', 'handheld')} " in violation["detail"]


@pytest.mark.slow
@pytest.mark.parametrize("is_faulty", [False, True])
def test_limit_on_outsiders_bytes_that_counts_members_packets(monkeypatch, is_faulty):
    simulation, admit_packet = create_contacted_simulation(), UntaggedAirtime.admit_packet
    gateway, handheld, outsider = simulation.gateways[0], simulation.handhelds[0], simulation.outsiders[0]

    def admit_by_total_bytes(self, packet, traffic_class, radio, *arguments):
        totals = SimpleNamespace(queued_bytes=radio.queued_bytes, queued_outsider_bytes=radio.queued_bytes)
        return admit_packet(self, packet, traffic_class, totals, *arguments)

    if is_faulty:
        monkeypatch.setattr(UntaggedAirtime, "admit_packet", admit_by_total_bytes)
    destination = gateway.node.boundary.channel.roster.find_member(handheld.address).short_address
    for index in range(36):
        packet = Packet(PacketKind.MESSAGE, 1, destination, bytes([index]) * 100)
        assert call_node(gateway, gateway.node.radio.send_packet, packet)
    messenger = outsider.node.messenger
    messenger._outbox._start_attempt = lambda flow, now_s: False  # Retries would exceed the airtime limits.
    for index in range(7):
        message_id = outsider.send_text(handheld.address, str(index) * 200)
        ((_, transfer),) = messenger._outbox.find_transfers((message_id,))
        for packet in transfer.create_attempt(outsider.host.now_s):
            outsider.node.send_packet(packet, outsider.host.now_s)
    simulation.advance_time(600)
    assert bool(list_details(simulation.create_report())) == is_faulty
