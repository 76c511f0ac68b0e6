"""Recognition of a stock client's re-encrypted retries, which share only their destination and size."""

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.gateway.forwarding.limiter import Limit, RateLimiter

TOKEN_BODY_SIZES = range(96, 497, 16)  # An ephemeral key and a token of whole blocks.

# Stock sends at about 0, 11, 17, 27 and 39 s. An earlier packet is a different message, and the last
# copy is admitted in case the radio lost the first.
_RETRY_DELAY_MIN_S = 9.0
_RETRY_DELAY_MAX_S = 36.0
_BACKLOG_RETRY_DELAY_MAX_S = 44.0  # A backlog explains the missing proof, so the last copy is dropped too.
# Two intervals of dropping are at least 17 s apart. That exceeds any gap between stock attempts, and one
# interval drops at most four packets, so at least one of a message's five attempts passes.
_RETRY_WINDOW = Limit(b"retry", 1.0, 52.0)
_DROP_LIMIT = Limit(b"drops", 0.01, 4)  # It counts packets, and regains less than one in an interval.


class RetryDetector:
    """A window lasts from an admitted packet until the handheld's next proof, and uses two limiter slots."""

    def __init__(self, limiter: RateLimiter, name: bytes = b"") -> None:
        self._limiter = limiter
        self._name = name

    def is_retry(self, handheld: int, size_bytes: int, now_s: float, has_backlog: bool = False) -> bool:
        delay_max_s = _BACKLOG_RETRY_DELAY_MAX_S if has_backlog else _RETRY_DELAY_MAX_S
        remaining_s = self._limiter.get_used_s(_RETRY_WINDOW, self._create_key(handheld, size_bytes), now_s)
        return _RETRY_DELAY_MIN_S < _RETRY_WINDOW.burst_s - remaining_s < delay_max_s

    def record_packet(self, handheld: int, size_bytes: int, now_s: float) -> None:
        """Open a window, unless one is open."""
        key = self._create_key(handheld, size_bytes)
        if self._limiter.acquire_allowance(_RETRY_WINDOW, key, _RETRY_WINDOW.burst_s, now_s):
            self._limiter.reset_allowance(_DROP_LIMIT, key)

    def acquire_drop(self, handheld: int, size_bytes: int, now_s: float) -> bool:
        """Return whether a suspected retry may be dropped. Five attempts can follow within only 24 s."""
        return self._limiter.acquire_allowance(_DROP_LIMIT, self._create_key(handheld, size_bytes), 1, now_s)

    def observe_outbound_packet(self, packet: Packet) -> None:
        """Close the windows of the source of `packet` if it is a proof."""
        if packet.kind == PacketKind.OUTSIDER_PROOF:
            for size_bytes in TOKEN_BODY_SIZES:
                self._limiter.reset_allowance(_RETRY_WINDOW, self._create_key(packet.source, size_bytes))

    def _create_key(self, handheld: int, size_bytes: int) -> bytes:
        return self._name + handheld.to_bytes(2) + size_bytes.to_bytes(2)
