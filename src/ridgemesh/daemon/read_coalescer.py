"""Batches the reads of a steady stream. A wake-up costs over 100 times as much CPU as filtering a packet."""

import asyncio

INTERVAL_S = 0.05  # Also the longest delay that is added.
# A slower stream causes few wake-ups. A faster one could fill the socket's buffer within an interval.
RATE_MIN_BYTES_PER_S = 10_000
RATE_MAX_BYTES_PER_S = 300_000


class ReadCoalescer:
    """Pauses reading for `INTERVAL_S` after each interval whose mean rate is between the two limits."""

    def __init__(self, transport: asyncio.ReadTransport, loop: asyncio.AbstractEventLoop) -> None:
        self._transport = transport
        self._loop = loop
        self._interval_start_s = loop.time()
        self._interval_bytes = 0

    def record_read(self, size_bytes: int, is_full: bool = False) -> None:
        """After a read that `is_full`, the socket has more, so a pause would save no wake-up."""
        self._interval_bytes += size_bytes
        now_s = self._loop.time()
        elapsed_s = now_s - self._interval_start_s
        if elapsed_s < INTERVAL_S or is_full:
            return
        if RATE_MIN_BYTES_PER_S <= self._interval_bytes / elapsed_s <= RATE_MAX_BYTES_PER_S:
            self._transport.pause_reading()
            self._loop.call_later(INTERVAL_S, self._transport.resume_reading)  # No effect once closed.
        self._interval_start_s, self._interval_bytes = now_s, 0
