"""No gateway asks a handheld that has a presigned path, so it sends a public call sign by itself."""

from dataclasses import replace

import pytest
from support.simulation import create_simulation
from support.traffic import assert_delivered

from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.paths.announce_store import presign_announces
from ridgemesh.node import handheld as handheld_module
from ridgemesh.node.factory import create_node
from ridgemesh.radio.handheld_network import HandheldNetwork


@pytest.mark.parametrize("writes_to_outsider", [False, True])
def test_handheld_that_defers_its_announce_still_publishes_its_call_sign(monkeypatch, writes_to_outsider):
    monkeypatch.setattr(HandheldNetwork, "is_announce_deferred", lambda self, now_s: True)
    monkeypatch.setattr(handheld_module, "_CALL_SIGN_DELAY_RANGE_S", (900, 1000), raising=False)
    identities = {}

    def create_provisioned_node(context, now_s):
        if context.role is Role.HANDHELD:
            identities[context.membership.short_address] = context.identity
        context = replace(
            context,
            is_call_sign_public=True,
            read_presigned_announces=lambda offset, size: presign_announces(identities)[offset:][:size],
        )
        return create_node(context, now_s)

    options = {"handheld_count": 5, "outsider_count": 1, "backbone": {"announces_per_s": 0.1}}
    simulation = create_simulation(node_factory=create_provisioned_node, startup_s=200, **options)
    handheld, boundary = simulation.handhelds[0], simulation.gateways[0].node.boundary
    member = boundary.channel.roster.find_member(handheld.address)
    assert boundary._announces.load_announce(member).is_presigned
    if writes_to_outsider:
        assert_delivered(simulation, handheld, simulation.outsiders[0])
    simulation.advance_time(30 if writes_to_outsider else 1000)
    announce = boundary._announces.load_announce(member)
    assert announce.is_published and announce.to_announce(member).app_data
