"""Runs the provisioning commands, and the nodes that they create in the working directory's `d/nodes`."""

import re
import shlex
import subprocess
from contextlib import contextmanager
from pathlib import Path

from click.testing import CliRunner
from support.processes import start_command, wait_until

from ridgemesh.cli.main import main
from ridgemesh.daemon.client import NodeClient

ROSTER = (
    "call sign,role,team\nAlpha 1,handheld,Alpha\nLost,handheld,ALPHA\nNorth,gateway,\nBase,coordinator,\n"
)


def run_line(command_line, expected_status=0):
    result = CliRunner().invoke(main, shlex.split(command_line), catch_exceptions=False)
    assert result.exit_code == expected_status, result.output
    return result.output


def read_tree():
    return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file()}


@contextmanager
def run_directory(name, **options):
    with start_command("run", f"d/nodes/{name}", **options):
        client = NodeClient(Path("d/nodes", name))
        wait_until(client.is_running)
        yield client


@contextmanager
def run_hub():
    """Yield the hub's address."""
    with start_command("hub", "--listen", "127.0.0.1:0", stderr=subprocess.PIPE) as hub:
        yield re.search(r"127\.0\.0\.1:\d+", hub.stderr.readline())[0]
