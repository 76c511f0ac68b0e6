"""The SX126x driver in virtual time, through mocks of spidev and gpiod, against the emulated chip."""

import asyncio
import math
import sys
from contextlib import ExitStack
from random import Random
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from support.channel import Channel
from support.processes import wait_until

from ridgemesh.daemon.devices.factory import create_modem
from ridgemesh.daemon.devices.sx126x import bus
from ridgemesh.daemon.devices.sx126x.chip import Sx126xChip
from ridgemesh.daemon.devices.sx126x.controller import AccessSettings, Sx126xController
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.base import Node
from ridgemesh.node.modem_settings import TNC_PARAMETERS, parse_modem_settings
from ridgemesh.testbed.cluster.channel_server import open_serial_channel
from ridgemesh.testbed.sim.sx126x_chip import ChipMode, EmulatedSx126x

TARGET = (
    "/dev/spidev0.0?frequency_hz=903000000,904600000,927500000&bandwidth_hz=125000&power_dbm=8"
    "&spreading_factor=10&coding_rate=5&reset_pin=1&busy_pin=2&irq_pin=3&tcxo_mv=1800"
)
RESET_PIN, BUSY_PIN, SELECT_PIN, TRANSMIT_PIN, RECEIVE_PIN = 1, 2, 4, 5, 6
LONG_FRAME = bytes(range(255))
LONG_FRAME_S = 280.25 * 0.008192
LATENCY_MEAN_S = 0.02  # From the end of a decoded frame until the emulated chip reports it.


class Board:
    """The driver on the chip of node a. Nodes b and c have the simulator's modem."""

    def __init__(self, monkeypatch, target=TARGET, links=(("a", "b", 12.3, 0), ("a", "c", 28.6, 0))):
        self.channel = Channel(*links, modem="sx126x", frequency_count=3)
        self.scheduler, self.settings = self.channel.scheduler, parse_modem_settings("sx126x", target)
        modem, lora = self.channel.modems["a"], self.settings.lora
        self.chip = EmulatedSx126x(
            modem, self.scheduler, lora, self.settings.frequencies_hz, self.wake_driver
        )
        modem.power_on(self.chip)
        self.pins, self.transfers, self.is_paused = {}, [], False
        gpiod, spidev = MagicMock(), MagicMock()
        gpiod.line.Value = SimpleNamespace(INACTIVE=False, ACTIVE=True)
        self.lines, self.spi = gpiod.request_lines().__enter__(), spidev.SpiDev()
        self.lines.get_value, self.lines.set_value, self.spi.xfer2 = (
            self.read_pin,
            self.write_pin,
            self.transfer,
        )
        monkeypatch.setitem(sys.modules, "gpiod", gpiod)
        monkeypatch.setitem(sys.modules, "spidev", spidev)
        monkeypatch.setattr(bus, "time", SimpleNamespace(sleep=self.chip.advance_time))

    def start_driver(self, access=(255, 0.1, False)):
        self.resources = ExitStack()
        chip = Sx126xChip(
            bus.LinuxBus(self.settings.device, self.settings.wiring, self.resources), self.settings
        )
        self.controller = Sx126xController(
            chip, self.channel.medium.parameters, Random(1), self.scheduler.now_s
        )
        self.controller.access, self._timer_s = AccessSettings(*access), math.inf
        self.run_driver()
        return self

    def read_pin(self, pin):
        assert pin == BUSY_PIN
        is_busy = self.chip.busy_s > 0
        self.chip.advance_time(0.000005)
        return is_busy

    def write_pin(self, pin, is_high):
        if pin == RESET_PIN and is_high:
            self.chip.reset_chip()
        self.pins[pin] = is_high
        assert not (self.pins.get(TRANSMIT_PIN) and self.pins.get(RECEIVE_PIN))

    def transfer(self, values):
        self.transfers.append((bytes(values).hex(), dict(self.pins)))
        return list(self.chip.transfer_bytes(bytes(values)))

    def wake_driver(self):
        self.scheduler.call_at(self.scheduler.now_s, self.run_driver)

    def run_driver(self):
        if not self.is_paused:
            self.controller.run_tasks(self.scheduler.now_s)
            if (timer_s := self.controller.get_timer()) != self._timer_s:
                self._timer_s = timer_s
                self.scheduler.call_at(timer_s, self.run_driver)

    def submit_requests(self, time_s, *requests):
        """Give the driver frames, and frequencies as integers."""
        self.scheduler.run_until(time_s)
        for request in requests:
            if isinstance(request, int):
                self.controller.selected_frequency = request
            else:
                self.controller.queue_frame(request)
        self.run_driver()

    def transmit_from(self, name, time_s, frame, frequency=0):
        self.scheduler.call_at(time_s - 0.1, self.channel.modems[name].tune_frequency, frequency)
        self.scheduler.call_at(time_s, self.channel.modems[name].transmit_frame, frame)

    def finish_run(self, time_s=60):
        self.scheduler.run_until(time_s)
        assert (self.chip.violations, self.chip.mode) == ([], ChipMode.RX)
        return list(self.controller.events)


@pytest.fixture
def board(monkeypatch):
    return Board(monkeypatch).start_driver()


def test_frames_and_margins_arrive_intact_when_the_buffer_wraps(board):
    for index, (name, frame) in enumerate([("b", b"first"), ("c", LONG_FRAME), ("b", LONG_FRAME[::-1])]):
        board.transmit_from(name, 1 + 5 * index, frame)
    assert board.finish_run() == [(b"first", 12.25), (LONG_FRAME, 28), (LONG_FRAME[::-1], 12.25)]


def test_queue_holds_eight_frames_and_reception_resumes_after_them(board):
    frames = [bytes([index]) for index in range(9)]
    board.submit_requests(1, b"", bytes(256), *frames)
    board.transmit_from("b", 5, LONG_FRAME)
    assert board.finish_run() == [None] * 8 + [(LONG_FRAME, 12.25)]
    assert board.channel.hosts["b"].frames == frames[:8]


def test_retune_follows_queued_frames_and_restarts_reception(board):
    board.channel.modems["c"].tune_frequency(1)
    board.submit_requests(1, b"on 0", 1, b"on 1", 2)
    board.transmit_from("b", 5, b"on 0")
    board.transmit_from("c", 6, b"on 2", 2)
    assert board.finish_run() == [None, None, (b"on 2", 28)]
    assert [board.channel.hosts[name].frames for name in "bc"] == [[b"on 0"], [b"on 1"]]


def test_chip_needs_much_less_than_the_stated_retune_time_and_latency(board):
    durations_s = []
    board.transmit_from("b", 2, LONG_FRAME, 1)
    for run_step in lambda: board.submit_requests(1, 1), lambda: board.scheduler.run_until(4.5):
        start_s = board.chip.elapsed_s
        run_step()
        durations_s.append(board.chip.elapsed_s + board.chip.busy_s - start_s)
    assert board.finish_run() == [(LONG_FRAME, 12.25)]
    assert durations_s[0] < 0.001 and durations_s[1] < 0.002  # Of the 0.01 and 0.025 s that nodes allow.


@pytest.mark.parametrize(
    ("submitted_at_s", "full_duplex", "loss", "expected_start_s"),
    [
        (1.04, False, 0, 1.04),
        (1.05, False, 0, 1 + LONG_FRAME_S + LATENCY_MEAN_S),
        (2, False, 0, 1 + LONG_FRAME_S + LATENCY_MEAN_S),
        (2, False, 1, 1 + LONG_FRAME_S),
        (2, True, 0, 2),
    ],
)
def test_carrier_sense_lasts_from_the_preamble_to_the_end(
    monkeypatch, submitted_at_s, full_duplex, loss, expected_start_s
):
    board = Board(monkeypatch, links=[("a", "b", 20, loss)]).start_driver((255, 0.1, full_duplex))
    board.transmit_from("b", 1, LONG_FRAME)
    board.submit_requests(submitted_at_s, b"x")
    assert len(board.finish_run()) == 1 + (expected_start_s > 3 and not loss)
    assert board.channel.start_times_s["a"] == [pytest.approx(expected_start_s, abs=0.011)]
    assert board.controller.error_count == loss


@pytest.mark.parametrize(("flag", "expected_delay_s"), [(0x04, 20.25 * 0.008192), (0x10, LONG_FRAME_S)])
def test_false_preamble_or_header_delays_a_frame_only_briefly(board, flag, expected_delay_s):
    board.chip.raise_flags(flag)
    board.submit_requests(0, b"x")
    board.finish_run()
    assert board.channel.start_times_s["a"] == [pytest.approx(expected_delay_s)]


def test_persistence_is_geometric_in_slots(monkeypatch):
    board = Board(monkeypatch).start_driver((63, 0.1, False))
    for index in range(300):
        board.submit_requests(10 * index, b"x")
    board.finish_run(3000)
    slot_counts = [round(start_s % 10 / 0.1, 3) for start_s in board.channel.start_times_s["a"]]
    assert all(count.is_integer() for count in slot_counts)
    assert sum(slot_counts) / 300 == pytest.approx(3, abs=0.5)


def test_frame_that_ends_during_a_pause_survives_the_next_transmission(board):
    board.is_paused = True
    board.transmit_from("b", 1, b"received")
    board.scheduler.run_until(20)
    board.is_paused = False
    board.submit_requests(20, b"overwrites the buffer")
    assert board.finish_run() == [(b"received", 12.25), None]


def test_flag_that_rises_before_the_others_are_cleared_is_not_lost(board):
    def transfer_with_race(values):
        if values == [0x02, 0x00, 0x04]:  # The preamble's flag still holds DIO1 high.
            board.chip.receive_frame(b"no edge", 10)
        return board.transfer(values)

    board.spi.xfer2 = transfer_with_race
    board.chip.handle_carrier(True)
    assert board.finish_run(0) == [(b"no edge", 10)]


@pytest.mark.parametrize("frames", [[b"x"], []])
def test_restarted_chip_is_detected_and_transmits_nothing(board, frames):
    board.chip.reset_chip()
    with pytest.raises(OSError, match="restarted"):
        board.submit_requests(1, *frames)
        board.scheduler.run_until(5)
    assert not any(command.startswith("83") for command, _ in board.transfers)


@pytest.mark.parametrize("has_chip_timer", [True, False])
def test_transmission_that_never_ends_is_a_failure(board, has_chip_timer):
    board.chip.handle_ready = lambda: None
    board.submit_requests(1, b"x")
    if not has_chip_timer:
        board.chip.reset_chip()
    with pytest.raises(TimeoutError, match="aborted" if has_chip_timer else "did not finish"):
        board.scheduler.run_until(7)


def test_chip_that_has_left_reception_is_a_failure(board):
    board.chip.mode = ChipMode.STANDBY_RC
    with pytest.raises(OSError, match="left reception"):
        board.scheduler.run_until(5)


@pytest.mark.parametrize("level", [0x00, 0xFF])
def test_absent_chip_is_reported(monkeypatch, level):
    board = Board(monkeypatch)
    board.spi.xfer2 = lambda values: [level] * len(values)
    with pytest.raises(OSError, match="no SX126x answers on SPI"):
        board.start_driver()


def test_wrong_wiring_and_a_missing_library_are_named(monkeypatch):
    with pytest.raises(OSError, match="oscillator did not start with tcxo_mv=None"):
        Board(monkeypatch, TARGET.replace("&tcxo_mv=1800", "")).start_driver()
    board = Board(monkeypatch)
    board.lines.get_value = lambda pin: True
    with pytest.raises(OSError, match="check busy_pin=2"):
        board.start_driver()
    monkeypatch.setitem(sys.modules, "spidev", None)
    with pytest.raises(OSError, match=r"ridgemesh\[sx126x\]"):
        board.start_driver()


def test_select_and_antenna_pins_follow_the_commands(monkeypatch):
    pins = f"&select_pin={SELECT_PIN}&transmit_enable_pin={TRANSMIT_PIN}&receive_enable_pin={RECEIVE_PIN}"
    board = Board(monkeypatch, TARGET + pins).start_driver()
    board.submit_requests(1, b"x", b"y")
    board.scheduler.run_until(1.3)
    assert not any(pins[SELECT_PIN] for _, pins in board.transfers) and board.pins[SELECT_PIN]
    states = [
        (pins[RECEIVE_PIN], pins[TRANSMIT_PIN]) for data, pins in board.transfers if data[:2] in ("82", "83")
    ]
    assert states == [(True, False), (False, True), (False, True)]
    board.resources.close()
    assert (board.chip.mode, board.pins[TRANSMIT_PIN]) == (ChipMode.STANDBY_RC, False)


@pytest.mark.parametrize(
    ("options", "expected_commands"),
    [
        ("bandwidth_hz=500000&power_dbm=8&spreading_factor=12", {"8b0c060100", "0d088900", "8e0804"}),
        ("bandwidth_hz=125000&power_dbm=22&power_max_dbm=20&spreading_factor=11", {"8b0b040101", "8e1404"}),
    ],
)
def test_set_up_commands(monkeypatch, options, expected_commands):
    board = Board(monkeypatch, TARGET.replace("bandwidth_hz=125000&power_dbm=8&spreading_factor=10", options))
    board.start_driver().finish_run()
    common_commands = {"9702000140", "98e1e8", "8638700000", "9504070001", "0d08d81e"}
    assert expected_commands | common_commands <= {command for command, _ in board.transfers}


@pytest.mark.parametrize(
    ("is_ready", "command", "expected_reason"),
    [(False, "8001", "BUSY is high"), (True, "8638700000", "requires STANDBY"), (True, "897f", "STANDBY_RC")],
)
def test_emulated_chip_ignores_a_command_in_the_wrong_state(board, is_ready, command, expected_reason):
    board.chip.advance_time(is_ready * 0.001)
    board.chip.transfer_bytes(bytes.fromhex(command))
    assert [expected_reason in violation for violation in board.chip.violations] == [True]


def test_driver_restores_its_frequency_after_the_chip_has_restarted(tmp_path):
    """The emulated chips have their own thread, because the driver blocks on each response."""

    async def serve_chips():
        with ExitStack() as resources:
            addresses = open_serial_channel("sx126x", tmp_path, 2, 2, NoLossRandom(), resources)
            await asyncio.to_thread(asyncio.run, run_drivers(addresses))

    async def run_drivers(addresses):
        driver, node = NodeDriver(Random(1), lambda event: None), MagicMock(wraps=Node())
        driver.start_node(node)
        sender, receiver = modems = [create_modem(address, TNC_PARAMETERS, driver) for address in addresses]
        tasks = [asyncio.create_task(modem.maintain_connection()) for modem in modems]
        for modem in modems:
            modem.configure_access(255, 0, True)
            modem.tune_frequency(1)
        await asyncio.to_thread(wait_until, lambda: sender.is_connected and receiver.is_connected)
        controller = sender._controller
        controller._chip._bus.reset_chip()
        sender.transmit_frame(b"lost")
        await asyncio.to_thread(wait_until, lambda: sender._controller not in (None, controller))
        sender.transmit_frame(b"sent")
        await asyncio.to_thread(
            wait_until, lambda: node.receive_radio_frame.called and node.handle_modem_ready.called
        )
        assert [call.args[:2] for call in node.receive_radio_frame.call_args_list] == [(b"sent", 20)]
        assert all(task.cancel() for task in tasks)

    asyncio.run(serve_chips())


class NoLossRandom(Random):
    def random(self):
        return 0.5
