"""Sends a copy of each emergency to the next relay immediately, on the home frequency of that relay.

Such a copy gets no acknowledgement and may collide, so the packet stays queued for the next visit.
"""

from ridgemesh.radio.access.cells.packets import fill_frame
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.link.queue import EntryState, QueueEntry, compute_age_s, create_stamp
from ridgemesh.radio.wire.cell_headers import UnsolicitedHeader

_COPY_COUNT = 4  # Including the attempts in visits.
_COPY_INTERVAL_S = 2.0
_COPY_BYTES_MAX = 140
_PERIOD_MAX_S = 14.0  # In a busier tree, most copies collide, and destroy other frames.


def list_due_emergencies(station: Station, now_s: float) -> list[QueueEntry]:
    """Return the emergencies that need another early copy, with their next hops."""
    if station.period_s > _PERIOD_MAX_S:
        return []
    return [
        entry._replace(next_hop=station.router.get_next_hop(entry))
        for entry in station.link.queue.list_entries()
        if entry.is_emergency
        and entry.state < EntryState.RETAINED
        and entry.attempt_count < _COPY_COUNT
        and (not entry.attempt_count or compute_age_s(entry.sent_stamp, now_s) > _COPY_INTERVAL_S)
    ]


def send_early_copy(station: Station, entries: list[QueueEntry], frequency: int, now_s: float) -> bytes:
    """Send `entries`, which have one next hop, on `frequency`. The modem then returns to its own."""
    modem, home_frequency = station.modem, station.modem.frequency
    candidates = station.list_link_candidates(entries, entries[0].next_hop, entries[0].is_upward, now_s)
    selected, _ = fill_frame(candidates, _COPY_BYTES_MAX)
    for _, entry, _, _ in selected:
        station.link.queue.store_entry(
            entry._replace(attempt_count=entry.attempt_count + 1, sent_stamp=create_stamp(now_s))
        )
    header = UnsolicitedHeader(entries[0].next_hop, entries[0].is_upward, home_frequency)
    data = station.seal_frame(header, selected, None, now_s)
    modem.change_frequency(frequency, now_s)
    modem.send_frame(data, now_s, senses_carrier=True)
    modem.change_frequency(home_frequency, now_s)
    return data
