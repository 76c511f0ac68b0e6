"""Mistakes on the command line of the testbed's commands."""

import json
from pathlib import Path

import pytest
from support.commands import read_tree, run_line
from support.simulation import create_scenario_document


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("scenario.json").write_text(json.dumps(create_scenario_document(duration_s=0)))
    Path("earlier").write_text("The result of an earlier run.")


@pytest.mark.parametrize(
    ("command_line", "message"),
    [
        ("sim scenario.json --trace ./scenario.json", "is also an input"),
        ("sim scenario.json --report scenario.json", "is also an input"),
        ("sim scenario.json --trace earlier --report earlier", "or the other output"),
        ("cluster scenario.json --trace scenario.json", "is also an input"),
        ("capacity scenario.json --report scenario.json", "is also an input"),
        ("sim absent.json --report earlier", "cannot read absent.json"),
        ("capacity --seeds x --report earlier", "not a list of integers"),
        ("sim scenario.json --report absent/page.html", "cannot write absent/page.html"),
        ("sim scenario.json --duty-cycle nan", "'nan' is not a number"),
        ("capacity --resolution nan", "'nan' is not a number"),
    ],
)
def test_refused_command_changes_no_file(command_line, message):
    files = read_tree()
    assert message in run_line(command_line, expected_status=2)
    assert read_tree() == files


def test_dash_selects_standard_output():
    assert "<!doctype html>" in run_line("sim scenario.json --report -")
    assert not Path("-").exists()


@pytest.mark.slow
def test_capacity_reads_quoted_numbers_and_padded_choices_like_clean_ones():
    district = "--relays 2 --gateways 1 --handhelds 4 --coordinators 1 --outsiders 0"
    text = run_line(f"scenario {district} --faults --warmup 20 --duration 70 --drain 0")
    Path("clean.json").write_text(text)
    typed_text = json.dumps(json.loads(text, parse_float=str, parse_int=str) | {"format": 1})
    Path("typed.json").write_text(typed_text.replace('"gateway"', '" Gateway "').replace('"send"', '"send "'))
    search = "--seeds 1 --start-load 200 --resolution 1000 --uplink-candidates 1 --json"
    assert run_line(f"capacity typed.json {search}") == run_line(f"capacity clean.json {search}")
