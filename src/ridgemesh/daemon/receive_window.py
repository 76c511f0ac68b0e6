"""Sizes a connection's receive window from its throughput, within fixed limits.

A small window cannot carry the backbone's announces at a long round trip. A large one fills the buffer of a
slow link, and every packet then waits behind that.
"""

import socket

WINDOW_BYTES_MIN = 32_768
WINDOW_BYTES_MAX = 196_608  # 300 announces a second, each sent twice, are about 130 kB/s.

_WINDOW_DURATION_S = 2.5  # A window that limits the throughput grows if the round trip is shorter.
_INTERVAL_S = 1.0
# Linux keeps the limit that the default buffer has set, and can lower it without discarding data.
_WINDOW_OPTION = (
    (socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)
    if hasattr(socket, "TCP_WINDOW_CLAMP")
    else (socket.SOL_SOCKET, socket.SO_RCVBUF)
)


class ReceiveWindow:
    def __init__(self, connection: socket.socket, now_s: float) -> None:
        self._connection = connection
        self._interval_start_s, self._interval_bytes = now_s, 0
        # A fixed size disables the kernel's autotuning, which would otherwise queue megabytes of a flood.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, WINDOW_BYTES_MAX)
        connection.setsockopt(*_WINDOW_OPTION, WINDOW_BYTES_MIN)

    def record_read(self, size_bytes: int, now_s: float) -> None:
        self._interval_bytes += size_bytes
        if (elapsed_s := now_s - self._interval_start_s) >= _INTERVAL_S:
            window_bytes = round(self._interval_bytes / elapsed_s * _WINDOW_DURATION_S)
            self._connection.setsockopt(
                *_WINDOW_OPTION, min(max(window_bytes, WINDOW_BYTES_MIN), WINDOW_BYTES_MAX)
            )
            self._interval_start_s, self._interval_bytes = now_s, 0
