"""Finds the packets that a federation may have lost, so that their senders need not wait for a timeout.

A proof returns the way that its packet came. If the route to the recipient changes soon after a packet, one
of them may therefore have been lost with a peer hub, a peer link or the recipient's connection.
"""

from collections import OrderedDict
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

from ridgemesh.core.bounded import insert_bounded

Route = tuple[int, int]  # The connection id, and the number of peer links to the recipient's hub.

_WATCH_DURATION_S = 120.0  # A sender's own timeout follows soon after.
_PACKET_COUNT_MAX = 20_000


class WatchedPacket(NamedTuple):
    sender_connection_id: int
    reply_address: bytes  # The truncated hash of a single packet, or the id of a link.


class LossMonitor:
    """A route of None means that the recipient has no working route."""

    def __init__(self) -> None:
        # The recipient, its route when the packet was sent, and the end of the watch.
        self._packets: OrderedDict[WatchedPacket, tuple[bytes, Route | None, float]] = OrderedDict()

    def watch_packet(
        self, packet: WatchedPacket, recipient: bytes, route: Route | None, now_s: float
    ) -> None:
        value = recipient, route, now_s + _WATCH_DURATION_S
        insert_bounded(self._packets, packet, value, _PACKET_COUNT_MAX)

    def record_proof(self, packet: WatchedPacket) -> None:
        self._packets.pop(packet, None)

    def pop_lost_packets(
        self, find_route: Callable[[bytes], Route | None], now_s: float
    ) -> list[WatchedPacket]:
        """Return each packet once, as soon as its recipient has a working route that it did not take."""
        find_route, lost_packets, expired_packets = cache(find_route), [], []
        for packet, (recipient, route, expires_at_s) in self._packets.items():
            if find_route(recipient) not in (None, route):
                lost_packets.append(packet)
            elif now_s >= expires_at_s:
                expired_packets.append(packet)
        for packet in lost_packets + expired_packets:
            del self._packets[packet]
        return lost_packets
