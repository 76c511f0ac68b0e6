import gzip
import hashlib
import json
import math
import re

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st
from support.simulation import create_scenario_document

from ridgemesh.cli.main import main
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import load_scenario, parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

SEND = {"at_s": 1, "type": "send", "from": "handheld0", "to": "coordinator0", "text": "Copy"}
LOCATION = {"lat": 46, "lon": 7, "altitude_m": 0, "accuracy_m": 5}
CRASH = {"at_s": 1, "type": "crash", "node": "handheld0", "duration_s": 5, "disk": "keep"}
FLOOD = {
    "at_s": 1,
    "type": "backbone_flood",
    "kind": "data",
    "rate_per_s": 1,
    "duration_s": 1,
    "target": None,
}
SMALL_OPTIONS = "--seed 5 --relays 6 --gateways 2 --handhelds 20 --outsiders 3 --faults"


@pytest.mark.parametrize(
    ("options", "expected_digest"),
    [
        ("", "925781e1f14ce95a"),
        (SMALL_OPTIONS, "b322ac07f208e50a"),
        (f"{SMALL_OPTIONS} --moves", "2e36ae580eda949e"),
        (f"{SMALL_OPTIONS} --fading", "2e6fb596707611ee"),
        (f"{SMALL_OPTIONS} --field", "ec18e2fa4da87a3f"),
        (f"{SMALL_OPTIONS} --field --command", "bd7f3fc2669664de"),
        pytest.param("--field", "c85ca30508ab7be7", marks=pytest.mark.slow),
        ("--seed 6 --relays 5 --gateways 5 --handhelds 7 --outsiders 0 --dense", "a66f232ee4e9fa17"),
    ],
)
def test_generator_reproduces_reference_scenarios(options, expected_digest):
    result = CliRunner().invoke(main, f"scenario {options}")
    assert hashlib.sha256(result.stdout_bytes).hexdigest()[:16] == expected_digest


@pytest.mark.parametrize(
    ("crowd", "expected_count", "distance_km_max"),
    [("area", 42, 7.6), ("gateway", 30, 6), ("staging", 30, 0.3)],
)
def test_crowd_is_around_the_first_gateway(crowd, expected_count, distance_km_max):
    options = GeneratorOptions(relays=20, gateways=3, handhelds=60, duration=0, crowd=crowd)
    scenario = parse_scenario(generate_scenario(options))
    points = {name: (lat * 111.2, lon * 76.1) for name, (lat, lon) in scenario.coordinates.items()}
    center = points[scenario.get_names(Role.GATEWAY)[0]]
    distances_km = [math.dist(center, points[name]) for name in scenario.get_names(Role.HANDHELD)]
    assert options.crowd_size == expected_count
    assert max(distances_km[:expected_count]) < distance_km_max < max(distances_km[expected_count:])


def test_plain_and_compressed_files_load_identically(tmp_path):
    paths = tmp_path / "a.json", tmp_path / "a.json.gz"
    for path in paths:
        CliRunner().invoke(main, f"scenario {SMALL_OPTIONS} -o {path}")
    paths[0].write_text(paths[0].read_text(), encoding="utf-8-sig")
    assert load_scenario(paths[0]) == load_scenario(paths[1])


def test_null_duty_cycle_is_the_default():
    document = create_scenario_document(radio={"duty_cycle_percent": None})
    assert parse_scenario(document) == parse_scenario(create_scenario_document())


def test_other_spellings_of_numbers_and_choices_give_the_same_scenario():
    document = create_scenario_document(events=[SEND])
    variant = document | {"format": 1.0, "events": [SEND | {"at_s": "1", "type": " Send "}]}
    assert parse_scenario(variant) == parse_scenario(document)


def test_generator_refuses_more_gateways_than_relays():
    result = CliRunner().invoke(main, "scenario --relays 3")
    assert result.exit_code == 2
    assert "gateways=12 exceeds relays=3" in result.output


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"format": 2}, "scenario.format is 2, expected 1"),
        ({"warmup_s": float("nan")}, "scenario.warmup_s is nan"),
        ({"events": [SEND | {"shared": True}]}, "from is 'handheld0', expected the name of a coordinator"),
        ({"events": [SEND | {"type": "sos", "from": "gateway0"}]}, "expected the name of a handheld in"),
        ({"radio": {}}, "scenario.radio.bitrate_bps is missing"),
        ({"nodes": [{"name": "a", "role": "relay"}] * 2}, "nodes[1].name is 'a', expected a unique"),
        ({"links": [["handheld0", "coordinator0", 9, 0]]}, "links[0].b is 'coordinator0'"),
        ({"links": [["handheld0", "gateway0", 9, 2]]}, "links[0].loss is 2, expected a number from 0 to 1"),
        ({"links": [["handheld0", "gateway0", 9, 0], ["gateway0", "handheld0", 8, 0]]}, "links[1] repeats"),
        ({"links": [["handheld0", "gateway0", 9, 0, 9]]}, "expected [a, b, margin_db, loss] or"),
        ({"links": [["handheld0", "gateway0", 9, 0, 9, 2]]}, "links[0].reverse_loss is 2"),
        (
            {"links": [["handheld0", "gateway0", 9, 0, 8, 0], ["gateway0", "handheld0", 8, 0]]},
            "links[1] repeats",
        ),
        ({"links": [["handheld0"]]}, "links[0] is ['handheld0'], expected [a, b, margin_db, loss] or"),
        ({"events": [SEND | {"location": {"lat": 1}}]}, "events[0].location.lon is missing"),
        ({"events": [SEND | {"priority": "high"}]}, "priority is 'high', expected one of emergency, normal"),
        ({"events": [SEND | {"text": "\ud800"}]}, "Unicode"),
        ({"modem": "lora"}, "scenario.modem is 'lora', expected one of"),
        ({"fading": {}}, "scenario.fading.relay_shadowing_db is missing"),
        ({"extra_preamble_s": -1}, "scenario.extra_preamble_s is -1"),
        ({"events": [SEND, SEND | {"to": "nobody"}]}, "events[1].to is 'nobody'"),
        ({"events": [SEND | {"location": LOCATION}]}, "exactly one of text and location"),
        ({"events": [CRASH | {"disk": "empty"}]}, "events[0].disk is 'empty', expected keep"),
        ({"events": [CRASH | {"type": "uplink_outage"}]}, "events[0].node is 'handheld0'"),
    ],
)
def test_invalid_field_is_named(changes, expected_message):
    with pytest.raises(InputError, match=re.escape(expected_message)):
        parse_scenario(create_scenario_document() | changes)


@pytest.mark.parametrize(
    ("name", "data", "expected_message"),
    [
        ("a.json", b"{", "not valid JSON"),
        ("a.json", b"[" * 100_000, "not valid JSON"),
        ("a.json", b"[]", "expected an object"),
        ("a.json.gz", gzip.compress(json.dumps(SEND).encode())[:30], "cannot read"),
    ],
    ids=["truncated", "nested", "list", "truncated gzip"],
)
def test_unreadable_file_is_an_input_error(tmp_path, name, data, expected_message):
    (tmp_path / name).write_bytes(data)
    result = CliRunner().invoke(main, ["sim", str(tmp_path / name)])
    assert result.exit_code == 2
    assert expected_message in result.output


@pytest.mark.slow
@settings(derandomize=True, max_examples=200, deadline=None)
@given(
    st.sampled_from([(event, key) for event in (SEND, CRASH, FLOOD) for key in event]),
    st.none() | st.integers() | st.floats() | st.text(max_size=3) | st.lists(st.none()) | st.just({}),
)
def test_any_field_value_is_accepted_or_named(field, value):
    event, key = field
    try:
        assert len(parse_scenario(create_scenario_document(events=[event | {key: value}])).events) == 1
    except InputError as error:
        assert "scenario.events[0]" in str(error)


def test_frequencies_and_loss_block_reach_the_nodes_and_the_medium():
    options = GeneratorOptions(relays=2, gateways=1, handhelds=2, duration=0, frequencies=8, loss_block=64)
    simulator = Simulator(parse_scenario(generate_scenario(options)))
    medium = simulator.runner.medium
    assert simulator.scenario.radio.frequency_count == medium.parameters.frequency_count == 8
    assert medium.loss_block_bytes == 64


@pytest.mark.parametrize("command", ["sim", "cluster"])
@pytest.mark.parametrize("option", ["--plain-tnc", "--modem rnode"])
def test_frequencies_are_refused_for_a_modem_that_cannot_retune(tmp_path, command, option):
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(create_scenario_document()))
    result = CliRunner().invoke(main, f"{command} {path} --frequencies 8 {option}")
    assert result.exit_code == 2
    assert "8 frequencies require a retune" in result.output
