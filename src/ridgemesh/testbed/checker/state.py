"""P3, judged from the measurements of `measure_status`."""

from typing import Any

from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.checker.context import CheckContext

KEY_BYTES_MAX = 2048  # Keys, own addresses and constants are no routing state.
# The interpreter's records of a node's parts: object headers, attribute tables and bound methods.
# They peak at about 32,000 and 55,000 bytes. A dict of 100 routes exceeds each limit.
OBJECT_BYTES_MAX = {Role.RELAY: 36_864, Role.GATEWAY: 63_488}
# A table that fits in the margin of those bytes shows in the count of items. Those peak at 200 and 635.
ITEM_COUNT_MAX = {Role.RELAY: 250, Role.GATEWAY: 675}
# Python boxes the counters, timers and other scalars that a node keeps beside its arena.
HEAP_GROWTH_BYTES_MAX = 8192


class StateChecker:
    def __init__(self, context: CheckContext) -> None:
        self.peak_used_bytes = 0
        self.peak_allocated_bytes = 0
        self.peak_heap_bytes = 0
        self.peak_heap_growth_bytes = 0
        self._context = context
        self._heap_bytes_min: dict[str, int] = {}  # By node.

    def record_state(self, name: str, state: dict[str, Any]) -> None:
        heap_bytes = state["buffer_bytes"] + state["object_bytes"]
        self._heap_bytes_min[name] = min(heap_bytes, self._heap_bytes_min.get(name, heap_bytes))
        growth_bytes = heap_bytes - self._heap_bytes_min[name]
        self.peak_used_bytes = max(self.peak_used_bytes, state["used_bytes"])
        self.peak_allocated_bytes = max(self.peak_allocated_bytes, state["allocated_bytes"])
        self.peak_heap_bytes = max(self.peak_heap_bytes, heap_bytes)
        self.peak_heap_growth_bytes = max(self.peak_heap_growth_bytes, growth_bytes)
        budget_bytes, role = self._context.scenario.state_budget_bytes, self._context.scenario.roles[name]
        for description, size_bytes, limit_bytes in (
            ("arena has", state["allocated_bytes"], budget_bytes),
            ("buffers have", state["buffer_bytes"], budget_bytes + KEY_BYTES_MAX),
            ("objects beside the buffers have", state["object_bytes"], OBJECT_BYTES_MAX[role]),
            ("heap grew by", growth_bytes, HEAP_GROWTH_BYTES_MAX),
        ):
            if size_bytes > limit_bytes:
                self._context.record_violation("P3", name, f"{description} over {limit_bytes} bytes")
        if state["item_count"] > ITEM_COUNT_MAX[role] and state["object_bytes"] <= OBJECT_BYTES_MAX[role]:
            self._context.record_violation("P3", name, f"objects hold over {ITEM_COUNT_MAX[role]} items")
