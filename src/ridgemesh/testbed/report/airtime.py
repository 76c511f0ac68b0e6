"""Assigns every second of the measured phase at each relay and gateway to one class."""

from collections import OrderedDict, deque
from collections.abc import Mapping
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import Packet
from ridgemesh.radio.wire.frame import classify_packet, measure_frame, parse_frame
from ridgemesh.testbed.scenario.model import Scenario

TIME_CLASSES = (
    "payload",
    "proof",
    "header",
    "control",
    "retry",
    "collision",
    "link_loss",
    "overheard",
    "idle",
)

_RETRY_WINDOW_S = 300
_OVERLAP_COUNT_MAX = 64  # Bounds the disjoint intervals that one later frame can overlap.


class FramePart(NamedTuple):
    next_hop: int | None  # None if the part concerns every receiver.
    time_class: str
    airtime_s: float


class _RadioTotals:
    def __init__(self, short_address: int) -> None:
        self.short_address = short_address
        self.times_s = dict.fromkeys(TIME_CLASSES, 0.0)
        self.busy_s = 0.0
        self._intervals: deque[tuple[float, float]] = deque(maxlen=_OVERLAP_COUNT_MAX)

    def add_busy_interval(self, start_s: float, end_s: float) -> None:
        """Extend the union of intervals. They must arrive in order of `end_s`."""
        while self._intervals and self._intervals[-1][1] >= start_s:
            previous_start_s, previous_end_s = self._intervals.pop()
            self.busy_s -= previous_end_s - previous_start_s
            start_s = min(start_s, previous_start_s)
        self._intervals.append((start_s, end_s))
        self.busy_s += end_s - start_s


class RadioTimeCounter:
    """The totals of the radios in `short_addresses`.

    A radio's own frames and those that reach it without interference never overlap, so the rest of its
    busy time is `collision`.
    """

    def __init__(self, scenario: Scenario, short_addresses: Mapping[str, int]) -> None:
        self._scenario = scenario
        self._totals_by_name = {name: _RadioTotals(address) for name, address in short_addresses.items()}
        self._sent_times_s: OrderedDict[tuple[str, Packet], float] = OrderedDict()

    def record_frame(
        self, sender: str, frame: bytes, start_s: float, end_s: float, outcomes: Mapping[str, str]
    ) -> None:
        """Add a finished frame. `outcomes` has the reception outcome at each neighbor."""
        scenario = self._scenario
        parts = self._split_frame(sender, frame, end_s)
        start_s, end_s = max(start_s, scenario.warmup_s), min(end_s, scenario.warmup_s + scenario.duration_s)
        if start_s >= end_s:
            return
        measured_share = (end_s - start_s) / scenario.radio.get_airtime_s(len(frame))
        for name in self._totals_by_name.keys() & {sender, *outcomes}:
            totals, outcome = self._totals_by_name[name], outcomes.get(name)
            if outcome == "off_frequency":
                continue
            totals.add_busy_interval(start_s, end_s)
            if outcome == "link_loss":
                totals.times_s[outcome] += end_s - start_s
            elif name == sender or outcome == "received":
                for next_hop, time_class, airtime_s in parts:
                    is_own_traffic = name == sender or next_hop in (None, totals.short_address)
                    totals.times_s[time_class if is_own_traffic else "overheard"] += (
                        airtime_s * measured_share
                    )

    def summarize_radios(self, measured_s: float) -> dict[str, dict[str, float]]:
        """Return each radio's seconds by class, which add up to `measured_s`. The least idle is first."""
        summaries = {}
        for name, totals in sorted(self._totals_by_name.items(), key=lambda item: -item[1].busy_s):
            times_s = totals.times_s | {
                "collision": totals.busy_s - sum(totals.times_s.values()),
                "idle": measured_s - totals.busy_s,
            }
            summaries[name] = {key: round(max(time_s, 0), 3) for key, time_s in times_s.items()}
        return summaries

    def _split_frame(self, sender: str, frame: bytes, now_s: float) -> list[FramePart]:
        """Divide the frame's airtime. Its packets share the preamble and all headers equally."""
        radio = self._scenario.radio
        try:
            hops = parse_frame(frame).hops
        except MalformedPacketError:
            hops = []
        if not hops:
            return [FramePart(None, "control", radio.get_airtime_s(len(frame)))]
        sizes, byte_s = measure_frame(frame), 8 / radio.bitrate_bps
        header_s = radio.get_airtime_s(sizes["header"]) / len(hops)
        parts = []
        for hop in hops:
            time_class = (
                "retry" if self._detect_retry(sender, hop.packet, now_s) else classify_packet(hop.packet)
            )
            header_class = "header" if time_class in ("payload", "proof") else time_class
            parts.append(FramePart(hop.next_hop, time_class, len(hop.packet.payload) * byte_s))
            parts.append(FramePart(hop.next_hop, header_class, header_s))
        control_s = radio.get_airtime_s(len(frame)) - sum(part.airtime_s for part in parts)
        return [*parts, FramePart(None, "control", control_s)]

    def _detect_retry(self, sender: str, packet: Packet, now_s: float) -> bool:
        """Record the transmission and return whether `sender` recently sent an identical packet."""
        sent_times_s = self._sent_times_s
        while sent_times_s and next(iter(sent_times_s.values())) < now_s - _RETRY_WINDOW_S:
            sent_times_s.popitem(last=False)
        is_retry = sent_times_s.pop((sender, packet), None) is not None
        sent_times_s[sender, packet] = now_s
        return is_retry
