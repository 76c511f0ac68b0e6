"""A proof's last hop has no acknowledgement, so the handheld must detect its loss."""

import pytest
from support.busy_district import create_district, create_links, force_access_method, is_scheduled
from support.traffic import assert_delivered, list_transmissions

from ridgemesh.radio.frame import extract_packets
from ridgemesh.radio.packet import PacketKind


@pytest.mark.parametrize("has_schedule", [False, True], ids=["contention", "schedule"])
@pytest.mark.parametrize("index", [0, 1], ids=["below_gateway", "below_relay"])
@pytest.mark.parametrize("loss_count", [0, 1, 2])
def test_lost_proof_is_repeated_on_its_last_hop_only(monkeypatch, has_schedule, index, loss_count):
    force_access_method(monkeypatch, has_schedule)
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
    assert is_scheduled(handheld) == has_schedule
    assert_delivered(simulation, handheld, simulation.coordinators[0])
    simulation.advance_time(200)

    sends = [(hop.packet.kind, item.node) for item in list_transmissions(simulation) for hop in item.hops]
    proof_senders = [name for kind, name in sends if kind is PacketKind.PROOF]
    # A contending gateway's proof shares the frame of its acknowledgement. Without both, the handheld repeats
    # its message, and learns only from a further copy of the proof that this one needs an acknowledgement.
    lost_ack_count = 0 if has_schedule or index else loss_count
    assert [name for name in proof_senders if name != routers[index]] == routers[:index]
    assert len(lost_frames) == loss_count
    assert proof_senders.count(routers[index]) <= 1 + loss_count + bool(lost_ack_count)
    assert sends.count((PacketKind.MESSAGE, handheld.name)) == 1 + lost_ack_count
    simulation.assert_promises_kept()
