import json
import os
import subprocess
import sys
from random import Random
from typing import get_args

import pytest
from support.simulation import create_chain, create_scenario_document, create_simulation

from ridgemesh.crypto.stored_proof import parse_proof_fields
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.testbed.scenario.schema import FloodKind
from ridgemesh.testbed.sim.flash import SimulatedFlash

LOCATION = {"lat": 46.81234, "lon": -121.91234, "altitude_m": 1830, "accuracy_m": 5}


def create_send(at_s, sender, recipient, **fields):
    content = {} if "location" in fields else {"text": "Segment 3 clear"}
    return {"at_s": at_s, "type": "send", "from": sender, "to": recipient} | content | fields


def create_fault(at_s, event_type, node, duration_s, **fields):
    return {"at_s": at_s, "type": event_type, "node": node, "duration_s": duration_s} | fields


def test_command_gives_same_trace_for_same_seed_under_every_event_type(tmp_path):
    events = [
        create_send(60, "handheld0", "coordinator0", location=LOCATION),
        create_send(61, "handheld1", "outsider0"),
        create_send(62, "handheld1", "handheld0"),
        {"at_s": 63, "type": "announce_burst", "count": 200, "duration_s": 1},
        *(
            {
                "at_s": 64,
                "type": "backbone_flood",
                "kind": kind,
                "rate_per_s": 20,
                "duration_s": 5,
                "target": target,
            }
            for kind in get_args(FloodKind)
            for target in (None, "handheld0")
        ),
        create_fault(100, "crash", "gateway0", 5, disk="empty"),
        create_fault(110, "pause", "relay0", 20),
        create_fault(120, "uplink_outage", "gateway1", 40),
        {"at_s": 170, "type": "set_links", "node": "handheld1", "links": create_chain("handheld1", "relay0")},
        create_send(400, "outsider0", "handheld0"),
    ]
    document = create_scenario_document(
        gateway_count=2, relay_count=1, outsider_count=1, loss=0.1, duration_s=1200, events=events
    )
    (tmp_path / "scenario.json").write_text(json.dumps(document))
    outputs = []
    for hash_seed in "12":
        arguments = [sys.executable, "-m", "ridgemesh", "sim", "scenario.json", "--json", "--trace", "trace"]
        report = subprocess.check_output(
            arguments, cwd=tmp_path, env=os.environ | {"PYTHONHASHSEED": hash_seed}
        )
        outputs.append((json.loads(report), (tmp_path / "trace").read_text()))
    assert outputs[0] == outputs[1]
    report, trace = outputs[0]
    assert report["messages"] == {"measured": 4, "delivered": 4, "failed": 0, "pending": 0, "skipped": 0}
    submitted, shown, delivered = (
        line for line in map(json.loads, trace.splitlines()) if line.get("index") == 0
    )
    assert (submitted["at_s"], shown["node"], shown["location"]) == (60, "coordinator0", LOCATION)
    assert delivered["scheme"] == "bls12381" and parse_proof_fields(delivered).verify_signature()


def test_report_counts_only_measured_messages_and_treats_unproven_as_late():
    events = [
        create_send(100, "handheld0", "coordinator0"),
        create_fault(150, "crash", "coordinator1", 1000),
        create_send(200, "handheld0", "coordinator0", priority="emergency"),
        create_send(200, "coordinator0", "outsider0"),
        create_send(210, "coordinator0", "coordinator1", expiry_s=60),
        create_send(220, "coordinator0", "coordinator1"),
        create_send(230, "coordinator1", "handheld0"),
        create_send(240, "handheld0", "coordinator0", text="x" * 5000),
        create_send(300, "handheld0", "coordinator0"),
    ]
    links = create_chain("gateway0", "relay0", "relay1", "handheld0")
    report = create_simulation(
        links=links,
        coordinator_count=2,
        outsider_count=1,
        warmup_s=200,
        duration_s=100,
        drain_s=200,
        events=events,
    ).run_scenario()
    assert report["messages"] == {"measured": 4, "delivered": 2, "failed": 1, "pending": 1, "skipped": 2}
    assert (report["on_time_share"], report["time_to_proof_s"]["p95"], report["violations"]) == (
        0.5,
        None,
        [],
    )
    assert [(g["measured"], g["on_time_share"]) for g in report["groups"].values()] == [(1, 1)] * 3


def test_airtime_figures_match_trace():
    simulation = create_simulation(events=[create_send(60, "handheld0", "coordinator0")])
    airtimes_s = dict.fromkeys(simulation.nodes, 0)
    for line in simulation.read_trace("transmitted"):
        airtimes_s[line["node"]] += 0.16 + len(line["frame"]) * 0.004
    report = simulation.create_report()
    assert all(report["airtime_s"].values())
    assert sum(report["airtime_s"].values()) == pytest.approx(sum(airtimes_s.values()))
    assert report["max_duty_cycle"] == pytest.approx(max(airtimes_s.values()) / 120, abs=1e-5)


def test_every_gateway_filters_the_load_and_counts_survive_restart():
    simulation = create_simulation(gateway_count=2, backbone={"announces_per_s": 0})
    idle_count = simulation.create_report()["backbone"]["dropped"]
    simulation.apply_event("announce_burst", count=1000, duration_s=1)
    simulation.advance_time(2)
    simulation.apply_event("crash", node="gateway0", duration_s=1)
    simulation.advance_time(2)
    assert 2000 <= simulation.create_report()["backbone"]["dropped"] - idle_count < 2020


def test_paused_sender_submits_after_the_last_overlapping_pause():
    events = [
        create_fault(100, "pause", "handheld0", 50),
        create_fault(110, "pause", "handheld0", 190),
        create_send(115, "handheld0", "coordinator0"),
    ]
    simulation = create_simulation(events=events, startup_s=400)
    assert [line["at_s"] for line in simulation.read_trace("submitted")] == [300]
    assert not [
        t for t in simulation.read_trace("transmitted") if t["node"] == "handheld0" and 110 < t["at_s"] < 300
    ]
    assert simulation.create_report()["time_to_proof_s"]["p50"] > 185


@pytest.mark.parametrize(("disk", "expected"), [("keep", b"new"), ("stale", b"old"), ("empty", bytes(3))])
def test_crash_selects_disk(disk, expected):
    simulation = create_simulation(
        events=[create_fault(1300, "crash", "gateway0", 5, disk=disk)], startup_s=99
    )
    host = simulation.hosts["gateway0"]
    for data in b"old", b"new":
        host.flash.write(999_990, data)
        host.flash.sync()
        simulation.advance_time(2)
    simulation.advance_time(1200)
    assert host.flash.read(999_990, 3) == expected


def test_power_loss_discards_or_tears_unsynced_writes():
    outcomes = set()
    for seed in range(50):
        flash = SimulatedFlash()
        flash.write(0, b"aaaa")
        flash.sync()
        flash.write(1, b"bb")
        flash.lose_power(Random(seed))
        outcomes.add(flash.read(0, 4))
    assert outcomes == {b"aaaa", b"abaa", b"aaba"}


def test_clocks_have_own_offset_and_bounded_drift():
    simulation = create_simulation(startup_s=0)
    offsets_s = [host.now_s for host in simulation.hosts.values()]
    simulation.advance_time(100)
    drifts_s = [
        h.now_s - offset_s - 100 for h, offset_s in zip(simulation.hosts.values(), offsets_s, strict=True)
    ]
    assert len(set(offsets_s)) == len(offsets_s)
    assert all(0 < abs(drift_s) <= 0.005 for drift_s in drifts_s)


def test_message_is_delivered_over_plain_tncs_after_hub_restart():
    simulation = create_simulation(relay_count=1, is_plain_tnc=True)
    simulation.runner.backbone.restart_hub()
    sender = simulation.handhelds[0]
    message_id = sender.send_text(simulation.coordinators[0].address, "Copy")
    simulation.wait_until(lambda: sender.get_status(message_id) is MessageStatus.DELIVERED, timeout_s=600)
    simulation.assert_promises_kept()


def test_message_survives_gateway_restart():
    simulation = create_simulation(seed=7, relay_count=1)
    sender = simulation.handhelds[0]
    message_id = sender.send_text(simulation.coordinators[0].address, "Segment 3 clear")
    simulation.apply_event("crash", node="gateway0", duration_s=5, disk="empty")
    simulation.advance_time(600)

    assert sender.get_status(message_id) is MessageStatus.DELIVERED
    simulation.assert_promises_kept()
