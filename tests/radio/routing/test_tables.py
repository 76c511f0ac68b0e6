"""Each routing table at and past its capacity, and the control budget."""

from random import Random

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context
from support.radio_mesh import RadioMesh

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.link.estimator import NEIGHBOR_COUNT_MAX
from ridgemesh.radio.routing.budget import CONTROL_AIRTIME_SHARE, CONTROL_BURST_S
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.handheld_routes import (
    HANDHELD_COUNT_MAX,
    RELAY_COUNT_MAX,
    HandheldRouteTable,
    RelayTree,
)
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.routing.reports import REPORT_CHILD_COUNT_MAX
from ridgemesh.radio.wire.addresses import parse_addresses
from ridgemesh.radio.wire.frame import Frame
from ridgemesh.radio.wire.routing_items import (
    UPTIME_MAX_S,
    Advertisement,
    Beacon,
    Solicitation,
    parse_relay_report,
)

GATEWAY = 1


def observe_beacon(router, sender, root=GATEWAY, cost=0, margin_db=20, now_s=0, uptime_s=UPTIME_MAX_S):
    """Only the tree of GATEWAY has an uplink."""
    beacon = Beacon(bytes(4), now_s, uptime_s, 32, 0, root, b"")
    frame = Frame(sender, advertisement=Advertisement(root == GATEWAY, cost), beacon=beacon)
    router.observe_frame(frame, margin_db, now_s)


def collect_payloads(router, kind, times_s):
    return [
        packet.payload for now_s in times_s for packet in router.handle_timer(now_s) if packet.kind is kind
    ]


@pytest.mark.parametrize("excess_count", [0, 1, 50])
def test_full_handheld_table_evicts_the_handhelds_heard_least_recently(excess_count):
    table = HandheldRouteTable(create_context(GATEWAY))
    handhelds = range(FIRST_HANDHELD, FIRST_HANDHELD + HANDHELD_COUNT_MAX + excess_count)
    for handheld in handhelds:
        table.set_relay(handhelds[0], GATEWAY)
        table.set_relay(handheld, GATEWAY)
    assert {record.address for record in table} == {handhelds[0], *handhelds[1 + excess_count :]}


@pytest.mark.parametrize("excess_count", [0, 1, 20])
def test_full_tree_evicts_the_relays_reported_least_recently(excess_count):
    tree = RelayTree(create_context(GATEWAY))
    relays = list(range(FIRST_RELAY, FIRST_RELAY + RELAY_COUNT_MAX + excess_count))
    for relay in relays:
        tree.set_parent(relay, GATEWAY)
    assert tree.list_relays() == relays[excess_count:]


@pytest.mark.parametrize("excess_count", [0, 1, 30])
@pytest.mark.parametrize("own_address", [2, FIRST_RELAY, FIRST_HANDHELD])
def test_full_neighbor_table_keeps_the_best_link(own_address, excess_count):
    context = create_context(own_address)
    router = (HandheldRouter if context.role is Role.HANDHELD else RelayRouter)(context, 0)
    observe_beacon(router, GATEWAY)
    for index in range(NEIGHBOR_COUNT_MAX[context.role] - 1 + excess_count):
        observe_beacon(router, 10 + index, cost=1, margin_db=3)
    router.handle_timer(1)
    assert (len(router.neighbors), router.parent) == (NEIGHBOR_COUNT_MAX[context.role], GATEWAY)


@pytest.mark.parametrize("own_address", [FIRST_RELAY, FIRST_HANDHELD])
def test_full_neighbor_table_keeps_the_only_route_to_an_uplink(own_address):
    context = create_context(own_address)
    router = (HandheldRouter if context.role is Role.HANDHELD else RelayRouter)(context, 0)
    observe_beacon(router, GATEWAY, margin_db=5)
    for relay in range(10, 70):
        observe_beacon(router, relay, root=relay, margin_db=9)
    router.handle_timer(1)
    assert router.has_uplink


def test_full_peer_table_evicts_the_handheld_heard_least_recently():
    router = HandheldRouter(create_context(FIRST_HANDHELD), 0)
    peers = range(FIRST_HANDHELD + 1, FIRST_HANDHELD + 50)
    for peer in peers:
        router.observe_frame(Frame(peer), 20, 0)
    assert [peer for peer in peers if not router.can_reach(peer, 0)] == [peers[0]]


def test_beacon_has_the_newest_four_pages_and_nonces():
    router = RelayRouter(create_context(GATEWAY), 0)
    handhelds = range(FIRST_HANDHELD, FIRST_HANDHELD + 5)
    router.request_handheld_paging(handhelds, 0)
    for handheld in handhelds:
        router.receive_solicitation(Solicitation(GATEWAY, handheld.to_bytes(4)), handheld, 0)
    beacon = router.create_beacon(1)
    assert beacon.paging_requests == tuple(map(int.from_bytes, beacon.nonces)) == tuple(handhelds[1:])


@pytest.mark.parametrize("handheld_count", [24, 25, 100])
def test_relay_lists_a_large_cell_in_several_packets(handheld_count):
    router = RelayRouter(create_context(FIRST_RELAY), 0)
    handhelds = tuple(range(FIRST_HANDHELD, FIRST_HANDHELD + handheld_count))
    for handheld in handhelds:
        router.handheld_routes.set_relay(handheld, FIRST_RELAY)
    observe_beacon(router, GATEWAY)
    payloads = collect_payloads(router, PacketKind.ATTACH, range(60))
    assert parse_addresses(b"".join(payloads)) == handhelds


@pytest.mark.parametrize("child_count", [REPORT_CHILD_COUNT_MAX, 2 * REPORT_CHILD_COUNT_MAX])
def test_report_with_too_many_children_removes_none(child_count):
    root, relay = RelayRouter(create_context(GATEWAY), 0), RelayRouter(create_context(FIRST_RELAY), 0)
    root.tree.set_parent(FIRST_RELAY, GATEWAY)
    for child in range(10, 10 + child_count):
        root.tree.set_parent(child, FIRST_RELAY)
        observe_beacon(relay, child, root=FIRST_RELAY)
    report = parse_relay_report(collect_payloads(relay, PacketKind.ROUTING, range(60))[0])
    assert len(report.children) == REPORT_CHILD_COUNT_MAX
    root.learn_report(FIRST_RELAY, report._replace(parent=GATEWAY))
    assert len(root.tree.list_relays()) == 1 + child_count


@pytest.mark.parametrize(("uptime_s", "update_count"), [(16, 1), (400, 0), (UPTIME_MAX_S, 0)])
def test_handheld_registers_again_if_its_relay_booted_since(uptime_s, update_count):
    router = HandheldRouter(create_context(FIRST_HANDHELD), 0)
    observe_beacon(router, GATEWAY, uptime_s=min(uptime_s, 100))
    router.record_ack(GATEWAY, GATEWAY, 0)
    payloads = []
    for age_s in range(0, 270, 10):
        observe_beacon(router, GATEWAY, now_s=300 + age_s, uptime_s=min(uptime_s + age_s, UPTIME_MAX_S))
        payloads += collect_payloads(router, PacketKind.ATTACH, [300 + age_s])
    assert payloads == [FIRST_HANDHELD.to_bytes(2)] * update_count


@pytest.mark.parametrize(("uptime_s", "has_restarted"), [(16, True), (120, False)])
def test_relay_changes_its_path_version_if_its_parent_restarts(uptime_s, has_restarted):
    router = RelayRouter(create_context(FIRST_RELAY), 0)
    observe_beacon(router, GATEWAY, uptime_s=64)
    path_version = router.path_version
    observe_beacon(router, GATEWAY, now_s=60, uptime_s=uptime_s)
    assert (router.path_version != path_version) == has_restarted


def test_flapping_uplink_and_replayed_solicitations_stay_within_the_control_budget():
    mesh, random, duration_s = RadioMesh("g0-r1-r2-h3"), Random(1), 1800
    mesh.advance_time(120)
    recording = [frame for _, frame in mesh.frames]
    mesh.frames.clear()
    for index in range(duration_s):
        mesh["g0"].set_uplink_available(index % 6 < 3)
        mesh["r2"].receive_frame(random.choice(recording), 20)
        mesh.advance_time(1)
    # The last relay forwards nothing, and sends hardly any acknowledgement.
    airtimes_s = [
        mesh.medium.parameters.get_airtime_s(len(frame)) for name, frame in mesh.frames if name == "r2"
    ]
    retransmission_count = mesh["r2"].radio.get_status(mesh["r2"].get_time_s())["retransmissions"]
    budget_s = CONTROL_AIRTIME_SHARE * duration_s + CONTROL_BURST_S
    assert budget_s / 2 < sum(airtimes_s) <= budget_s + (1 + retransmission_count) * max(airtimes_s)
