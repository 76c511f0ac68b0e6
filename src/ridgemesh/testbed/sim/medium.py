"""The radio model: shared frequencies, and one half-duplex KISS modem for each radio node.

docs/reference/radio-model.md states its five rules, and how fading and several frequencies change them.
Every capacity figure rests on them.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from random import Random
from types import MappingProxyType
from typing import NamedTuple, Protocol

from ridgemesh.core.lora import MARGIN_DB_MAX
from ridgemesh.core.ports import RadioParameters
from ridgemesh.testbed.sim.fading import FadingParameters, Shadowing, compute_loss
from ridgemesh.testbed.sim.scheduler import Scheduler

DEFAULT_PERSISTENCE = 63
DEFAULT_SLOT_S = 0.1
FREQUENCY_REJECTION_DB = 40  # A frame interferes this much less with one on another frequency.

# Margins are decimal fractions, so a difference of exactly `capture_db` is subject to rounding.
MARGIN_TOLERANCE_DB = 1e-9
_DELIVERY_INTERVAL_MIN_S = 1e-6  # A real-time scheduler may reorder callbacks with equal times.


class RadioLink(NamedTuple):
    """The radio link from node `a` to node `b`, and also back unless a link from `b` to `a` is listed."""

    a: str
    b: str
    margin_db: float
    loss: float


def index_links(links: Iterable[RadioLink]) -> dict[tuple[str, str], RadioLink]:
    """Return the link that applies to each direction, by the names of the sender and the receiver."""
    directions = {}
    for link in links:
        directions[link.a, link.b] = link
        directions.setdefault((link.b, link.a), link)
    return directions


class ModemHost(Protocol):
    """The computer that a modem is attached to."""

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        """Handle a frame; `margin_db` is a multiple of 0.25, or None from a plain TNC."""

    def handle_ready(self) -> None:
        """Handle the report that a frame has left."""


_Path = tuple[float, float, Shadowing | None]  # The margin, loss and slow offset of a link's direction.


@dataclass(slots=True, eq=False)
class Signal:
    """One transmission as it arrives at one linked modem."""

    frequency: int
    sensed_at_s: float  # Infinite if the modem does not sense it, as on another frequency.
    end_s: float
    level_db: float  # The margin, with the slow offset and `frame_offset_db`.
    frame_offset_db: float
    loss: float
    failure: str | None


@dataclass(slots=True, eq=False)
class Transmission:
    frame: bytes
    start_s: float
    end_s: float
    signals: dict["SimulatedModem", Signal] = field(default_factory=dict)


class SimulatedModem:
    """A modem, initially powered off. It implements `ModemPort`.

    `counters` holds the outcome of each frame that reached it (`received`, `collision`, `half_duplex`,
    `link_loss`, `powered_off`, `off_frequency`) or that its host submitted (`transmitted`, `oversized`,
    `queue_full`).
    """

    is_connected = True
    readings: Mapping[str, float] = MappingProxyType({})
    queue_frames_max = 8
    sends_ready = sends_signal_reports = True
    has_preamble_detector = False

    def __init__(self, medium: "Medium", name: str) -> None:
        self.name = name
        self.persistence = DEFAULT_PERSISTENCE
        self.slot_s = DEFAULT_SLOT_S
        self.full_duplex = False
        self.frequency = 0
        self.links: dict[SimulatedModem, _Path] = {}
        self.counters: defaultdict[str, int] = defaultdict(int)
        self._medium = medium
        self._scheduler = medium.scheduler
        self._parameters = medium.parameters
        self._host: ModemHost | None = None
        self._queue: deque[tuple[bytes, int]] = deque()  # With frequencies. Includes the frame on the air.
        self._selected_frequency = 0  # The host's latest choice, which applies after `_queue`.
        self._retune_end_s = -math.inf
        self._transmission: Transmission | None = None
        self._signals: list[Signal] = []
        self._is_deferring = False
        self._last_delivery_s = 0.0
        self._power_cycle_count = 0  # Invalidates callbacks scheduled before a power loss.

    def power_on(self, host: ModemHost) -> None:
        self._host = host
        if self.frequency:
            self._start_retune(0, 0)

    def power_off(self) -> None:
        """Cut off any transmission and discard queued frames and settings."""
        self._host = None
        self._power_cycle_count += 1
        self._is_deferring = False
        frames = [frame for frame, _ in self._queue]
        self._medium.record_discarded_frames(self.name, frames[bool(self._transmission) :])
        self._queue.clear()
        self._selected_frequency = 0
        self._retune_end_s = min(self._retune_end_s, self._scheduler.now_s)
        self.configure_access(DEFAULT_PERSISTENCE, DEFAULT_SLOT_S, False)
        for signal in self._signals:
            signal.failure = "powered_off"
        if self._transmission:
            for signal in self._transmission.signals.values():
                signal.failure = "powered_off"
            self._end_transmission(self._transmission)

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        """Apply the settings with the range and resolution of their one-byte KISS commands."""
        self.persistence = min(max(persistence, 0), 255)
        self.slot_s = min(max(round(slot_s * 100), 0), 255) / 100
        self.full_duplex = full_duplex
        if full_duplex:
            self._resume_access()

    def transmit_frame(self, frame: bytes) -> None:
        if self._host is None:
            return
        if len(frame) > self._parameters.mtu_bytes:
            self.counters["oversized"] += 1
        elif len(self._queue) >= self.queue_frames_max:
            self.counters["queue_full"] += 1
        else:
            self._queue.append((bytes(frame), self._selected_frequency))
            if len(self._queue) == 1:
                fading = self._medium.fading
                self._schedule_access(
                    self._medium.random.random() * fading.transmit_jitter_s if fading else 0
                )

    def tune_frequency(self, frequency: int) -> None:
        self._parameters.check_frequency(frequency)
        if frequency and self._medium.is_plain_tnc:
            raise ValueError(f"cannot tune to {frequency=}: a plain TNC cannot retune")
        if self._host is not None:
            self._selected_frequency = frequency
            if not self._queue:
                self._apply_frequency(frequency)

    def _apply_frequency(self, frequency: int) -> None:
        if frequency != self.frequency:
            assert self._parameters.retune_s is not None
            self._start_retune(frequency, self._parameters.retune_s)

    def _start_retune(self, frequency: int, duration_s: float) -> None:
        now_s = self._scheduler.now_s
        self.frequency, self._retune_end_s = frequency, now_s + duration_s
        for signal in self._signals:
            if signal.end_s > now_s:
                signal.sensed_at_s, signal.failure = math.inf, signal.failure or "off_frequency"
        self._medium.record_tuning(self.name, frequency)

    def _is_channel_busy(self, now_s: float) -> bool:
        return any(signal.sensed_at_s <= now_s < signal.end_s for signal in self._signals)

    def _schedule_access(self, delay_s: float) -> None:
        due_s = max(self._scheduler.now_s + delay_s, self._retune_end_s)
        self._scheduler.call_at(due_s, self._handle_access_timer, self._power_cycle_count)

    def _resume_access(self) -> None:
        if self._is_deferring:
            self._is_deferring = False
            self._schedule_access(0)

    def _handle_access_timer(self, power_cycle_count: int) -> None:
        if power_cycle_count == self._power_cycle_count:
            self._attempt_access(self._scheduler.now_s)

    def _is_sense_skipped(self) -> bool:
        return self.full_duplex

    def _attempt_access(self, now_s: float) -> None:
        if not self._is_sense_skipped() and self._is_channel_busy(now_s):
            self._is_deferring = True
        elif self._medium.random.random() * 256 < self.persistence + 1:
            self._start_transmission(now_s)
        else:
            self._schedule_access(self.slot_s)

    def _start_transmission(self, now_s: float) -> None:
        frame = self._queue[0][0]
        transmission = Transmission(frame, now_s, now_s + self._parameters.get_airtime_s(len(frame)))
        self._transmission = transmission
        for signal in self._signals:
            if signal.end_s > now_s:
                signal.failure = signal.failure or "half_duplex"
        self._add_signals(transmission, {})
        self.counters["transmitted"] += 1
        self._scheduler.call_at(transmission.end_s, self._end_transmission, transmission)
        self._medium.record_transmission(self.name, frame)

    def _add_signals(
        self, transmission: Transmission, previous_signals: dict["SimulatedModem", Signal]
    ) -> None:
        """Add the frame's signal at each neighbor. Those in `previous_signals` keep their frame offset."""
        now_s, start_s, end_s = self._scheduler.now_s, transmission.start_s, transmission.end_s
        frequency, sense_delay_s = self.frequency, self._parameters.sense_delay_s
        draw_frame_offset_db = self._medium.draw_frame_offset_db
        for receiver, (margin_db, loss, shadowing) in self.links.items():
            if shadowing is not None:
                margin_db += shadowing.get_offset_db(start_s)
                loss = compute_loss(margin_db)
            is_tuned = receiver.frequency == frequency and receiver._retune_end_s <= start_s
            sensed_at_s = start_s + sense_delay_s if is_tuned else math.inf
            failure = None
            if receiver._host is None:
                failure = "powered_off"
            elif not is_tuned:
                failure = "off_frequency"
            elif receiver._transmission is not None and receiver._transmission.end_s > now_s:
                failure = "half_duplex"
            offset_db = (
                previous_signals[receiver].frame_offset_db
                if receiver in previous_signals
                else draw_frame_offset_db()
            )
            signal = Signal(frequency, sensed_at_s, end_s, margin_db + offset_db, offset_db, loss, failure)
            transmission.signals[receiver] = signal
            if receiver.has_preamble_detector:
                receiver._detect_preamble(signal)
            receiver._signals.append(signal)
            if len(receiver._signals) > 1:
                receiver._mark_collisions(now_s)

    def _detect_preamble(self, signal: Signal) -> None:
        """With `has_preamble_detector`, decide whether this modem senses the new `signal`."""
        raise NotImplementedError

    def _mark_collisions(self, now_s: float) -> None:
        """Apply the capture rule. Interference rises only when a signal is added, so that is sufficient."""
        for signal in self._signals:
            if signal.failure or signal.end_s <= now_s:
                continue
            levels_db = [
                s.level_db if s.frequency == signal.frequency else s.level_db - FREQUENCY_REJECTION_DB
                for s in self._signals
                if s is not signal and s.end_s > now_s
            ]
            if not levels_db:
                continue
            interference_db = max(levels_db)
            if self._medium.fading and len(levels_db) > 1:
                interference_db += 10 * math.log10(sum(10 ** ((x - interference_db) / 10) for x in levels_db))
            if signal.level_db - interference_db < self._parameters.capture_db - MARGIN_TOLERANCE_DB:
                signal.failure = "collision"

    def _update_signals(self) -> None:
        """Apply changed links to the frame on the air. A new neighbor has missed its start."""
        transmission = self._transmission
        if transmission is None:
            return
        previous_signals, transmission.signals = transmission.signals, {}
        for receiver, signal in previous_signals.items():
            receiver._signals.remove(signal)
            receiver._resume_access()
        self._add_signals(transmission, previous_signals)
        for receiver, signal in transmission.signals.items():
            previous = previous_signals.get(receiver)
            signal.failure = signal.failure or (previous.failure if previous else "link_loss")

    def _end_transmission(self, transmission: Transmission) -> None:
        if transmission is not self._transmission:
            return
        self._transmission = None
        frame, end_s = transmission.frame, min(transmission.end_s, self._scheduler.now_s)
        margins_db: dict[str, float] = {}
        outcomes = {
            receiver.name: receiver._finish_reception(frame, signal, margins_db)
            for receiver, signal in transmission.signals.items()
        }
        self._medium.record_outcomes(self.name, frame, transmission.start_s, end_s, outcomes)
        self._medium.record_signal_reports(self.name, frame, transmission.start_s, margins_db)
        if self._host is None:
            return
        self._queue.popleft()
        self._apply_frequency(self._queue[0][1] if self._queue else self._selected_frequency)
        if self._queue:
            self._schedule_access(0)
        if self.sends_ready and not self._medium.is_plain_tnc:
            self._host.handle_ready()

    def _finish_reception(self, frame: bytes, signal: Signal, margins_db: dict[str, float]) -> str:
        """Return the outcome. If `frame` is decoded, schedule its delivery and add to `margins_db`."""
        self._signals.remove(signal)
        if self._is_deferring:
            self._resume_access()
        random = self._medium.random
        if signal.failure or random.random() < self._compute_frame_loss(signal.loss, len(frame)):
            outcome = signal.failure or "link_loss"
            self.counters[outcome] += 1
            return outcome
        self.counters["received"] += 1
        margins_db[self.name] = reported_db = self._quantize_margin_db(signal.level_db)
        margin_db = reported_db if self.sends_signal_reports and not self._medium.is_plain_tnc else None
        delivery_s = signal.end_s + self._parameters.latency_s + random.random() * self._parameters.jitter_s
        if delivery_s <= self._last_delivery_s:  # A serial line does not reorder frames.
            delivery_s = self._last_delivery_s + _DELIVERY_INTERVAL_MIN_S
        self._last_delivery_s = delivery_s
        self._scheduler.call_at(delivery_s, self._deliver_frame, frame, margin_db, self._power_cycle_count)
        return "received"

    def _compute_frame_loss(self, link_loss: float, size_bytes: int) -> float:
        block_bytes = self._medium.loss_block_bytes
        return link_loss if block_bytes is None else 1 - (1 - link_loss) ** max(1, size_bytes / block_bytes)

    def _deliver_frame(self, frame: bytes, margin_db: float | None, power_cycle_count: int) -> None:
        if self._host is not None and power_cycle_count == self._power_cycle_count:
            self._medium.record_reception(self.name, frame)
            self._host.receive_frame(frame, margin_db)

    def _quantize_margin_db(self, level_db: float) -> float:
        if level_db < 0 and self._medium.fading:
            return 0.0
        return int(level_db * 4) / 4 if level_db < MARGIN_DB_MAX else float(MARGIN_DB_MAX)


def _ignore_frame(name: str, *details: object) -> None:
    pass


class Medium:
    """The channel and its `modems`, by node name.

    `record_transmission(name, frame)` is called when a frame starts, and `record_reception(name, frame)`
    just before a host gets one. `record_outcomes(name, frame, start_s, end_s, outcomes)` is called when a
    frame ends, with the outcome at each neighbor, and then `record_signal_reports(name, frame, start_s,
    margins_db)`, with the signal report of each neighbor that decoded it.
    `record_discarded_frames(name, frames)` gets those that had not started when a modem lost its power.
    `record_tuning(name, frequency)` is called when a retune starts, or a boot resets the frequency.
    With `is_plain_tnc`, modems send their hosts neither READY nor signal reports, and cannot retune.
    With `fading`, pairs that include one of `handheld_names` get `handheld_shadowing_db`.
    With `loss_block_bytes`, a link's loss applies to each block of that size in a longer frame.
    """

    def __init__(
        self,
        parameters: RadioParameters,
        names: Iterable[str],
        links: Iterable[RadioLink],
        scheduler: Scheduler,
        random: Random,
        *,
        modem_class: type[SimulatedModem] = SimulatedModem,
        is_plain_tnc: bool = False,
        fading: FadingParameters | None = None,
        handheld_names: Collection[str] = (),
        loss_block_bytes: int | None = None,
        record_transmission: Callable[[str, bytes], None] = _ignore_frame,
        record_reception: Callable[[str, bytes], None] = _ignore_frame,
        record_discarded_frames: Callable[[str, list[bytes]], None] = _ignore_frame,
        record_outcomes: Callable[[str, bytes, float, float, dict[str, str]], None] = _ignore_frame,
        record_signal_reports: Callable[[str, bytes, float, dict[str, float]], None] = _ignore_frame,
        record_tuning: Callable[[str, int], None] = _ignore_frame,
    ) -> None:
        self.parameters: RadioParameters = parameters
        self.scheduler: Scheduler = scheduler
        self.random = random
        self.is_plain_tnc = is_plain_tnc
        self.loss_block_bytes = loss_block_bytes
        self.record_transmission = record_transmission
        self.record_reception = record_reception
        self.record_discarded_frames = record_discarded_frames
        self.record_outcomes = record_outcomes
        self.record_signal_reports = record_signal_reports
        self.record_tuning = record_tuning
        self.fading = fading
        self.draw_frame_offset_db: Callable[[], float] = (
            partial(random.gauss, 0.0, fading.frame_fading_db) if fading else lambda: 0.0
        )
        self._handheld_names = frozenset(handheld_names)
        self._shadowing_seed = random.getrandbits(64) if fading else 0
        self.modems = {name: modem_class(self, name) for name in names}
        self._add_links(links)

    def set_links(self, name: str, links: Iterable[RadioLink]) -> None:
        """Replace every link of node `name`."""
        modem = self.modems[name]
        previous_neighbors = list(modem.links)
        for neighbor in previous_neighbors:
            del neighbor.links[modem]
        modem.links.clear()
        self._add_links(links)
        for sender in dict.fromkeys([modem, *previous_neighbors, *modem.links]):
            sender._update_signals()

    def _add_links(self, links: Iterable[RadioLink]) -> None:
        for (sender, receiver), link in index_links(links).items():
            a, b = self.modems[sender], self.modems[receiver]
            shadowing = b.links[a][-1] if a in b.links else self._create_shadowing({sender, receiver})
            a.links[b] = link.margin_db, link.loss, shadowing

    def _create_shadowing(self, names: set[str]) -> Shadowing | None:
        if (fading := self.fading) is None:
            return None
        deviation_db = (
            fading.handheld_shadowing_db if names & self._handheld_names else fading.relay_shadowing_db
        )
        return Shadowing(f"{self._shadowing_seed}/{sorted(names)}", deviation_db, fading.shadowing_period_s)
