"""Slots for the proofs of a broadcast, which a relay or gateway demands on behalf of its own handhelds.

The members of a large group would otherwise all use the request slots, where most requests then collide.
"""

import math
from random import Random

from ridgemesh.crypto.roster import Roster
from ridgemesh.radio.broadcast import GROUP_BYTES, get_poll_window_s, is_in_group
from ridgemesh.radio.network import RadioNetwork
from ridgemesh.radio.schedule.demands import PROOF_ITEM_BYTES
from ridgemesh.radio.schedule.gateway import GatewayScheduler
from ridgemesh.radio.schedule.handheld import HandheldScheduler
from ridgemesh.radio.schedule.relay import RelayScheduler

_BATCH_COUNT = 4  # This many proofs fill a relay's upward frame.
_WAITING_COUNT_MAX = 4  # More would delay the requests of other traffic.
_START_DELAY_S = 15.0  # The cell's first copy goes first.
_RETRY_INTERVAL_S = 2.0
_SCHEDULED_MEMBER_COUNT_MIN = 12  # Contention carries the proofs of a smaller tree.


def has_proof_slot(radio: RadioNetwork) -> bool:
    """Return whether a handheld holds a grant with room for a proof."""
    return isinstance(radio.scheduler, HandheldScheduler) and radio.scheduler.has_grant(PROOF_ITEM_BYTES)


class ProofPoller:
    """Polls each member in the cell once, in order of address, so that a cursor is its only record."""

    def __init__(self, roster: Roster, random: Random, radio: RadioNetwork) -> None:
        assert isinstance(radio.scheduler, RelayScheduler)
        self.timer_s = math.inf
        self._roster = roster
        self._random = random
        self._radio = radio
        self._scheduler = radio.scheduler
        self._group = bytes(GROUP_BYTES)
        self._polled_address = 0
        self._interval_s = self._due_s = 0.0

    def start_polling(self, payload: bytes, now_s: float) -> None:
        """Spread polls over the poll window of the broadcast `payload`, if it has one."""
        if not (window_s := get_poll_window_s(payload)):
            return
        self._group, self._polled_address = payload[:GROUP_BYTES], 0
        if (
            isinstance(self._scheduler, GatewayScheduler)
            and len(self._list_member_routes()) >= _SCHEDULED_MEMBER_COUNT_MIN
        ):
            self._scheduler.engage_schedule(now_s)
        self._interval_s = window_s / max(1, math.ceil(len(self._list_unpolled()) / _BATCH_COUNT))
        self.timer_s = self._due_s = now_s + _START_DELAY_S + self._random.uniform(0, self._interval_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        members = self._list_unpolled()
        if self._scheduler.is_scheduled:
            if self._scheduler.count_waiting_children() > _WAITING_COUNT_MAX:
                self.timer_s = now_s + _RETRY_INTERVAL_S
                return
            for member in members[:_BATCH_COUNT]:
                self._scheduler.demand_slot(member, PROOF_ITEM_BYTES, now_s)
        self._polled_address = max(members[:_BATCH_COUNT], default=0)
        self._due_s += self._interval_s
        self.timer_s = max(self._due_s, now_s) if members[_BATCH_COUNT:] else math.inf

    def _list_member_routes(self) -> list[tuple[int, int]]:
        return [
            route for route in self._radio.list_routes() if is_in_group(self._roster, route[0], self._group)
        ]

    def _list_unpolled(self) -> list[int]:
        routes = self._list_member_routes()
        return sorted(member for member, next_hop in routes if next_hop == member > self._polled_address)
