"""Another client requests the path to a node's address without pause."""

import pytest
from support.hubs import RawPeer, SessionDriver, VirtualHarness

from ridgemesh.backbone.packet import Context, create_path_request
from ridgemesh.backbone.session import SILENCE_TIMEOUT_S


def start_flood(hub, address):
    requester = RawPeer(hub)
    hub.step_callbacks.append(lambda: requester.send_packets(create_path_request(address, hub.random)))


def test_hub_still_answers_and_rebroadcasts():
    hub = VirtualHarness()
    owner, identity = RawPeer(hub), hub.create_identity()
    start_flood(hub, identity.address)
    owner.send_announce(identity)
    owner.send_packets(create_path_request(identity.address, hub.random))
    assert owner.count_packets(context=Context.PATH_RESPONSE) == 1
    assert len(owner.find_packets(context=Context.NONE)) == 1


def test_session_stays_ready_and_reconnects(hub):
    driver = SessionDriver(hub)
    driver.wait_for_reports(1)
    start_flood(hub, driver.identity.address)
    hub.advance_time(SILENCE_TIMEOUT_S + 10)
    assert driver.session.is_ready and driver.attempt_count == 1
    driver.reset_connection()
    driver.wait_for_reports(2, timeout_s=15)


@pytest.mark.parametrize("hub", ["ours", pytest.param("stock", marks=pytest.mark.interop)], indirect=True)
def test_session_that_starts_during_the_flood_registers_at_a_quiet_hub(hub):
    driver = SessionDriver(hub, is_paced=True)
    start_flood(hub, driver.identity.address)
    driver.wait_for_reports(1, timeout_s=12)


def test_session_that_starts_during_the_flood_registers_at_a_hub_with_announces(hub):
    driver = SessionDriver(hub, is_paced=True)
    start_flood(hub, driver.identity.address)
    hub.advance_time(3.5)
    RawPeer(hub).register_identity()
    driver.wait_for_reports(1, timeout_s=12)
