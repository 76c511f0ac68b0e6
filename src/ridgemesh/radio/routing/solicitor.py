"""Requests for a beacon, with exponential backoff."""

import math

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.wire.routing_items import ANY_RELAY, NONCE_BYTES, Beacon, Solicitation

NONCE_LIFETIME_S = 30.0

_BACKOFF_MIN_S = 4.0
_BACKOFF_MAX_S = 120.0


class Solicitor:
    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self.due_s = math.inf
        self._target = ANY_RELAY
        self._remaining_count = 0
        self._allowed_s = self._nonce_expiry_s = -math.inf
        self._backoff_s = _BACKOFF_MIN_S
        self._nonce = b""

    def start_soliciting(self, target: int, attempt_count: int, due_s: float) -> None:
        self._target, self._remaining_count = target, attempt_count
        self.due_s = min(self.due_s, max(due_s, self._allowed_s))

    def defer_solicitation(self, now_s: float) -> None:
        """Wait for the answer to another node's solicitation."""
        self._allowed_s = now_s + self._context.draw_delay_s(self._backoff_s, 1.5 * self._backoff_s)
        self.due_s = max(self.due_s, self._allowed_s)

    def stop_soliciting(self) -> None:
        self.due_s = math.inf

    def reset_backoff(self) -> None:
        self._backoff_s = _BACKOFF_MIN_S

    def is_answer(self, beacon: Beacon, now_s: float) -> bool:
        """Return whether `beacon` echoes a recent nonce, and so is no recording."""
        return now_s < self._nonce_expiry_s and self._nonce in beacon.nonces

    def take_solicitation(self, now_s: float) -> Solicitation:
        """Return the solicitation that was due at `due_s`."""
        lifetime_s = NONCE_LIFETIME_S * self._context.time_scale
        if now_s > self._nonce_expiry_s - lifetime_s / 4:
            self._nonce = self._context.random.randbytes(NONCE_BYTES)
            self._nonce_expiry_s = now_s + lifetime_s
        self.defer_solicitation(now_s)
        self._backoff_s = min(2 * self._backoff_s, _BACKOFF_MAX_S)
        self._remaining_count -= 1
        self.due_s = self._allowed_s if self._remaining_count > 0 else math.inf
        return Solicitation(self._target, self._nonce)
