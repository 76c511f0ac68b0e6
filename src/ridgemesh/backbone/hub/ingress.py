"""A hub's per-connection limit on announces for new destinations."""

from collections import deque

from ridgemesh.backbone.packet import BackbonePacket

SAMPLE_COUNT = 6
NEW_CONNECTION_AGE_S = 2 * 3600.0
NEW_CONNECTION_RATE_MAX = 3.5  # announces per second
OLD_CONNECTION_RATE_MAX = 12.0
BLOCK_DURATION_S = 60.0
RELEASE_DELAY_S = 300.0
RELEASE_INTERVAL_S = 30.0
HELD_COUNT_MAX = 256


class IngressLimiter:
    def __init__(self, now_s: float) -> None:
        self._connected_at_s = now_s
        self._arrival_times_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._blocked_until_s: float | None = None
        self._release_at_s = now_s
        self._held_announces: dict[bytes, BackbonePacket] = {}

    @property
    def held_count(self) -> int:
        return len(self._held_announces)

    def admit_announce(self, packet: BackbonePacket, is_known: bool, now_s: float) -> bool:
        """Count `packet`, and return False if it is held or dropped instead."""
        self._arrival_times_s.append(now_s)
        if is_known or not self._update_block(now_s):
            return True
        if packet.destination in self._held_announces or self.held_count < HELD_COUNT_MAX:
            self._held_announces[packet.destination] = packet
        return False

    def release_announce(self, now_s: float) -> BackbonePacket | None:
        """Return the held announce with the fewest hops, if one is due. Call this at every sweep."""
        if self._update_block(now_s) or not self._held_announces or now_s < self._release_at_s:
            return None
        self._release_at_s = now_s + RELEASE_INTERVAL_S
        packet = min(self._held_announces.values(), key=lambda held: held.hop_count)
        return self._held_announces.pop(packet.destination)

    def _update_block(self, now_s: float) -> bool:
        """Return whether new destinations are blocked. The call that ends a block still returns True."""
        is_new = now_s - self._connected_at_s < NEW_CONNECTION_AGE_S
        rate_max = NEW_CONNECTION_RATE_MAX if is_new else OLD_CONNECTION_RATE_MAX
        times_s = self._arrival_times_s
        is_over_limit = len(times_s) > 1 and len(times_s) > rate_max * (now_s - times_s[0])
        if self._blocked_until_s is None:
            if is_over_limit:
                self._blocked_until_s = now_s + BLOCK_DURATION_S
            return is_over_limit
        if not is_over_limit and now_s > self._blocked_until_s:
            self._blocked_until_s = None
            self._release_at_s = now_s + RELEASE_DELAY_S
        return True
