"""A handheld and a gateway on two Dire Wolf TNCs, with 1200 baud AFSK audio piped between them.

Dire Wolf listens on every interface, so this module runs as a program in a new network namespace.
"""

import os
import re
import subprocess
import sys
import threading
import time
import tty
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from support.processes import (
    assert_text_is_delivered,
    provision_member,
    run_node,
    start_command,
    start_process,
    wait_until,
)

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import TcpAddress

HUB_PORT = 4242
KISS_PORT = 8001
SAMPLE_RATE_HZ = 24_000
CHUNK_S = 0.02
CHUNK_BYTES = 2 * round(SAMPLE_RATE_HZ * CHUNK_S)
RADIO = RadioParameters(bitrate_bps=1000, preamble_s=0.45)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_bytes(source, destination):
    while data := os.read(source, 4096):
        os.write(destination, data)


def create_null_modem():
    """Return the paths of two connected serial ports."""
    controllers, terminals = zip(os.openpty(), os.openpty(), strict=True)
    for terminal in terminals:
        tty.setraw(terminal)
    start_thread(copy_bytes, *controllers)
    start_thread(copy_bytes, *reversed(controllers))
    return map(os.ttyname, terminals)


def stream_audio(source, process):
    """Play `source` to `process` in real time. Silence between frames clears its carrier detection."""
    with suppress(BrokenPipeError, ValueError):
        while True:
            samples = b""
            with suppress(BlockingIOError):
                samples = os.read(source, CHUNK_BYTES)
            os.write(process.stdin.fileno(), samples.ljust(CHUNK_BYTES, b"\0"))
            time.sleep(CHUNK_S)


@contextmanager
def run_direwolf(directory, kiss_settings):
    """Yield the process, which reads audio on standard input, and a descriptor with its output audio."""
    directory.mkdir()
    os.mkfifo(directory / "audio")
    audio_output = os.open(directory / "audio", os.O_RDWR | os.O_NONBLOCK)
    (directory / "alsa.conf").write_text(
        'pcm.radio { type file; slave.pcm { type null }; file "audio"; format "raw" }\n'
    )
    (directory / "direwolf.conf").write_text(
        f"ADEVICE stdin radio\nARATE {SAMPLE_RATE_HZ}\nMYCALL N0CALL\nAGWPORT 0\n{kiss_settings}\n"
    )
    environment = os.environ | {"ALSA_CONFIG_PATH": str(directory / "alsa.conf")}
    command = ["stdbuf", "-oL", "direwolf", "-t", "0", "-q", "d", "-c", "direwolf.conf"]
    with (
        (directory / "log").open("w") as log,
        start_process(command, cwd=directory, env=environment, stdin=subprocess.PIPE, stdout=log) as process,
    ):
        yield process, audio_output


def exchange_messages(directory, options):
    assert not re.search(r"[<,]UP[,>]", subprocess.check_output(["ip", "link"], text=True)), (
        "not a new namespace"
    )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    hub = TcpAddress("127.0.0.1", HUB_PORT)
    tnc_port, host_port = create_null_modem()
    with ExitStack() as resources:
        enter_context = resources.enter_context
        tcp_tnc, tcp_audio = enter_context(run_direwolf(directory / "tcp", f"KISSPORT {KISS_PORT}"))
        serial_tnc, serial_audio = enter_context(
            run_direwolf(directory / "serial", f"KISSPORT 0\nSERIALKISS {tnc_port} 9600")
        )
        start_thread(stream_audio, tcp_audio, serial_tnc)
        start_thread(stream_audio, serial_audio, tcp_tnc)
        enter_context(start_command("hub", "--listen", hub))
        enter_context(start_command("run", provision_member(directory / "base", "Base", HUB_PORT)))
        tcp_url = f"kiss+tcp://127.0.0.1:{KISS_PORT}?{options}"
        enter_context(run_node(directory / "gateway", "North", tcp_url, radio=RADIO, hubs=(hub,)))
        serial_url = f"kiss+serial://{host_port}?baud=9600&{options}"
        handheld = enter_context(run_node(directory / "handheld", "Team 1", serial_url, radio=RADIO))
        base = NodeClient(directory / "base")
        wait_until(base.is_running)

        assert_text_is_delivered(handheld, base, "Segment 3 clear")
        assert_text_is_delivered(base, handheld, "Copy, continue")


if __name__ == "__main__":
    exchange_messages(Path(sys.argv[1]), sys.argv[2])
