"""An announce that provisioning has signed gives an idle handheld a hub path without any airtime."""

from functools import partial
from unittest.mock import Mock

import pytest
from support.commands import run_line
from support.gateway_rig import Rig

from ridgemesh.core import payloads
from ridgemesh.gateway.paths.announce_store import AnnounceStore
from ridgemesh.node.directory import load_node, read_presigned_announces
from ridgemesh.testbed.sim.flash import SimulatedFlash


def create_idle_rig(**options):
    rig = Rig(gateway_count=1, has_presigned_announces=True, **options)
    for handheld in rig.handhelds:
        rig.gateways[0].attach_handheld(handheld, sends_announce=False)
    return rig, rig.gateways[0]


def test_every_attached_handheld_gets_a_path_without_a_request():
    rig, gateway = create_idle_rig(handheld_count=60)
    rig.advance_time(180)
    assert all(rig.hub.get_path_connection(rig.identities[handheld].address) for handheld in rig.handhelds)
    assert gateway.list_payloads(payloads.AnnounceRequest) == []


@pytest.mark.parametrize("is_call_sign_public", [False, True])
def test_first_own_announce_is_no_restart_and_is_published_only_for_a_call_sign(is_call_sign_public):
    rig, gateway = create_idle_rig()
    rig.advance_time(90)
    handheld, gateway.updates = rig.roster.get_member(rig.handhelds[0]), Mock()
    name = handheld.call_sign if is_call_sign_public else None
    gateway.deliver_payload(handheld.short_address, rig.sign_announce(handheld.short_address, name))
    rig.advance_time(20)
    gateway.updates.record_restart.assert_not_called()
    announce = rig.hub.federation.select_path(handheld.address).announce
    assert bool(announce.emission_time_s) == bool(announce.app_data) == is_call_sign_public


def test_provisioned_gateway_has_the_announce_of_each_handheld(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "roster.csv").write_text("call sign,role\nann,handheld\nnorth,gateway\nbase,coordinator\n")
    run_line("provision roster.csv district --hub 127.0.0.1:4242 --modem kiss+tcp://127.0.0.1:8001")
    node = load_node(tmp_path / "district/nodes/north")
    store = AnnounceStore(SimulatedFlash(), partial(read_presigned_announces, node.layout))
    for member in node.membership.roster:
        store.save_presigned_announce(member)
    assert [member.call_sign for member in node.membership.roster if store.load_announce(member)] == ["ann"]


@pytest.mark.parametrize("content", [b"", b"\1" * 150, b"\1" * 10_000], ids=["empty", "short", "corrupt"])
def test_damaged_presigned_announce_is_not_stored(content):
    rig, store = (
        Rig(gateway_count=0),
        AnnounceStore(SimulatedFlash(), lambda offset, size: content[offset:][:size]),
    )
    member = rig.roster.get_member(rig.handhelds[0])
    store.save_presigned_announce(member)
    assert store.load_announce(member) is None


@pytest.mark.parametrize("writes_to_outsider", [True, False])
def test_gateway_that_lost_a_handhelds_own_announce_asks_for_it(writes_to_outsider):
    """Only that one can have a public call sign."""
    rig, gateway = create_idle_rig()
    rig.advance_time(90)
    handheld = rig.handhelds[0]
    if writes_to_outsider:
        gateway.deliver_payload(handheld, payloads.PathRequest(bytes(16)))
    rig.advance_time(20 if writes_to_outsider else 1200)
    assert rig.hub.federation.select_path(rig.identities[handheld].address).announce.emission_time_s


def test_requests_for_own_announces_skip_a_handheld_that_is_off_and_end():
    rig, gateway = create_idle_rig(handheld_count=3)
    silent_handheld, *others = rig.handhelds
    del rig.serving_gateways[silent_handheld]
    rig.advance_time(1500)
    assert sorted(packet.destination for packet in gateway.radio_packets) == [silent_handheld, *others]


@pytest.mark.parametrize(("attribute", "value"), [("queued_bytes", 1), ("busy_share", 0.2)])
def test_request_for_an_own_announce_waits_for_an_idle_radio(attribute, value):
    rig, gateway = create_idle_rig(handheld_count=1)
    setattr(gateway, attribute, value)
    rig.advance_time(1000)
    assert gateway.radio_packets == []
    setattr(gateway, attribute, 0)
    rig.advance_time(70)
    assert len(gateway.list_payloads(payloads.AnnounceRequest)) == 1
