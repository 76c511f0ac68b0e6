import asyncio
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import click
import pytest
from support.processes import TIMEOUT_S, run_command, start_command, wait_until

from ridgemesh.cli import demo as demo_command
from ridgemesh.daemon.search_client import SearchClient
from ridgemesh.testbed.cluster.demo import DEMO_STAGES

pytestmark = pytest.mark.slow

REPOSITORY = Path(__file__).parents[2]


def run_tool(directory, *arguments):
    result = subprocess.run(arguments, cwd=directory, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_wheel(directory):
    run_tool(REPOSITORY, "uv", "build", "--wheel", "--out-dir", directory)
    (wheel,) = directory.glob("*.whl")
    return wheel


def get_git_url(directory):
    return f"git+{REPOSITORY.as_uri()}"


@pytest.mark.parametrize("get_requirement", [build_wheel, get_git_url])
def test_installed_demo_runs_outside_the_checkout(tmp_path, get_requirement):
    assert shutil.which("uv"), "this test installs with uv, which is not on PATH"
    environment = tmp_path / "environment"
    run_tool(tmp_path, "uv", "venv", "--python", sys.executable, environment)
    run_tool(tmp_path, "uv", "pip", "install", "--python", environment, get_requirement(tmp_path))
    assert not re.search(
        "^(rns|lxmf)", run_tool(tmp_path, "uv", "pip", "freeze", "--python", environment), re.M
    )

    output = run_tool(tmp_path, environment / "bin" / "ridgemesh", "demo")
    assert output.count("proof verified") == sum(map(len, DEMO_STAGES))
    assert len(re.findall(r"[\d,]{5,} dropped, [1-9]\d* admitted", output)) == 2


def test_kept_demo_accepts_commands_until_interrupted():
    with start_command("demo", "--keep", stdout=subprocess.PIPE) as demo:
        directory = Path(next(line for line in demo.stdout if line.startswith("  cd ")).split()[1])
        assert (
            run_command("send", "--node", directory / "alpha", "--wait", "base", "Radio check").returncode
            == 0
        )
        assert "Radio check" in run_command("inbox", "--node", directory / "base").stdout
        client = SearchClient(directory / "base")
        wait_until(lambda: client.measure_coverage()["segments"][0]["swept_share"] > 0.1)
        assert "team Hasty" in run_command("segment", "list", "--node", directory / "base").stdout
        demo.send_signal(signal.SIGINT)
        assert demo.wait(TIMEOUT_S) == 0
    assert not directory.exists()


@pytest.mark.parametrize("submitted_at_s", [0, 40])
def test_demo_stops_waiting_for_a_proof_after_the_time_that_it_states(monkeypatch, submitted_at_s):
    scheduler = SimpleNamespace(now_s=submitted_at_s)

    async def call_api(name, request):
        scheduler.now_s += 1
        return {"message_id": "aa", "proof": None, "pending_reason": "awaiting_proof"}

    monkeypatch.setattr(demo_command, "POLL_INTERVAL_S", 0)
    cluster = SimpleNamespace(scheduler=scheduler, call_api=call_api)
    with pytest.raises(click.ClickException, match="no proof in 110 s"):
        asyncio.run(demo_command._exchange_message(cluster, "bravo", {"to": "alpha", "text": "Copy"}))
    assert scheduler.now_s - submitted_at_s == 111
