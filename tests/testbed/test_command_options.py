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
