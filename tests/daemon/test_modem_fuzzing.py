"""Arbitrary bytes from a serial port end in frames for the node or in a reconnection, never in a crash.

`FUZZ_CASE_COUNT=2000000 pytest tests/daemon/test_modem_fuzzing.py` runs more cases of each driver.
"""

import asyncio
import json
import os
from collections import Counter
from random import Random

import pytest

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices import lora_modem
from ridgemesh.daemon.devices.factory import create_modem
from ridgemesh.daemon.devices.kiss import encode_kiss_frame
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.base import Node
from ridgemesh.node.config import parse_modem_address

CASE_COUNT = int(os.environ.get("FUZZ_CASE_COUNT", 600))
LORA_OPTIONS = "frequency_hz=869525000&bandwidth_hz=125000&power_dbm=14&spreading_factor=10&coding_rate=5"
# By URL: the hexadecimal command and data of the answers to each step of the set-up, and of later reports.
DIALOGUES = {
    "kiss+serial:///tty": ([], ["24f6", "0f01"]),
    "kiss+serial:///tty?min_frame_bytes=15": ([], ["24f6", "0f01"]),
    "kiss+serial:///tty?ax25_source=N0CALL": ([], ["24f6", "0f01"]),
    f"rnode:///tty?{LORA_OPTIONS}": (
        [["0846", "500150"], ["0600"], ["0133d3e608", "020001e848", "030e", "040a", "0505", "0601"]],
        ["2335", "2428", "24d7", "270150", "0601"],
    ),
    f"meshcore:///tty?{LORA_OPTIONS}": (
        [["06910200"], ["06f0", "068b08e6d33348e801000a05", "068c0e"]],
        ["06f92898", "06f801", "06f107", "06930410", "068b08e6d33348e801000a05"],
    ),
}


class CheckingNode(Node):
    frame_count = 0

    def receive_radio_frame(self, frame, margin_db, now_s):
        assert type(frame) is bytes and len(frame) <= RadioParameters().mtu_bytes
        assert margin_db is None or -32 <= margin_db < 32
        self.frame_count += 1


class ScriptedPort:
    """Both streams of a connection, whose reads return `chunks` and then end."""

    def __init__(self, chunks):
        self._chunks = filter(None, chunks)
        self.transport = self

    async def read(self, size_bytes):
        return next(self._chunks, b"")

    def write(self, data):
        assert type(data) is bytes

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def abort(self):
        pass


def mutate_bytes(data, random, probability):
    while random.random() < probability:
        start = random.randint(0, len(data))
        insertion = random.choice(
            [b"", b"\xc0", b"\xdb", b"\xff", b"\0", random.randbytes(random.randint(1, 3))]
        )
        data = data[:start] + insertion + data[start + random.choice([0, 1, 1, 4, 600]) :]
    return data


def generate_chunks(setup_steps, reports, random):
    def encode_frames(bodies, probability):
        bodies = (mutate_bytes(bytes.fromhex(body), random, probability) for body in bodies)
        data = b"".join(encode_kiss_frame(body[0], body[1:]) for body in bodies if body)
        return mutate_bytes(data, random, probability)

    for step in setup_steps:
        yield encode_frames(step, 0.05)
    for _ in range(random.randint(1, 10)):
        frame = "00" + random.randbytes(random.choice([0, 1, 20, 255, 500, 501, 1100])).hex()
        data = encode_frames(random.choices([frame, random.randbytes(3).hex(), *reports], k=4), 0.3)
        index = random.randint(0, len(data))
        yield from (data[:index], data[index:])


@pytest.mark.parametrize("url", DIALOGUES)
def test_driver_survives_mutated_input(url, monkeypatch):
    async def open_streams():
        port = ScriptedPort(generate_chunks(*DIALOGUES[url], random))
        return port, port

    async def run_cases():
        driver, outcomes = NodeDriver(random), Counter()
        driver.start_node(CheckingNode())
        modem = create_modem(parse_modem_address(url), RadioParameters(), driver)
        monkeypatch.setattr(modem, "_open_streams", open_streams)
        for _ in range(CASE_COUNT):
            try:
                await modem._serve_connection()
                outcomes["closed"] += 1
            except OSError:
                outcomes["refused"] += 1
            json.dumps(modem.get_status(), allow_nan=False)
            assert not driver.stopped.done(), driver.stopped.exception()
        assert outcomes["closed"] and driver.node.frame_count > CASE_COUNT / 4
        assert bool(outcomes["refused"]) == (not url.startswith("kiss"))

    random = Random(url)
    monkeypatch.setattr(lora_modem, "BOOT_DELAY_S", 0)
    asyncio.run(run_cases())
