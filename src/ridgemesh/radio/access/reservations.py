"""Reserved intervals for a link between relays that hidden senders starve."""

import math, os
P=lambda k,d: float(os.environ.get(k,d))

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.wire.frame import Frame

REQUEST = b"\0\1"
GRANTS = b"\0\2", b"\0\3"
_PERIOD_S = P('PER',12)
_GUARD_S = P('GUARD',0.8)
_LENGTH_S = P('LEN',2.1)
_START_SPREAD_S = 0.4
_GRANT_S = P('GRANT',45)
_HONOR_S = P('HONOR',30)


class Reservations:
    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self._granted_until_s = [-math.inf, -math.inf]
        self._honored_until_s = [-math.inf, -math.inf]
        self._requested = {}
        self._held = {}

    def is_active(self, now_s):
        return now_s < max(self._honored_until_s)

    def list_grants(self, now_s):
        return [GRANTS[u] for u in (0, 1) if now_s < self._granted_until_s[u]]

    def record_request(self, next_hop, now_s):
        self._requested[next_hop] = now_s + _GRANT_S

    def holds(self, next_hop, now_s):
        return next_hop in self._held and now_s < min(self._held[next_hop][0], self._requested[next_hop])

    def observe_frame(self, frame: Frame, parent, now_s: float) -> None:
        if REQUEST in frame.acks and frame.hops and frame.hops[0].next_hop == self._context.own_address:
            u = frame.hops[0].is_upward
            self._granted_until_s[u] = self._honored_until_s[u] = now_s + _GRANT_S
        for u in 0, 1:
            if GRANTS[u] in frame.acks:
                self._honored_until_s[u] = max(self._honored_until_s[u], now_s + _HONOR_S)
                if frame.sender in self._requested and u == (frame.sender == parent):
                    self._held[frame.sender] = now_s + _HONOR_S, u

    def _phase(self, u, t):
        return (self._context.clock.get_mesh_time_s(t) - _LENGTH_S * (not u)) % _PERIOD_S

    def get_start_s(self, next_hop, t):
        if self.holds(next_hop, t):
            phase = self._phase(self._held[next_hop][1], t)
            return t if phase < _START_SPREAD_S else t + _PERIOD_S - phase + 0.01
        return self.get_free_s(t)

    def get_free_s(self, t):
        for u in 1, 0:
            if t < self._honored_until_s[u] and (phase := self._phase(u, t + _GUARD_S)) < _GUARD_S + _LENGTH_S:
                t += _GUARD_S + _LENGTH_S - phase + 0.01
        return t
