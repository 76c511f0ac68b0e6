"""Record the district that tests/upgrade opens, by running a release as real processes on loopback.

Usage: record_release_directories.py OUTPUT.tar.xz COMMAND...
COMMAND starts that release's `ridgemesh`. Record each release once, before its formats change.
"""

import json
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from ridgemesh.daemon.flash import FileFlash
from ridgemesh.gateway.paths.announce_store import AnnounceStore
from ridgemesh.node.directory import load_node

ROSTER = (
    "call sign,role,team\nBase,coordinator,Desk\nNight,coordinator,\nNorth,gateway,\n"
    "Saddle,relay,\nAlpha 1,handheld,Alpha\n"
)


def wait_for_stored_announce(nodes_directory: Path) -> None:
    """Return once the gateway's flash has the handheld's announce, which is sent at low priority."""
    gateway, handheld = (load_node(nodes_directory / name) for name in ("north", "alpha-1"))
    member = gateway.membership.roster.find_member(handheld.identity.address)
    with closing(FileFlash(gateway.layout.flash)) as flash:
        while not AnnounceStore(flash).load_announce(member):
            time.sleep(1)


def record_district(directory: Path, command: list[str]) -> None:
    def run_command(*arguments: str) -> str:
        return subprocess.check_output([*command, *arguments], cwd=directory, text=True)

    def start_command(*arguments: str) -> subprocess.Popen[str]:
        # 9cc69d4 has no `channel`, so that comes from this checkout.
        program = [sys.executable, "-m", "ridgemesh"] if arguments[0] == "channel" else command
        process = subprocess.Popen([*program, *arguments], cwd=directory, stderr=subprocess.PIPE, text=True)
        processes.callback(process.wait)
        processes.callback(process.kill)  # It leaves a write-ahead log, as a power loss does.
        return process

    def read_first_line(process: subprocess.Popen[str], pattern: str) -> str:
        assert process.stderr is not None
        return next(match[0] for line in process.stderr if (match := re.search(pattern, line)))

    with ExitStack() as processes:
        hub, channel = (
            read_first_line(start_command(name, "--listen", "127.0.0.1:0"), r"127\.0\.0\.1:\d+")
            for name in ("hub", "channel")
        )
        (directory / "roster.csv").write_text(ROSTER)
        run_command("provision", "roster.csv", "district", "--hub", hub, "--modem", f"kiss+tcp://{channel}")
        nodes = {
            name: start_command("run", f"district/nodes/{name}") for name in ("north", "base", "alpha-1")
        }
        for process in nodes.values():
            read_first_line(process, "is running")
        base, handheld = "--node=district/nodes/base", "--node=district/nodes/alpha-1"
        send_help = run_command("send", "-h")
        private, shared, own_position = (
            [option] * (option in send_help) for option in ("--private", "--shared", "--own-position")
        )
        run_command("send", handheld, "Base", "Segment 3 clear", "--wait")
        run_command("send", base, "Alpha 1", "Search segment 4", *private, "--wait")
        run_command("sos", "send", handheld, "Fall", "--location", "46.1,7.1")
        while not json.loads(run_command("sos", "list", base, "--json")):
            time.sleep(1)
        run_command("send", handheld, "Base", "--location", "46.2,7.2", *own_position, "--wait")
        wait_for_stored_announce(directory / "district/nodes")
        nodes["north"].kill()
        run_command("send", handheld, "Base", "Pending report")
        run_command("send", base, "Alpha 1", "Pending order", *shared)
    (directory / "district" / "recorded_at_s").write_text(f"{time.time()}\n")


def record_exchanged_files(directory: Path, command: list[str]) -> None:
    """Add the formats that users keep outside node directories."""
    for name, arguments in {
        "base.card": "card district/nodes/base/identity.key Base --role coordinator",
        "saddle.card": "card district/nodes/saddle/identity.key Saddle --role relay",
        "scenario.json": "scenario --handhelds 6 --relays 2 --gateways 1 --outsiders 1 --load 10",
    }.items():
        output = subprocess.check_output([*command, *arguments.split()], cwd=directory)
        (directory / "district" / name).write_bytes(output)


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def main(output_path: str, *command: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        record_district(Path(directory), list(command))
        record_exchanged_files(Path(directory), list(command))
        with tarfile.open(output_path, "w:xz") as archive:
            archive.add(Path(directory, "district"), "district", filter=remove_owner)


if __name__ == "__main__":
    main(*sys.argv[1:])
