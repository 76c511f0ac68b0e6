"""Runs the shell blocks of docs/guide/tutorial.md, with free ports in place of the documented ones."""

import os
import re
import signal
import sys
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import gpxpy
import pytest
from support.processes import TIMEOUT_S, reserve_port, start_process, wait_until

from ridgemesh.daemon.client import NodeClient

TUTORIAL = Path(__file__).parents[2] / "docs" / "guide" / "tutorial.md"


@contextmanager
def run_block(block, directory, output_path):
    """Run `block`, yield its final working directory, and then end its background processes."""
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    with (
        output_path.open("a") as output,
        start_process(
            ["sh", "-ec", f"{block}pwd"], cwd=directory, env=environment, stdout=output, process_group=0
        ) as shell,
    ):
        try:
            assert shell.wait(3 * TIMEOUT_S) == 0, block
            yield Path(output_path.read_text().splitlines()[-1])
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)


@pytest.mark.slow
def test_tutorial_leads_from_a_roster_to_a_gpx_file(tmp_path):
    text, directory, output_path = TUTORIAL.read_text(), tmp_path, tmp_path / "output.txt"
    with ExitStack() as resources:
        for port in 4242, 8001:
            text = re.sub(rf":{port}\b", f":{resources.enter_context(reserve_port())}", text)
        for block in re.findall(r"```sh\n(.*?)```", text, re.S):
            directory = resources.enter_context(run_block(block, directory, output_path))
            if "ridgemesh run" in block:
                for node_directory in directory.iterdir():
                    wait_until(NodeClient(node_directory).is_running)
        output = output_path.read_text()
        console_url = re.search(r"http://127\.0\.0\.1\S+", output)[0]
        with build_opener(ProxyHandler({})).open(console_url, timeout=TIMEOUT_S) as response:
            assert response.headers.get_content_type() == "text/html"

    assert output.count("delivered") == 3
    assert re.search(r"from Alpha 1.*\n  Radio check", output)
    (waypoint,) = gpxpy.parse((tmp_path / "search.gpx").read_text()).waypoints
    assert (waypoint.name, waypoint.latitude, waypoint.longitude) == ("Alpha 1", 46.55832, 7.83521)
