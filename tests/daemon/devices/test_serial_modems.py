"""Serial KISS, MeshCore and RNode drivers, against pseudo-terminals."""

import asyncio
import subprocess
from contextlib import ExitStack
from random import Random
from unittest.mock import Mock

import pytest
from support.processes import (
    TIMEOUT_S,
    assert_text_is_delivered,
    provision_member,
    run_node,
    start_command,
    wait_until,
)
from support.serial_devices import MeshCore, RNode, SerialTnc

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices import lora_modem, meshcore, rnode
from ridgemesh.daemon.devices.encapsulation import create_encapsulation
from ridgemesh.daemon.devices.factory import create_modem
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.base import Node
from ridgemesh.node.config import TcpAddress, parse_modem_address
from ridgemesh.node.modem_settings import ModemSettings

LORA_OPTIONS = "frequency_hz=869525000&bandwidth_hz=125000&power_dbm=14&spreading_factor=10&coding_rate=5"
SETUP_COMMANDS = [
    (0x08, b"\x73"),
    (0x50, b"\x00"),
    (0x06, b"\x00"),
    (0x0C, (1000).to_bytes(2)),
    (0x01, bytes.fromhex("33d3e608")),
    (0x02, bytes.fromhex("0001e848")),
    (0x03, b"\x0e"),
    (0x04, b"\x0a"),
    (0x05, b"\x05"),
    (0x06, b"\x01"),
]


@pytest.fixture
def run_with_driver(tmp_path, monkeypatch):
    """Return a function that calls `check_modem(modem, node, transmit_frame)` while a driver runs."""
    monkeypatch.setattr(lora_modem, "BOOT_DELAY_S", 0)

    async def run_check(scheme, check_modem, options=LORA_OPTIONS, **parameters):
        loop, driver, node = (
            asyncio.get_running_loop(),
            NodeDriver(Random(1), lambda event: None),
            Mock(wraps=Node()),
        )
        driver.start_node(node)
        address = parse_modem_address(f"{scheme}://{tmp_path}/tty?{options}")
        modem = create_modem(address, RadioParameters(duty_cycle_percent=10, **parameters), driver)
        task = asyncio.create_task(modem.maintain_connection())

        def transmit_frame(frame):
            loop.call_soon_threadsafe(modem.configure_access, 63, 0.05, False)
            loop.call_soon_threadsafe(modem.transmit_frame, frame)

        await asyncio.wait_for(asyncio.to_thread(check_modem, modem, node, transmit_frame), TIMEOUT_S)
        assert task.cancel()

    return lambda *arguments, **parameters: asyncio.run(run_check(*arguments, **parameters))


def test_rnode_is_configured_and_again_after_its_reset(tmp_path, run_with_driver, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        assert modem.parameters.bitrate_bps == pytest.approx(976.56, abs=0.01)
        with RNode(tmp_path / "tty", {0x01: (869_524_963).to_bytes(4)}) as device:
            wait_until(lambda: modem.connection.is_connected)
            transmit_frame(b"out\xc0")
            wait_until(lambda: device.commands[-1][0] == 0)
            device.send_to_host(0x24, (-40).to_bytes(1, signed=True))
            device.send_to_host(0, b"in\xdb")
            assert wait_until(lambda: node.receive_radio_frame.call_args).args[:2] == (b"in\xdb", 5.0)
            for command, payload in (0x27, b"\x01\x50"), (0x23, b"\x35"), (0x24, b"\x28"), (0, b"strong"):
                device.send_to_host(command, payload)
            wait_until(lambda: node.receive_radio_frame.call_args.args[:2] == (b"strong", 28))  # -104 dBm.
            assert modem.get_status()["modem_battery_percent"] == 80
            device.send_to_host(0x55, b"\xf8")
            wait_until(lambda: device.commands[-1] == SETUP_COMMANDS[-1])
            assert device.commands == [*SETUP_COMMANDS, (0, b"out\xc0"), *SETUP_COMMANDS]

    monkeypatch.setattr(rnode, "POLL_INTERVAL_S", TIMEOUT_S)
    run_with_driver("rnode", check_modem)


@pytest.mark.parametrize(
    "apply_fault",
    [
        pytest.param(lambda device: device.applied_settings.clear(), id="unreported_restart"),
        pytest.param(
            lambda device: device.send_to_host(0x01, (915_000_000).to_bytes(4)), id="other_frequency"
        ),
    ],
)
def test_rnode_that_lost_its_settings_is_configured_again(
    tmp_path, run_with_driver, monkeypatch, apply_fault
):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: modem.is_connected)
        apply_fault(device)
        wait_until(lambda: device.commands.count(SETUP_COMMANDS[-1]) == 2 and modem.is_connected)
        assert device.applied_settings == dict(SETUP_COMMANDS)

    monkeypatch.setattr(rnode, "POLL_INTERVAL_S", 0.05, raising=False)
    with RNode(tmp_path / "tty") as device:
        run_with_driver("rnode", check_modem)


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
def test_rnode_that_refuses_a_setting_gets_no_frame(tmp_path, run_with_driver, responses, expected_error):
    def check_modem(modem, node, transmit_frame):
        assert expected_error in wait_until(lambda: modem.connection.error)
        wait_until(lambda: transmit_frame(b"out") or device.commands.count(SETUP_COMMANDS[0]) >= 3)
        assert (0, b"out") not in device.commands

    with RNode(tmp_path / "tty", responses) as device:
        run_with_driver("rnode", check_modem)


def test_rnode_in_tnc_mode_applies_the_settings(tmp_path, run_with_driver):
    with RNode(tmp_path / "tty", is_tnc_mode=True) as device:
        run_with_driver("rnode", lambda modem, *_: wait_until(lambda: modem.is_connected))
    assert device.applied_settings[0x04] == b"\x0a"


@pytest.mark.parametrize(
    ("scheme", "expected_error"),
    [("rnode", "no RNode response to detect"), ("meshcore", "no MeshCore response to get_version")],
)
def test_silent_device_is_reported(tmp_path, run_with_driver, monkeypatch, scheme, expected_error):
    def check_modem(modem, node, transmit_frame):
        assert expected_error in wait_until(lambda: modem.connection.error)

    monkeypatch.setattr(lora_modem, "RESPONSE_TIMEOUT_S", 0.1)
    with SerialTnc(tmp_path / "tty"):
        run_with_driver(scheme, check_modem)


def test_meshcore_is_configured_and_reports_signals_frame_ends_and_battery(tmp_path, run_with_driver):
    def check_modem(modem, node, transmit_frame):
        assert wait_until(lambda: modem.get_status().get("modem_battery_voltage_v")) == 4.1
        assert device.commands[:4] == [
            (6, b"\x11"),
            (6, bytes.fromhex("09 08e6d333 48e80100 0a 05")),
            (6, b"\x0a\x0e"),
            (1, b"\x00"),
        ]
        transmit_frame(b"out\xc0")
        wait_until(lambda: (0, b"out\xc0") in device.commands)
        assert {(2, b"\x3f"), (3, b"\x05"), (5, b"\x00")} <= set(device.commands)

        device.send_frames((0, b"weak"), (6, b"\xf9\xd7\x80"), (0, b"strong"), (6, b"\xf9\x28\x98"))
        device.send_frames(
            (0, b"first"), (0, b"second"), (6, b"\xf1\x07"), (6, b"\xf8\x01"), (6, b"\xf8\x00")
        )
        wait_until(
            lambda: node.receive_radio_frame.call_count == 4 and node.handle_modem_ready.call_count == 2
        )
        assert [call.args[:2] for call in node.receive_radio_frame.call_args_list] == [
            (b"weak", 4.75),
            (b"strong", 28),
            (b"first", None),
            (b"second", None),
        ]
        assert modem.readings["failed_frame_count"] == modem.readings["output_overflow_count"] == 1

    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


@pytest.mark.slow
def test_meshcore_is_configured_again_after_a_silent_restart_or_stall(tmp_path, run_with_driver, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        transmit_frame(b"")
        wait_until(lambda: modem.is_connected)
        device.settings[0x0B] = bytes(10)
        wait_until(lambda: any(device.settings[0x0B]) and modem.is_connected)
        assert device.commands.count((2, b"\x3f")) >= 2
        device.is_responding = False
        assert "has not responded" in wait_until(lambda: modem.connection.error)
        device.is_responding = True
        wait_until(lambda: modem.is_connected)

    monkeypatch.setattr(meshcore, "POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(lora_modem, "RESPONSE_TIMEOUT_S", 0.5)
    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


@pytest.mark.parametrize(
    ("responses", "expected_error"),
    [
        ({0x11: b"\x91\x01\x00"}, "protocol version is 1"),
        ({0x09: b"\xf1\x02"}, "error 0x02: invalid parameter"),
        ({0x0B: bytes.fromhex("8b 08e6d333 48e80100 09 05")}, "spreading_factor=9, expected 10"),
        ({0x0C: b"\x8c\x16"}, "power_dbm=22, expected 14"),
        ({0x11: b"\x91\x01\x00"}, "MeshCore 1.19.0 or later"),
        ({0x0F: b"\x8f" + (5770).to_bytes(4, "little")}, "airtime_ms=5770 for 255 bytes, expected 2361"),
    ],
)
def test_meshcore_that_refuses_a_setting_gets_no_frame(tmp_path, run_with_driver, responses, expected_error):
    def check_modem(modem, node, transmit_frame):
        assert expected_error in wait_until(lambda: modem.connection.error)
        wait_until(lambda: transmit_frame(b"out") or device.commands.count((6, b"\x11")) >= 3)
        assert (0, b"out") not in device.commands

    with MeshCore(tmp_path / "tty", responses) as device:
        run_with_driver("meshcore", check_modem)


def test_restarted_meshcore_gets_no_frame_before_its_settings(tmp_path, run_with_driver, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: modem.readings)
        device.settings[0x0B] = bytes(10)
        transmit_frame(b"lost")
        wait_until(lambda: any(device.settings[0x0B]) and modem.is_connected)
        transmit_frame(b"sent")
        wait_until(lambda: (0, b"sent") in device.commands)
        assert device.unconfigured_frame_count == 0

    monkeypatch.setattr(meshcore, "POLL_INTERVAL_S", TIMEOUT_S)
    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


def test_meshcore_frame_waits_for_a_timely_confirmation(tmp_path, run_with_driver, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: modem.readings)
        monkeypatch.setattr(meshcore, "CONFIRMATION_TIMEOUT_S", 0)  # Every answer is late.
        transmit_frame(b"out")
        wait_until(lambda: device.commands.count((6, b"\x0b")) >= 5)
        assert (0, b"out") not in device.commands
        monkeypatch.setattr(meshcore, "CONFIRMATION_TIMEOUT_S", TIMEOUT_S)
        wait_until(lambda: (0, b"out") in device.commands)

    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


def test_meshcore_is_rebooted_after_three_consecutive_failures(tmp_path, run_with_driver):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: modem.is_connected)
        device.send_frames(*((6, bytes([0xF8, result])) for result in (0, 0, 1, 0, 0)))
        wait_until(lambda: node.handle_modem_ready.call_count == 5)
        transmit_frame(b"out")
        wait_until(lambda: (0, b"out") in device.commands)
        assert (6, b"\x18") not in device.commands
        device.send_to_host(6, b"\xf8\x00")
        wait_until(lambda: device.commands.count((6, b"\x11")) == 2 and modem.is_connected)
        assert device.commands.count((6, b"\x18")) == 1

    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


def test_meshcore_busy_error_after_a_second_frame_is_a_failed_frame(tmp_path, run_with_driver):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: modem.is_connected)
        for frame in b"first", b"second":
            transmit_frame(frame)
            wait_until(lambda frame=frame: (0, frame) in device.commands)
        device.send_to_host(6, b"\xf1\x07")
        assert wait_until(lambda: modem.readings.get("failed_frame_count")) == 1
        assert "output_overflow_count" not in modem.readings

    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


def test_meshcore_gets_an_early_agc_reset_and_few_battery_queries(tmp_path, run_with_driver, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: device.commands.count((6, b"\x13")) >= 2)
        requests = [payload.hex() for command, payload in device.commands if command == 6]
        assert [request for request in requests if request.startswith("1c")] == ["1c0400", "1c2000"]
        first_index = requests.index("13")
        assert requests[first_index : requests.index("13", first_index + 1)].count("0b") == 12

    monkeypatch.setattr(meshcore, "POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(lora_modem, "_UNANSWERED_POLL_COUNT_MAX", 1000)
    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem)


@pytest.mark.parametrize(
    ("power_options", "expected_powers_dbm"),
    [("14&power_max_dbm=8", [8]), ("5&power_max_dbm=8", [5]), ("19", [17, 19])],
)
def test_meshcore_power_has_a_limit_and_a_fallback(
    tmp_path, run_with_driver, power_options, expected_powers_dbm
):
    options = LORA_OPTIONS.replace("power_dbm=14", f"power_dbm={power_options}")
    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", lambda modem, *_: wait_until(lambda: modem.is_connected), options)
    requests = [payload for command, payload in device.commands if command == 6]
    assert [request[1] for request in requests if request[0] == 0x0A] == expected_powers_dbm


def test_meshcore_with_a_stored_bandwidth_that_no_chip_has_is_not_used(tmp_path, run_with_driver):
    def check_modem(modem, node, transmit_frame):
        assert "bandwidth_hz is 150000" in wait_until(lambda: modem.connection.error)

    with MeshCore(tmp_path / "tty") as device:
        run_with_driver("meshcore", check_modem, LORA_OPTIONS.replace("125000", "150000"))
    assert device.commands == []


@pytest.mark.parametrize(("retained_units", "expected_units"), [(0, [400, 700, 1000]), (600, [400, 1000])])
def test_rnode_duty_cycle_counts_airtime_from_before_a_reconnection(
    tmp_path, run_with_driver, monkeypatch, retained_units, expected_units
):
    def report_airtime(time_s, units):
        monkeypatch.setattr(rnode, "get_uptime_s", lambda: time_s)
        device.send_to_host(0x25, bytes(2) + units.to_bytes(2) + bytes(7))

    def list_limits():
        return [int.from_bytes(payload) for command, payload in device.commands if command == 0x0C][1:]

    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: modem.is_connected)
        report_airtime(0, 600)
        wait_until(lambda: modem.readings.get("airtime_percent") == 6)
        device.send_to_host(0x55, b"\xf8")
        wait_until(lambda: device.commands.count(SETUP_COMMANDS[-1]) == 2 and modem.is_connected)
        for time_s, expected_percent in (
            (0, 6),
            (1800, 3 + retained_units / 200),
            (3600, retained_units / 100),
        ):
            report_airtime(time_s, retained_units)
            wait_until(lambda expected=expected_percent: modem.readings.get("airtime_percent") == expected)
        wait_until(lambda: list_limits() == expected_units)

    with RNode(tmp_path / "tty") as device:
        run_with_driver("rnode", check_modem)


def test_meshcore_without_a_battery_sensor_stays_connected(tmp_path, run_with_driver, monkeypatch):
    def check_modem(modem, node, transmit_frame):
        wait_until(lambda: device.commands.count((6, b"\x13")) >= 3)
        assert device.commands.count((6, b"\x11")) == 1
        assert "modem_battery_voltage_v" not in modem.get_status()

    monkeypatch.setattr(meshcore, "POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(meshcore, "_BATTERY_POLL_COUNT", 1)
    with MeshCore(tmp_path / "tty", {0x13: b"\xf1\x03"}) as device:
        run_with_driver("meshcore", check_modem)


@pytest.mark.parametrize(("frequency_count", "expected_frequencies"), [(1, [[], []]), (4, [[0], [3]])])
def test_kiss_modem_gets_its_frequency_on_each_connection(
    tmp_path, run_with_driver, frequency_count, expected_frequencies
):
    def check_modem(modem, node, transmit_frame):
        for expected in expected_frequencies:
            with SerialTnc(tmp_path / "tty") as device:
                wait_until(lambda: modem.is_connected)
                transmit_frame(b"out")
                wait_until(lambda device=device: (0, b"out") in device.commands)
            assert [payload[0] for command, payload in device.commands if command == 0x2F] == expected
            wait_until(lambda: not modem.is_connected)
            modem.tune_frequency(frequency_count - 1)

    run_with_driver("kiss+serial", check_modem, "", frequency_count=frequency_count)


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


@pytest.fixture
def base(tmp_path, hub_port, start_node):
    """A coordinator that stops with its test, because the next test's coordinator has the same key."""
    process, client = start_node(provision_member(tmp_path / "base", "Base", hub_port))
    yield client
    process.terminate()
    process.wait(TIMEOUT_S)


@pytest.mark.slow
def test_message_and_proof_cross_an_rnode_and_a_serial_tnc(tmp_path, hub_port, base):
    hubs = (TcpAddress("127.0.0.1", hub_port),)
    with (
        RNode(tmp_path / "rnode") as device,
        SerialTnc(tmp_path / "tnc") as tnc,
        run_node(tmp_path / "gateway", "North", f"kiss+serial://{tnc.path}", hubs=hubs),
        run_node(tmp_path / "handheld", "Team 1", f"rnode://{device.path}?{LORA_OPTIONS}") as handheld,
    ):
        device.peer, tnc.peer = tnc, device
        assert_text_is_delivered(handheld, base, "Segment 3 clear")


@pytest.mark.slow
@pytest.mark.parametrize("modem", ["meshcore", "rnode", "plain", "sx126x"])
def test_nodes_on_the_serial_channel_survive_unplugging(tmp_path, hub_port, base, modem):
    def plug_modems():
        arguments = "channel", "--modem", modem, "--directory", tmp_path / "ports", "--count", 2
        channel = resources.enter_context(start_command(*arguments, stdout=subprocess.PIPE))
        return channel, [channel.stdout.readline().strip() for _ in range(2)]

    with ExitStack() as resources:
        channel, urls = plug_modems()
        hubs = (TcpAddress("127.0.0.1", hub_port),)
        gateway = resources.enter_context(run_node(tmp_path / "gateway", "North", urls[0], hubs=hubs))
        handheld = resources.enter_context(run_node(tmp_path / "handheld", "Team 1", urls[1]))
        assert_text_is_delivered(handheld, base, "Before")

        channel.terminate()
        assert channel.wait(TIMEOUT_S) == 0 and not list((tmp_path / "ports").iterdir())
        wait_until(lambda: all(node.get_status()["daemon"]["modem_error"] for node in (gateway, handheld)))
        message_id = handheld.send_message({"to": "Base", "text": "Unplugged"})["message_id"]
        plug_modems()
        wait_until(lambda: handheld.get_outbox_message(message_id)["status"] == "delivered", 3 * TIMEOUT_S)
        assert_text_is_delivered(base, handheld, "After")
        assert [message["text"] for message in base.list_inbox()] == ["Before", "Unplugged"]
        expected_voltage_v = 3.9 if modem == "meshcore" else None
        assert handheld.get_status()["daemon"].get("modem_battery_voltage_v") == expected_voltage_v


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
