"""Fixtures for tests that run the provisioning commands in a temporary working directory."""

from pathlib import Path

import pytest
from support.commands import ROSTER, run_line


@pytest.fixture(autouse=True)
def enter_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)


@pytest.fixture
def nodes_directory():
    run_line("provision roster.csv d --hub 127.0.0.1:4242 --set radio.bitrate_bps=1200")
    return Path("d/nodes")
