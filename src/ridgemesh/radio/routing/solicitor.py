"""Requests for a beacon, with exponential backoff."""

import math

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.wire.routing_items import ANY_RELAY, NONCE_BYTES, Beacon, Solicitation

NONCE_LIFETIME_S = 200.0  # The answer can wait for several beacons.

_RESTART_ATTEMPT_COUNT = 4
_BACKOFF_MIN_S = 4.0
_BACKOFF_MAX_S = {Role.HANDHELD: 120.0, Role.RELAY: 30.0, Role.GATEWAY: 30.0}


class Solicitor:
    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self.due_s = math.inf
        self._target = ANY_RELAY
        self._remaining_count = 0
        self._allowed_s = -math.inf
        self._backoff_s = _BACKOFF_MIN_S
        self._nonces: list[tuple[bytes, float]] = []  # The last two, each with its expiry.

    def start_soliciting(self, target: int, attempt_count: int, due_s: float) -> None:
        self._target, self._remaining_count = target, attempt_count
        self.due_s = min(self.due_s, max(due_s, self._allowed_s))

    def restart_soliciting(self, now_s: float) -> None:
        """Solicit the last target again without a backoff, since it could not verify earlier requests."""
        self._backoff_s, self._allowed_s = _BACKOFF_MIN_S, now_s
        self.start_soliciting(self._target, _RESTART_ATTEMPT_COUNT, now_s + self._context.draw_delay_s(0, 1))

    def solicit_once(self, target: int, now_s: float) -> None:
        """Make one solicitation due at `now_s`, whatever the backoff."""
        self._target, self._remaining_count, self.due_s = target, 1, now_s

    def defer_solicitation(self, now_s: float) -> None:
        """Wait for the answer to another node's solicitation."""
        self._allowed_s = now_s + self._context.draw_delay_s(self._backoff_s, 1.5 * self._backoff_s)
        self.due_s = max(self.due_s, self._allowed_s)

    def stop_soliciting(self) -> None:
        self.due_s = math.inf

    def reset_backoff(self, limit_s: float = _BACKOFF_MIN_S) -> None:
        """Lower the backoff to at most `limit_s`."""
        self._backoff_s = min(self._backoff_s, limit_s)

    def is_answer(self, beacon: Beacon, now_s: float) -> bool:
        """Return whether `beacon` echoes a recent nonce, and so is no recording."""
        return any(now_s < expiry_s and nonce in beacon.nonces for nonce, expiry_s in self._nonces)

    def take_solicitation(self, now_s: float) -> Solicitation:
        """Return the solicitation that was due at `due_s`."""
        lifetime_s = NONCE_LIFETIME_S * self._context.time_scale
        if not self._nonces or now_s > self._nonces[-1][1] - lifetime_s / 2:
            self._nonces = [
                *self._nonces[-1:],
                (self._context.random.randbytes(NONCE_BYTES), now_s + lifetime_s),
            ]
        self.defer_solicitation(now_s)
        self._backoff_s = min(2 * self._backoff_s, _BACKOFF_MAX_S[self._context.role])
        self._remaining_count -= 1
        self.due_s = self._allowed_s if self._remaining_count > 0 else math.inf
        return Solicitation(self._target, self._nonces[-1][0])
