"""Route flap damping: a parent in a boot loop is avoided while there is an alternative."""

import math

from ridgemesh.radio.neighbors import Neighbor

_HOLD_DOWN_S = 300.0
_PENALTY_COST = 8.0


class FlapDamper:
    """Tracks the parent that restarted last. It is penalized from its second restart in `_HOLD_DOWN_S`."""

    def __init__(self) -> None:
        self._address = self._boot_id = 0
        self._restarted_at_s = self._penalty_end_s = -math.inf

    def adjust_cost(self, sender: Neighbor, parent: Neighbor | None, now_s: float) -> Neighbor:
        """Return the `sender` of a current beacon, with its penalty if it has one."""
        if sender.address == self._address and sender.boot_id != self._boot_id:
            if now_s < self._restarted_at_s + _HOLD_DOWN_S:
                self._penalty_end_s = now_s + _HOLD_DOWN_S
            self._boot_id, self._restarted_at_s = sender.boot_id, now_s
        elif parent and sender.address == parent.address and sender.boot_id != parent.boot_id:
            self._address, self._boot_id, self._restarted_at_s = sender.address, sender.boot_id, now_s
            self._penalty_end_s = -math.inf
        if sender.address == self._address and now_s < self._penalty_end_s:
            return sender._replace(advertised_cost=sender.advertised_cost + _PENALTY_COST)
        return sender
