"""A proof's last hop has no acknowledgement, so the handheld must detect its loss."""

import pytest
from support.busy_district import create_district, create_links
from support.traffic import assert_delivered, list_transmissions

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.wire.frame import extract_packets


@pytest.mark.slow
@pytest.mark.parametrize("index", [0, 1], ids=["below_gateway", "below_relay"])
@pytest.mark.parametrize("loss_count", [0, 1, 2])
def test_lost_proof_is_repeated_on_its_last_hop_only(index, loss_count):
    routers = ["gateway0", "relay0"]
    simulation = create_district(links=create_links([1, 1], routers, loss=0))
    handheld, lost_frames = simulation.handhelds[index], []
    receive_frame = handheld.host.receive_frame

    def drop_proof_frames(frame, margin_db):
        packets = {(packet.kind, packet.destination) for packet in extract_packets(frame)}
        is_proof = (PacketKind.PROOF, handheld.host.membership.short_address) in packets
        if is_proof and len(lost_frames) < loss_count:
            lost_frames.append(frame)
        else:
            receive_frame(frame, margin_db)

    handheld.host.receive_frame = drop_proof_frames
    assert_delivered(simulation, handheld, simulation.coordinators[0])
    simulation.advance_time(200)

    sends = [(hop.packet.kind, item.node) for item in list_transmissions(simulation) for hop in item.hops]
    proof_senders = [name for kind, name in sends if kind is PacketKind.PROOF]
    assert [name for name in proof_senders if name != routers[index]] == routers[:index]
    assert len(lost_frames) == loss_count
    assert proof_senders.count(routers[index]) == 1 + loss_count
    # The handheld asks for each further copy by repeating its message, which goes no further than its relay.
    message_senders = [name for kind, name in sends if kind is PacketKind.MESSAGE]
    assert sorted(message_senders) == [handheld.name] * (1 + loss_count) + routers[1 : 1 + index]
    simulation.assert_promises_kept()
