"""Serial KISS and RNode drivers, against pseudo-terminals."""

import asyncio
from random import Random
from unittest.mock import Mock

import pytest
from support.processes import TIMEOUT_S, assert_text_is_delivered, provision_member, run_node, wait_until
from support.serial_devices import RNode, SerialTnc

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon import rnode
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.encapsulation import create_encapsulation
from ridgemesh.node.base import Node
from ridgemesh.node.config import TcpAddress, parse_modem_address
from ridgemesh.node.modem_settings import ModemSettings

LORA_OPTIONS = "frequency_hz=869525000&bandwidth_hz=125000&power_dbm=14&spreading_factor=10&coding_rate=5"
SETUP_COMMANDS = [
    (0x08, b"\x73"),
    (0x50, b"\x00"),
    (0x01, bytes.fromhex("33d3e608")),
    (0x02, bytes.fromhex("0001e848")),
    (0x03, b"\x0e"),
    (0x04, b"\x0a"),
    (0x05, b"\x05"),
    (0x06, b"\x01"),
]


@pytest.fixture
def run_with_rnode(tmp_path, monkeypatch):
    """Return a function that calls `check_modem(modem, node, transmit_frame)` while a driver runs."""
    monkeypatch.setattr(rnode, "BOOT_DELAY_S", 0)

    async def run_check(check_modem):
        loop, driver, node = asyncio.get_running_loop(), NodeDriver(Random(1)), Mock(wraps=Node())
        driver.start_node(node)
        address = parse_modem_address(f"rnode://{tmp_path}/tty?{LORA_OPTIONS}")
        modem = rnode.RNodeModem(address, RadioParameters(), driver)
        task = asyncio.create_task(modem.maintain_connection())

        def transmit_frame(frame):
            loop.call_soon_threadsafe(modem.configure_access, 63, 0.05, False)
            loop.call_soon_threadsafe(modem.transmit_frame, frame)

        await asyncio.wait_for(asyncio.to_thread(check_modem, modem, node, transmit_frame), TIMEOUT_S)
        assert task.cancel()

    return lambda check_modem: asyncio.run(run_check(check_modem))


def test_rnode_is_configured_and_again_after_its_reset(tmp_path, run_with_rnode):
    def check_modem(modem, node, transmit_frame):
        assert modem.parameters.bitrate_bps == pytest.approx(976.56, abs=0.01)
        with RNode(tmp_path / "tty", {0x01: (869_524_963).to_bytes(4)}) as device:
            wait_until(lambda: modem.connection.is_connected)
            transmit_frame(b"out\xc0")
            wait_until(lambda: device.commands[-1][0] == 0)
            device.send_to_host(0x24, (-40).to_bytes(1, signed=True))
            device.send_to_host(0, b"in\xdb")
            assert wait_until(lambda: node.receive_radio_frame.call_args).args[:2] == (b"in\xdb", 5.0)
            device.send_to_host(0x55, b"\xf8")
            wait_until(lambda: device.commands[-1] == SETUP_COMMANDS[-1])
            assert device.commands == [*SETUP_COMMANDS, (0, b"out\xc0"), *SETUP_COMMANDS]

    run_with_rnode(check_modem)


@pytest.mark.parametrize(
    ("responses", "expected_error"),
    [
        ({0x03: b"\x11"}, "power_dbm=17, expected 14"),
        ({0x01: (915_000_000).to_bytes(4)}, "frequency_hz=915000000"),
        ({0x06: b"\x00"}, "radio_state=0"),
        ({0x50: bytes([1, 51])}, "firmware version"),
        ({0x08: b"\x73"}, "not an RNode"),
    ],
)
def test_rnode_that_refuses_a_setting_gets_no_frame(tmp_path, run_with_rnode, responses, expected_error):
    def check_modem(modem, node, transmit_frame):
        assert expected_error in wait_until(lambda: modem.connection.error)
        wait_until(lambda: transmit_frame(b"out") or device.commands.count(SETUP_COMMANDS[0]) >= 3)
        assert (0, b"out") not in device.commands

    with RNode(tmp_path / "tty", responses) as device:
        run_with_rnode(check_modem)


def test_silent_device_is_reported(tmp_path, run_with_rnode, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        assert "no RNode response to detect" in wait_until(lambda: modem.connection.error)

    monkeypatch.setattr(rnode, "RESPONSE_TIMEOUT_S", 0.1)
    with SerialTnc(tmp_path / "tty"):
        run_with_rnode(check_modem)


def test_status_shows_an_absent_or_unplugged_modem_and_hub(tmp_path, create_listener):
    def wait_for_status(name, expected):
        return wait_until(lambda: (status := client.get_status()["daemon"])[name] is expected and status)

    hub = create_listener()
    modem_url = f"kiss+serial://{tmp_path}/tty?baud=9600"
    with run_node(tmp_path / "node", "North", modem_url, hubs=(TcpAddress(*hub.getsockname()),)) as client:
        assert "No such file" in wait_until(lambda: client.get_status()["daemon"]["modem_error"])
        wait_until(lambda: "is unavailable" in client.get_status()["daemon"]["hub_error"])
        hub.listen()
        for _ in range(2):
            with SerialTnc(tmp_path / "tty") as device:
                assert wait_for_status("is_modem_connected", True)["modem_error"] is None
                wait_until(lambda: {2, 3, 5} <= {command for command, _ in device.commands})
            assert wait_for_status("is_modem_connected", False)["modem_error"]
        assert wait_for_status("is_hub_connected", True)["hub_error"] is None


@pytest.mark.slow
def test_message_and_proof_cross_an_rnode_and_a_serial_tnc(tmp_path, hub_port, start_node):
    _, base = start_node(provision_member(tmp_path / "base", "Base", hub_port))
    hubs = (TcpAddress("127.0.0.1", hub_port),)
    with (
        RNode(tmp_path / "rnode") as device,
        SerialTnc(tmp_path / "tnc") as tnc,
        run_node(tmp_path / "gateway", "North", f"kiss+serial://{tnc.path}", hubs=hubs),
        run_node(tmp_path / "handheld", "Team 1", f"rnode://{device.path}?{LORA_OPTIONS}") as handheld,
    ):
        device.peer, tnc.peer = tnc, device
        assert_text_is_delivered(handheld, base, "Segment 3 clear")


@pytest.mark.parametrize("options", [{"min_frame_bytes": 15}, {"ax25_source": "N0CALL-7"}])
def test_encapsulation_preserves_frames_within_its_stated_overhead(options):
    encapsulation = create_encapsulation(ModemSettings("", **options))
    for frame in (bytes(range(size_bytes)) for size_bytes in range(40)):
        data = encapsulation.wrap_frame(frame)
        assert 15 <= len(data) <= len(frame) + encapsulation.overhead_bytes_max
        assert encapsulation.unwrap_frame(data) == frame
    assert encapsulation.unwrap_frame(b"") == b""


@pytest.mark.parametrize(
    ("url", "expected_error"),
    [
        ("/dev/ttyUSB0", "does not start with"),
        ("kiss+serial://dev/ttyUSB0", "not an absolute path"),
        ("kiss+serial:///dev/ttyUSB0?baud=fast", "baud is 'fast'"),
        ("kiss+serial:///dev/ttyUSB0?baud=300&baud=600", "twice"),
        ("kiss+tcp://127.0.0.1:1?baud=9600", "unknown option 'baud'"),
        ("kiss+tcp://127.0.0.1:1?ax25_source=N0CALL-16", "ax25_source"),
        ("kiss+tcp://127.0.0.1:1?ax25_source=N0CALL&min_frame_bytes=15", "mutually exclusive"),
        ("rnode:///dev/ttyACM0?frequency_hz=869.525", "frequency_hz is '869.525'"),
        ("rnode:///dev/ttyACM0?frequency_hz=869525000", "requires the options bandwidth_hz"),
    ],
)
def test_invalid_modem_url_names_the_cause(url, expected_error):
    with pytest.raises(InputError, match=expected_error):
        parse_modem_address(url)
