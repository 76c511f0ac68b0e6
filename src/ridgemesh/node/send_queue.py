"""Prioritizes a coordinator's datagrams on a congested uplink. Replication has the lowest priority."""

import math
from collections import deque
from collections.abc import Callable

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.ports import UplinkPort

_POLL_INTERVAL_S = 0.005
_UNSENT_BYTES_MAX = 1024  # Replication pauses at this backlog, which takes 0.13 s at 64 kbit/s.
_COUNT_MAX = 4096  # Per queue. Senders retry dropped datagrams.
_BULK_COUNT_PER_TURN = 64
_BACKLOG_AGE_S = 2.0
_AGE_S_MAX = 10.0


class SendQueue:
    """A bulk datagram is stamped when it is dequeued, because a replay window tolerates little reordering.

    Other packets are dropped once their queue has been nonempty for `wait_s_max`.
    """

    def __init__(
        self,
        session: UplinkSession,
        uplink: UplinkPort,
        send_bulk_datagram: Callable[[int, bytes, float], object],
        wait_s_max: float = math.inf,
    ) -> None:
        self._session, self._uplink, self._send_bulk_datagram = session, uplink, send_bulk_datagram
        self._packets: deque[BackbonePacket] = deque(maxlen=_COUNT_MAX)
        self._bulk_datagrams: deque[tuple[float, int, bytes]] = deque(maxlen=_COUNT_MAX)
        self._due_s = -math.inf
        self._wait_s_max, self._drop_at_s = wait_s_max, math.inf

    @property
    def timer_s(self) -> float:
        return self._due_s if self._packets or self._bulk_datagrams else math.inf

    def is_backlogged(self, now_s: float) -> bool:
        return bool(self._bulk_datagrams) and now_s > self._bulk_datagrams[0][0] + _BACKLOG_AGE_S

    def send_packet(self, packet: BackbonePacket) -> bool:
        if self._session.is_ready and (self._packets or self._uplink.is_congested()):
            self._packets.append(packet)
            return True
        return self._session.send_packet(packet)

    def add_bulk_datagram(self, recipient: int, content: bytes, now_s: float) -> None:
        self._bulk_datagrams.append((now_s, recipient, content))

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self._due_s = now_s
        if not self._session.is_ready:
            self._packets.clear()
            self._bulk_datagrams.clear()
        while self._packets and not self._uplink.is_congested():
            self._session.send_packet(self._packets.popleft())
        for _ in range(min(len(self._bulk_datagrams), _BULK_COUNT_PER_TURN)):
            if self._packets or self._uplink.count_unsent_bytes() >= _UNSENT_BYTES_MAX:
                self._due_s = now_s + _POLL_INTERVAL_S
                break
            added_at_s, recipient, content = self._bulk_datagrams.popleft()
            if now_s < added_at_s + _AGE_S_MAX:
                self._send_bulk_datagram(recipient, content, now_s)
        if now_s >= self._drop_at_s:
            self._packets.clear()
        self._drop_at_s = min(self._drop_at_s, now_s + self._wait_s_max) if self._packets else math.inf
        if self._packets:
            self._due_s = now_s + _POLL_INTERVAL_S
