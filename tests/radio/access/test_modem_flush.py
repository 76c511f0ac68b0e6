"""A node loses no frame in its modem, and a gateway keeps its channel, while the carrier stays busy."""

from itertools import count, pairwise
from unittest.mock import patch

import pytest
from support.busy_district import create_district, create_links, wait_until_proven
from support.radio_mesh import create_settled_mesh

from ridgemesh.testbed.sim.medium import SimulatedModem
from ridgemesh.testbed.sim.modems import SimulatedMeshCoreModem

BUSY_DURATION_S = 400


def keep_carrier_busy(modem):
    """Collided frames keep the carrier busy, and never reach the host."""
    return patch.object(modem, "_is_channel_busy", return_value=True)


def send_payloads(mesh, sender, destination):
    for index in range(BUSY_DURATION_S // 10):
        mesh[sender].send_payload(destination, index.to_bytes(30), is_emergency=index % 2 == 0)
        mesh.advance_time(10)


@pytest.mark.parametrize("is_plain_tnc", [False, True])
@pytest.mark.parametrize("name", ["g0", "r1", "h2"])
def test_busy_carrier_does_not_overflow_the_modem(name, is_plain_tnc):
    mesh = create_settled_mesh("g0-r1-h2", is_plain_tnc=is_plain_tnc, loss=0)
    modem = mesh[name].modem
    modem.queue_frames_max = SimulatedModem.queue_frames_max if is_plain_tnc else 1
    first_count = modem.counters["transmitted"]
    with keep_carrier_busy(modem):
        send_payloads(mesh, name, mesh["h2"].short_address if name == "g0" else 0)
    assert not modem.counters["queue_full"]
    assert modem.counters["transmitted"] > first_count + SimulatedModem.queue_frames_max


@pytest.mark.parametrize(("is_plain_tnc", "gap_max_s"), [(False, 20), (True, 90)])
def test_busy_carrier_does_not_lock_a_gateway_out(is_plain_tnc, gap_max_s):
    mesh = create_settled_mesh("g0-h1", is_plain_tnc=is_plain_tnc, loss=0)
    times_s = [mesh.scheduler.now_s]
    mesh.medium.record_transmission = lambda name, frame: (
        name == "g0" and times_s.append(mesh.scheduler.now_s)
    )
    with keep_carrier_busy(mesh["g0"].modem):
        send_payloads(mesh, "g0", mesh["h1"].short_address)
    times_s.append(mesh.scheduler.now_s)
    assert max(later_s - earlier_s for earlier_s, later_s in pairwise(times_s)) < gap_max_s


def test_carrier_sense_returns_after_a_flush():
    mesh = create_settled_mesh("g0-h1", loss=0)
    modem = mesh["g0"].modem
    with keep_carrier_busy(modem):
        assert mesh.transfer_payload("g0", "h1", timeout_s=10)
    assert modem.full_duplex
    assert mesh.transfer_payload("g0", "h1")
    assert not modem.full_duplex and modem.persistence == 127


def test_meshcore_loses_no_frame_that_waits_from_its_boot_on():
    """Its queue holds one frame, and idle slots restart the firmware's own timeout."""
    attempt_access, slot_counter = SimulatedMeshCoreModem._attempt_access, count()

    def lose_slot(modem, now_s):
        if modem.name != "gateway0" or modem.full_duplex:
            attempt_access(modem, now_s)
        else:
            next(slot_counter)
            modem._schedule_access(0.5)

    with patch.object(SimulatedMeshCoreModem, "_attempt_access", lose_slot):
        simulation = create_district(links=create_links([2], ["gateway0"]), modem="meshcore")
        for handheld in simulation.handhelds:
            handheld.send_text(simulation.coordinators[0].address, "Segment clear")
        wait_until_proven(simulation)
    assert next(slot_counter) > 0
    assert not simulation.runner.medium.modems["gateway0"].counters["queue_full"]
