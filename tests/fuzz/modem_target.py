"""The fuzz target of the modem drivers."""

import asyncio
import json
from contextlib import suppress
from random import Random
from unittest.mock import patch

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices import lora_modem
from ridgemesh.daemon.devices.factory import create_modem
from ridgemesh.daemon.devices.kiss import encode_kiss_frame
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.base import Node
from ridgemesh.node.config import parse_modem_address

READ_SEPARATOR = b"\xfe\xfd"
LORA_OPTIONS = "frequency_hz=869525000&bandwidth_hz=125000&power_dbm=14&spreading_factor=10&coding_rate=5"
# By URL: the hexadecimal command and data of the answers to each step of the set-up, and of later reports.
MODEM_SCRIPTS = {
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


class ModemTarget:
    """A case is a driver's index and the reads of one serial connection, which ends in a reconnection."""

    def __init__(self):
        self.accepted_count = 0
        self.seeds = [
            bytes([index]) + READ_SEPARATOR.join(map(encode_frames, [*steps, [frame, *reports], reports]))
            for index, (steps, reports) in enumerate(MODEM_SCRIPTS.values())
            for frame in ("00" + "5a" * size_bytes for size_bytes in (0, 1, 20, 255, 500, 501, 1100))
        ]

    def run_case(self, data):
        url = list(MODEM_SCRIPTS)[int.from_bytes(data[:1]) % len(MODEM_SCRIPTS)]
        with patch.object(lora_modem, "BOOT_DELAY_S", 0):
            asyncio.run(self._serve_port(url, ScriptedPort(data[1:].split(READ_SEPARATOR))))

    def check_state(self):
        """Each case has its own driver, and checks it."""

    async def _serve_port(self, url, port):
        async def open_streams():
            return port, port

        driver = NodeDriver(Random(0), lambda event: None)
        driver.start_node(CheckingNode())
        modem = create_modem(parse_modem_address(url), RadioParameters(), driver)
        with patch.object(modem, "_open_streams", open_streams), suppress(OSError):
            await modem._serve_connection()
        json.dumps(modem.get_status(), allow_nan=False)
        assert not driver.stopped.done(), driver.stopped.exception()
        self.accepted_count += driver.node.frame_count > 0


def encode_frames(hexadecimal_bodies):
    return b"".join(encode_kiss_frame(body[0], body[1:]) for body in map(bytes.fromhex, hexadecimal_bodies))
