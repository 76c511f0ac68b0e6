"""A handheld's broadcast to the handhelds in range, which may be listening on any frequency."""

import math

from ridgemesh.core.radio_packet import NEARBY_ADDRESS
from ridgemesh.radio.access.cells.modem import TunedModem
from ridgemesh.radio.access.cells.packets import create_candidate, fill_frame
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.link.queue import EntryState, QueueEntry
from ridgemesh.radio.wire.frame import PACKET_OVERHEAD_BYTES_MAX, Frame, get_frame_id

_PASS_COUNT = 2  # A listener spends part of its time on other frequencies.
_NEARBY_KEY = NEARBY_ADDRESS.to_bytes(2)


class BroadcastSweep:
    """Sends the waiting broadcasts on each frequency in turn, and then returns to the first.

    With `is_for_custody`, it sends custody packets instead, in one pass, because custody retries them.
    """

    def __init__(self, parts: RadioParts, modem: TunedModem, is_for_custody: bool = False) -> None:
        self._parts, self._modem, self._is_for_custody = parts, modem, is_for_custody
        self._sent_count = self._home_frequency = 0

    @property
    def has_started(self) -> bool:
        return self._sent_count > 0

    def _list_entries(self) -> list[QueueEntry]:
        link = self._parts.link
        if link.due_s == math.inf or not link.queue.contains_bytes(_NEARBY_KEY):
            return []
        return [
            entry
            for entry in link.list_entries(EntryState.WAITING)
            if entry.destination == NEARBY_ADDRESS
            and is_broadcast_part(link.queue.read_packet(entry)) != self._is_for_custody
        ]

    def get_due_s(self) -> float:
        if self.has_started:
            return -math.inf
        return min((entry.due_s for entry in self._list_entries()), default=math.inf)

    def send_frame(
        self,
        now_s: float,
        target_frequency: int | None = None,
        persistence: int = 255,
        limit_bytes: int | None = None,
    ) -> bytes | None:
        """Call this only while the modem is free. With `target_frequency`, one frame ends the sweep."""
        context, link, modem = self._parts.context, self._parts.link, self._modem
        if not self.has_started:
            self._home_frequency = modem.frequency
        entries = [entry._replace(next_hop=NEARBY_ADDRESS) for entry in self._list_entries()]
        candidates = [create_candidate(context, link, entry, now_s) for entry in entries]
        capacity_bytes = context.parameters.mtu_bytes - PACKET_OVERHEAD_BYTES_MAX // 2
        selected, _ = fill_frame(candidates, min(limit_bytes or capacity_bytes, capacity_bytes))
        data, frequency_count = None, context.parameters.frequency_count
        frequencies = [(self._home_frequency + index) % frequency_count for index in range(frequency_count)]
        if self._is_for_custody:  # The listening frequency comes last, so that no answer is missed.
            frequencies = frequencies[::-1] if target_frequency is None else [target_frequency]
        else:
            frequencies *= _PASS_COUNT
        if selected:  # Otherwise its sender has cancelled it.
            frame = Frame(context.own_address, [item.hop for item in selected])
            data = self._parts.transceiver.seal_frame(frame, now_s)
            modem.change_frequency(frequencies[self._sent_count % len(frequencies)], now_s)
            modem.send_frame(data, now_s, senses_carrier=True, persistence=persistence)
        self._sent_count = self._sent_count + 1 if data and self._sent_count + 1 < len(frequencies) else 0
        if not self.has_started:
            link.record_attempts(
                [item.entry for item in selected], get_frame_id(data or b""), lambda _: now_s, now_s
            )
            modem.change_frequency(self._home_frequency, now_s)
        return data
