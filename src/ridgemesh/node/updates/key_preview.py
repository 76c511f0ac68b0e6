"""A relay's unrequested transmission of a new key to the handhelds in its cell, after a group broadcast.

Their 600 simultaneous requests would collide for minutes. A handheld that misses its preview
still requests the key. journal/key-replacement.md has the measurements.
"""

import math
from collections.abc import Callable

from ridgemesh.node.updates.key_schedule import KEY_SWITCH_AGE_S
from ridgemesh.node.updates.messages import UpdateMessage
from ridgemesh.node.updates.updater import MembershipUpdater

_HANDHELDS_PER_FRAME = 2  # Fills the smallest MTU.
_START_DELAY_S = 20.0  # Child relays fetch the key first.
_FRAME_GAP_S = 2.0  # On average. The relay transmits for about 40% of it.


class KeyPreviewer:
    """`draw_delay_s(minimum_s, maximum_s)` scales its random result to the radio's bit rate."""

    def __init__(
        self,
        updater: MembershipUpdater,
        list_cell_members: Callable[[], list[int]],
        draw_delay_s: Callable[[float, float], float],
    ) -> None:
        self.due_s = math.inf
        self._updater = updater
        self._list_cell_members = list_cell_members
        self._draw_delay_s = draw_delay_s
        self._broadcast_s = -math.inf
        self._epoch = 0  # That of the last previews.
        self._last_handheld = 0

    def handle_broadcast(self, now_s: float) -> None:
        self._broadcast_s = now_s
        self.schedule_previews(now_s)

    def schedule_previews(self, now_s: float) -> None:
        """Start once for each key, if a broadcast has followed it while handhelds may still lack it."""
        epoch, age_s = self._updater.version[1], self._updater.get_key_age_s(now_s)
        if epoch > self._epoch and now_s - self._broadcast_s <= age_s < KEY_SWITCH_AGE_S / 2:
            self._epoch, self._last_handheld = epoch, 0
            self.due_s = now_s + self._draw_delay_s(_START_DELAY_S, _START_DELAY_S + _FRAME_GAP_S)

    def take_message(self, now_s: float) -> UpdateMessage | None:
        """Return the message that was due at `due_s`, or None if the cell is empty."""
        remaining = sorted(
            handheld for handheld in self._list_cell_members() if handheld > self._last_handheld
        )
        handhelds = remaining[:_HANDHELDS_PER_FRAME]
        self.due_s = math.inf
        if handhelds != remaining:
            self._last_handheld = handhelds[-1]
            self.due_s = now_s + self._draw_delay_s(_FRAME_GAP_S / 2, 3 * _FRAME_GAP_S / 2)
        return self._updater.create_preview(handhelds) if handhelds else None
