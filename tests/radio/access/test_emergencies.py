"""Routine frames yield to a single emergency, for a limited time."""

import pytest
from support.radio_mesh import create_settled_mesh

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind


def send_emergency(mesh, name):
    """Return once the gateway has the emergency, and so the relay's cell has heard it."""
    payload = mesh.random.randbytes(20)
    assert mesh[name].send_payload(UPLINK_ADDRESS, payload, is_emergency=True)
    for _ in range(300):
        mesh.advance_time(0.1)
        if payload in mesh["g0"].list_payloads():
            mesh.advance_time(0.2)
            return
    pytest.fail(f"the emergency of {name} did not arrive")


@pytest.fixture(params=range(3))
def mesh(request):
    return create_settled_mesh("g0-r1-h2 r1-h3 r1-h4", loss=0, seed=request.param)


def test_hidden_sender_waits_while_an_emergency_has_no_proof(mesh):
    send_emergency(mesh, "h2")
    assert not mesh.transfer_payload("h3", "g0", timeout_s=7)
    mesh.advance_time(20)
    assert len(mesh["g0"].list_payloads()) == 2


def test_proof_shortens_the_pause(mesh):
    send_emergency(mesh, "h2")
    mesh["g0"].send_packet(Packet(PacketKind.PROOF, UPLINK_ADDRESS, mesh["h2"].short_address, bytes(8), True))
    mesh["h3"].send_payload(UPLINK_ADDRESS, b"routine")
    mesh["h4"].send_payload(UPLINK_ADDRESS, b"routine")
    mesh.advance_time(7.5)
    assert any(b"routine" in frame for _, frame in mesh.frames)


def test_second_emergency_does_not_wait(mesh):
    send_emergency(mesh, "h2")
    start_s = mesh.scheduler.now_s
    send_emergency(mesh, "h3")
    assert mesh.scheduler.now_s - start_s < 5


def test_repeated_emergency_does_not_starve_routine_messages(mesh):
    send_emergency(mesh, "h2")
    mesh["h3"].send_payload(UPLINK_ADDRESS, b"routine")
    end_s = mesh.scheduler.now_s + 90
    while mesh.scheduler.now_s < end_s:
        mesh.advance_time(4)
        send_emergency(mesh, "h2")
    assert b"routine" in mesh["g0"].list_payloads()
