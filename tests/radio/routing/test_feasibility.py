"""Routes form no loop, and none outlives its root."""

from itertools import combinations
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.radio_mesh import RadioMesh, create_settled_mesh

from ridgemesh.core.radio_packet import UPLINK_ADDRESS
from ridgemesh.radio.wire.frame import parse_frame
from ridgemesh.radio.wire.routing_items import encode_sequence_code, parse_sequence_code

FALSE_UPLINK_MAX_S = 300


def create_grid(random, size=4, gateway_count=4):
    """Return the chains of a grid of relays with some diagonals, and a handheld at two corners."""
    gateway_indices = random.sample(range(size**2), gateway_count)
    names = {divmod(i, size): f"{'g' if i in gateway_indices else 'r'}{i:02}" for i in range(size**2)}
    links = [
        f"{names[a]}-{names[b]}"
        for a, b in combinations(names, 2)
        if (distance := (a[0] - b[0]) ** 2 + (a[1] - b[1]) ** 2) == 1
        or (distance == 2 and random.random() < 0.4)
    ]
    return " ".join([*links, f"h0-{names[0, 0]}", f"h1-{names[size - 1, size - 1]}"])


def list_routers(mesh):
    """Return the relays and gateways that are running."""
    return [host for name, host in mesh.hosts.items() if name[0] != "h" and host.timer_s is not None]


def list_gateways(mesh):
    return [host for host in list_routers(mesh) if host.name[0] == "g"]


def advance_without_loops(mesh, duration_s):
    for _ in range(2 * duration_s):
        mesh.advance_time(0.5)
        parents = {host.short_address: host.radio.parent for host in list_routers(mesh)}
        for address in parents:
            path = []
            while address in parents:
                assert address not in path, f"loop {path} at {mesh.scheduler.now_s} s"
                path.append(address)
                address = parents[address]


def list_seeds(quick_count, count):
    return [pytest.param(seed, marks=[pytest.mark.slow] * (seed >= quick_count)) for seed in range(count)]


@pytest.mark.parametrize("seed", list_seeds(1, 20))
def test_parents_form_no_loop_under_random_faults(seed):
    random = Random(seed)
    mesh = create_settled_mesh(create_grid(random), seed=seed, loss=random.choice([0.05, 0.2, 0.4]))
    for _ in range(12):
        fault, routers = random.choice(["uplinks"] * 3 + ["death", "preference"]), list_routers(mesh)
        if fault == "death":
            random.choice(routers).power_off()
        elif fault == "preference":  # Any neighbor, as in a plan that has reached only some relays.
            for host in random.sample(routers, 6):
                router = host.radio._router
                neighbors = [0, *(neighbor.address for neighbor in router.neighbors)]
                router.set_preferred_parent(random.choice(neighbors), host.get_time_s())
                host.schedule_timer()
        else:
            available_share = random.choice([0, 0, 0.5])
            for gateway in list_gateways(mesh):
                gateway.set_uplink_available(random.random() < available_share)
        advance_without_loops(mesh, random.choice([2, 20, 120]))


@pytest.mark.parametrize("seed", list_seeds(1, 8))
@pytest.mark.parametrize("is_power_lost", [False, True])
def test_loss_of_every_uplink_is_known_everywhere_and_one_tree_forms(is_power_lost, seed):
    mesh = create_settled_mesh(create_grid(Random(seed)), 600, seed=seed)
    for gateway in list_gateways(mesh):
        gateway.power_off() if is_power_lost else gateway.set_uplink_available(False)
    advance_without_loops(mesh, FALSE_UPLINK_MAX_S * (1 + is_power_lost))  # Silence takes longer to detect.
    assert [host.name for host in list_routers(mesh) if host.radio.has_uplink] == []
    if not is_power_lost:  # The dead gateways may partition the grid.
        assert [host for host in list_routers(mesh) if not host.radio.parent] == list_gateways(mesh)[:1]
        assert mesh.transfer_payload("h0", "h1", timeout_s=120)


@pytest.mark.parametrize("seed", range(3))
def test_gateway_requests_a_sequence_number_from_a_distant_root(seed):
    """On a quiet channel, a number would take about 16 s for each hop without the request."""
    mesh = create_settled_mesh("g0-r1-r2-r3-r4-r5-r6-r7-g8", 900, seed=seed, loss=0)
    mesh["g0"].set_uplink_available(False)
    advance_without_loops(mesh, 90)
    assert mesh["g0"].radio.has_uplink


def test_root_that_restarts_with_an_empty_disk_is_feasible_at_once():
    mesh = create_settled_mesh("g0-r1-r2-r3-g4", 3000, loss=0)
    mesh["g0"].power_off()
    advance_without_loops(mesh, 400)
    assert mesh["r1"].radio.parent == mesh["r2"].short_address
    mesh["g4"].set_uplink_available(False)
    mesh["g0"].boot()
    advance_without_loops(mesh, 90)
    assert all(host.radio.has_uplink for host in list_routers(mesh))


def test_restarted_relay_does_not_join_its_former_descendant():
    mesh = RadioMesh("g0-r1-r2-r3-r1", loss=0)
    mesh.advance_time(300)
    for name in "g0", "r1":
        mesh[name].power_off()
    mesh["r1"].boot()
    advance_without_loops(mesh, 120)
    assert not any(host.radio.has_uplink for host in list_routers(mesh))


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 10**8), st.floats(-100, 2000), st.floats(-2, 28), st.floats(1, 20))
def test_sequence_code_never_overstates_its_number(number, age_s, delay_s, time_scale):
    code = encode_sequence_code(number, number + age_s, time_scale)
    if code is not None:
        parsed_number = parse_sequence_code(code, number + age_s + delay_s * time_scale, time_scale)
        assert parsed_number <= number
        assert age_s < 0 or parsed_number > number - time_scale - 1


def test_packet_for_the_uplink_waits_at_its_relay_and_holds_no_other_back():
    mesh = create_settled_mesh("g0-r1-r2-h3 r1-h4", loss=0)
    mesh["g0"].set_uplink_available(False)
    mesh.advance_time(30)
    mesh.frames.clear()
    relay, payloads = mesh["r2"], [bytes([index]) * 100 for index in range(12)]
    for payload in payloads:
        relay.send_payload(UPLINK_ADDRESS, payload)
    assert mesh.transfer_payload("h3", "h4")
    assert not any(payload in frame for _, frame in mesh.frames for payload in payloads)
    mesh["g0"].set_uplink_available(True)
    mesh.advance_time(200)
    assert sorted(mesh["g0"].list_payloads()) == payloads


def test_numbers_of_a_tree_without_an_uplink_rise_without_requests():
    """Requests are not acknowledged, so an orphan deep in a busy tree cannot rely on them."""
    mesh = create_settled_mesh("g0-r1-r2-r3", loss=0)
    mesh["g0"].set_uplink_available(False)
    mesh.advance_time(900)
    beacon = [parse_frame(frame).beacon for name, frame in mesh.frames if name == "r3"][-1]
    assert beacon.sequence_age_s < 120


def test_packet_that_returns_from_an_ancestor_leaves_the_route_to_its_source():
    mesh = create_settled_mesh("g0-r1-r2-h3 r1-r4-h5", loss=0)
    mesh["g0"].set_uplink_available(False)
    mesh.advance_time(60)
    mesh["r1"].radio.remove_route(mesh["h5"].short_address, mesh["r1"].get_time_s())
    assert mesh.transfer_payload("h3", "h5")
    assert mesh["r1"].radio.get_working_relay(mesh["h3"].short_address) == mesh["r2"].short_address
