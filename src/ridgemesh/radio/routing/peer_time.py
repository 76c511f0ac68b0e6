"""Mesh time for a handheld that hears no relay.

A handheld names the recipient of a waiting packet in its solicitations, and that one answers with a beacon.
As between relays, the older timebase wins, and only a beacon that echoes a recent nonce changes a clock.
A handheld that has a relay must keep that relay's timebase, so its beacon always wins.

Two trees whose hubs are not connected may have only handhelds in common. Such a handheld offers the winning
timebase in a beacon, and the relays of the other timebase then solicit it.
"""

import math
from copy import copy

from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.routing.solicitor import Solicitor
from ridgemesh.radio.wire.routing_items import INTERVAL_MAX_S, Beacon

_DELAY_S = 0.5, 3.0
_SOLICITATION_COUNT = 3
_NONCE_COUNT = 4
_OFFER_DURATION_S = 120.0


class PeerTime:
    """A beacon needs a frame from `due_s` on. It has a time, and no route."""

    def __init__(self, context: RadioContext, solicitor: Solicitor) -> None:
        self._context = context
        self._solicitor = solicitor
        self._nonces: tuple[bytes, ...] = ()
        self._offered_clock: MeshClock = context.clock
        self._offer_end_s = -math.inf
        self.due_s = math.inf

    def merge_timebases(self, relay: int, beacon: Beacon, now_s: float) -> None:
        """Offer this node's time, or that of `beacon` if it wins and is no recording. No clock changes."""
        clock = self._context.clock
        if not clock.is_superseded_by(beacon.timebase_id, beacon.mesh_time_s, now_s):
            self._offer_end_s = -math.inf
            self._schedule_beacon(now_s)
        elif self._solicitor.is_answer(beacon, now_s):
            self._solicitor.stop_soliciting()
            self._offered_clock = copy(clock)
            self._offered_clock.adopt_timebase(beacon.timebase_id, beacon.mesh_time_s, now_s)
            self._offer_end_s = now_s + _OFFER_DURATION_S * self._context.time_scale
            self._schedule_beacon(now_s)
        else:
            self.request_beacon(relay, now_s)

    def answer_solicitation(self, nonce: bytes, sender: int, now_s: float) -> None:
        if self._context.is_handheld(sender):  # It needs the time of this node's frames.
            self._offer_end_s = -math.inf
        if nonce not in self._nonces:
            self._nonces = (*self._nonces, nonce)[-_NONCE_COUNT:]
        self._schedule_beacon(now_s)

    def evaluate_timebase(self, sender: int, beacon: Beacon, now_s: float) -> bool:
        """Return whether to adopt the timebase of another handheld's `beacon`, which may be a recording."""
        is_answer = self._solicitor.is_answer(beacon, now_s)
        clock = self._context.clock
        if not (beacon.root or clock.is_superseded_by(beacon.timebase_id, beacon.mesh_time_s, now_s)):
            if is_answer:  # The sender will join this node's timebase.
                self._schedule_beacon(now_s)
            return False
        if is_answer:
            self._solicitor.stop_soliciting()
        else:
            self.request_beacon(sender, now_s)
        return is_answer

    def request_beacon(self, sender: int, now_s: float) -> None:
        due_s = now_s + self._context.draw_delay_s(*_DELAY_S)
        self._solicitor.start_soliciting(sender, _SOLICITATION_COUNT, due_s)

    def _schedule_beacon(self, now_s: float) -> None:
        self.due_s = min(self.due_s, now_s + self._context.draw_delay_s(*_DELAY_S))

    def take_beacon(self, relay: int, now_s: float) -> Beacon:
        clock, nonces = self._context.clock, self._nonces
        if now_s < self._offer_end_s and self._offered_clock.timebase_id != clock.timebase_id:
            clock = self._offered_clock
        self._nonces, self.due_s = (), math.inf
        return Beacon(
            clock.timebase_id, clock.get_mesh_time_s(now_s), 0, INTERVAL_MAX_S, 0, relay, b"", (), nonces
        )
