import math
from random import Random
from types import SimpleNamespace

import pytest
from support.hubs import RawPeer, SessionDriver, VirtualHarness

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import BackbonePacket, Context, PacketType, create_path_request
from ridgemesh.backbone.session import (
    FAILBACK_MAX_S,
    PATH_CHECK_INTERVAL_S,
    PROBE_IDLE_S,
    REANNOUNCE_INTERVAL_S,
    UplinkSession,
)


def start_session(*harnesses, **options):
    driver = SessionDriver(*harnesses, **options)
    driver.wait_for_reports(1)
    return driver


def create_hub_pair():
    """Return two hubs that are not connected to each other. The first one's clock drives both."""
    primary, secondary = VirtualHarness(), VirtualHarness(transport_id=b"s" * 16)
    primary.step_callbacks.append(lambda: secondary.advance_time(primary.now_s - secondary.now_s))
    return primary, secondary


def announce_handheld(hub, driver):
    identity = hub.create_identity()
    packet = create_announce(identity, 1).to_packet(hop_count=10, is_path_response=True)
    hub.wait_until(lambda: driver.session.send_announce(packet, hub.now_s))
    return identity


def assert_reachable(hub, driver, identity):
    packet = RawPeer(hub).send_data(identity.address)
    assert driver.pop_packet(body=packet.body).destination == identity.address


def test_sessions_exchange_packets(hub):
    sender, recipient = SessionDriver(hub), SessionDriver(hub)
    packet = BackbonePacket(PacketType.DATA, recipient.identity.address, b"body")
    assert not sender.session.send_packet(packet)
    assert sender.wait_for_reports(1) == recipient.wait_for_reports(1) == [False]
    assert sender.session.get_status()["hub_id"] == hub.transport_id.hex()
    assert sender.session.send_packet(packet)
    assert recipient.pop_packet(packet_type=PacketType.DATA).body == b"body"


def test_probes_keep_idle_connection_and_reach_no_other_connection(hub):
    listener = RawPeer(hub)
    driver = start_session(hub)
    hub.advance_time(32)
    assert driver.session.is_ready
    assert driver.attempt_count == 1
    assert len(listener.find_packets()) <= 2  # The two rebroadcasts of the first announce.


def test_paced_announces_pass_ingress_control_and_survive_reconnection(hub):
    driver = start_session(hub)
    identities = [announce_handheld(hub, driver) for _ in range(10)]
    hub.advance_time(2 * PROBE_IDLE_S)
    driver.reset_connection()
    assert driver.wait_for_reports(2) == [False, True]
    for identity in identities:
        assert_reachable(hub, driver, identity)


def test_first_announce_is_rebroadcast_despite_concurrent_path_request():
    hub = VirtualHarness()
    requester, driver = RawPeer(hub), SessionDriver(hub)
    hub.wait_until(lambda: hub.hub.get_path_connection(driver.identity.address) is not None)
    requester.send_packets(create_path_request(driver.identity.address, hub.random))
    assert requester.wait_for_packet(context=Context.NONE).destination == driver.identity.address


def test_hub_restart_requires_replay(hub):
    driver = start_session(hub)
    hub.restart_hub()
    assert driver.wait_for_reports(2) == [False, False]
    assert_reachable(hub, driver, driver.identity)


def test_reboot_without_clock_restores_tunnel_and_updates_announce(hub):
    first_boot = start_session(hub, get_emission_time_s=lambda: 5000)
    first_boot.stop_session()
    hub.advance_time(9)
    listener = RawPeer(hub)
    second_boot = start_session(hub, identity=first_boot.identity, app_data=b"renamed")
    assert second_boot.restoration_reports == [True]
    assert listener.wait_for_packet(destination=first_boot.identity.address).body.endswith(b"renamed")


def test_silent_uplink_is_detected_and_lost_announce_requires_replay():
    hub = VirtualHarness()
    driver = start_session(hub)
    driver.silent_hub_indexes.add(0)
    announce_handheld(hub, driver)
    hub.advance_time(19)
    assert not driver.session.is_ready
    driver.silent_hub_indexes.clear()
    assert driver.wait_for_reports(2) == [False, False]


def test_interrupted_registration_still_requires_replay():
    hub = VirtualHarness()
    driver = start_session(hub)
    hub.restart_hub()
    hub.wait_until(lambda: hub.hub.get_path_connection(driver.identity.address) is not None)
    assert not driver.session.is_ready
    driver.reset_connection()
    assert driver.wait_for_reports(2) == [False, False]


def test_lost_path_is_repaired_while_other_traffic_arrives():
    hub = VirtualHarness()
    driver = start_session(hub)
    hub.step_callbacks.append(lambda: driver.session.record_activity(hub.now_s))
    duplicate_node = RawPeer(hub)
    duplicate_node.send_announce(driver.identity, is_path_response=True)
    duplicate_node.stream.close()
    assert driver.wait_for_reports(2, timeout_s=2 * PATH_CHECK_INTERVAL_S) == [False, False]
    assert_reachable(hub, driver, driver.identity)


def test_invalid_probe_responses_do_not_set_hub_id():
    hub = VirtualHarness()
    driver = SessionDriver(hub)
    hub.advance_time(0.1)
    announce = create_announce(driver.identity, 1)
    for packet in (
        announce._replace(app_data=b"altered").to_packet(1),
        create_announce(hub.create_identity(), 1).to_packet(1),
        announce.to_packet(2),
    ):
        driver.session.receive_own_announce(packet._replace(transport_id=bytes(16)), hub.now_s)
    assert driver.session.hub_id is None


def test_refused_connections_back_off_and_are_retried_indefinitely():
    hub = VirtualHarness()
    driver = SessionDriver(hub)
    driver.refusing_hub_indexes.add(0)
    hub.advance_time(600)
    assert 75 <= driver.attempt_count <= 155
    driver.refusing_hub_indexes.clear()
    assert driver.wait_for_reports(1, timeout_s=15) == [False]


@pytest.mark.parametrize("fault", ["silent_hub_indexes", "refusing_hub_indexes"])
def test_sessions_converge_on_first_working_hub(fault):
    primary, secondary = create_hub_pair()
    displaced, unaffected = start_session(primary, secondary), start_session(primary, secondary)
    getattr(displaced, fault).add(0)
    assert displaced.wait_for_reports(2) == [False, False]
    assert displaced.session.hub_id == secondary.transport_id
    primary.advance_time(600)
    assert set(displaced.restoration_reports[2:]) == {True}  # A failed failback needs no replay.
    getattr(displaced, fault).clear()
    primary.wait_until(lambda: displaced.session.hub_id == unaffected.session.hub_id, FAILBACK_MAX_S + 20)
    assert displaced.restoration_reports[-1] is False
    assert_reachable(primary, displaced, displaced.identity)


def test_session_stays_connected_until_an_earlier_hub_accepts_connections():
    primary, secondary = create_hub_pair()
    driver = start_session(primary, secondary)
    driver.silent_hub_indexes = driver.failing_poll_hub_indexes = {0}
    primary.advance_time(900)
    assert len(driver.restoration_reports) == 2
    driver.silent_hub_indexes.clear()
    primary.wait_until(lambda: driver.session.hub_id == primary.transport_id, timeout_s=15)


def test_own_announce_is_repeated():
    hub = VirtualHarness()
    driver = start_session(hub)
    hub.advance_time(20)
    listener = RawPeer(hub)
    hub.now_s += REANNOUNCE_INTERVAL_S
    driver.session.record_activity(hub.now_s)
    assert listener.wait_for_packet().destination == driver.identity.address


def test_empty_hub_list_leaves_session_disconnected():
    session = UplinkSession(
        identity=VirtualHarness().create_identity(),
        uplink=SimpleNamespace(hub_count=0),
        random=Random(1),
        handle_ready=pytest.fail,
        now_s=0,
    )
    assert (session.get_timer(), session.get_status()["state"]) == (math.inf, "disconnected")


@pytest.mark.parametrize("working_index", [0, 2])
def test_session_backs_off_from_leaving_a_minority_hub_for_hubs_that_hang(working_index):
    hubs = [VirtualHarness(bytes([index]) * 16, peer_count=2) for index in range(3)]
    for hub in hubs[1:]:
        hubs[0].step_callbacks.append(lambda hub=hub: hub.advance_time(hubs[0].now_s - hub.now_s))
    for hub in hubs[:working_index] + hubs[working_index + 1 :]:
        hub.hub.receive_bytes = lambda *arguments: None
    driver, samples = start_session(*hubs), []
    hubs[0].step_callbacks.append(lambda: samples.append(driver.session.is_ready))
    hubs[0].advance_time(900)
    assert sum(samples) / len(samples) > 0.75
