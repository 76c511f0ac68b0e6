"""The rate of unicast attempts to the members of a group that have not proven its message.

Hundreds of them may be powered off, and each attempt then crosses a tree and fails on its last hop. Attempts
therefore draw on one allowance, which time restores slowly and each successful attempt quickly.
"""

import heapq
import math

REPAIR_INTERVAL_S = 20.0
REPAIR_BURST_COUNT = 12

_SUCCESS_CREDIT_COUNT = 3


class RepairQueue:
    """Serves messages in the order in which they become due."""

    def __init__(self) -> None:
        self._due_times_s: dict[bytes, dict[bytes, float]] = {}  # By recipient and message id.
        self._heap: list[tuple[float, bytes, bytes]] = []  # Also has messages that were taken or removed.
        self._allowed_s = -math.inf

    @property
    def timer_s(self) -> float:
        return max(self._allowed_s, self._heap[0][0]) if self._heap else math.inf

    def add_repair(self, recipient: bytes, message_id: bytes, due_s: float) -> None:
        """An infinite `due_s` defers a message that awaits the proof of its broadcast."""
        self._due_times_s.setdefault(recipient, {})[message_id] = due_s
        if due_s < math.inf:
            heapq.heappush(self._heap, (due_s, recipient, message_id))

    def remove_repair(self, recipient: bytes, message_id: bytes) -> None:
        due_times_s = self._due_times_s.pop(recipient, {})
        due_times_s.pop(message_id, None)
        if due_times_s:
            self._due_times_s[recipient] = due_times_s

    def take_repairs(self, recipient: bytes, includes_deferred: bool = False) -> list[bytes]:
        """Remove and return the message ids for `recipient`, without using the allowance."""
        due_times_s = self._due_times_s.get(recipient, {})
        message_ids = [key for key, due_s in due_times_s.items() if includes_deferred or due_s < math.inf]
        for message_id in message_ids:
            self.remove_repair(recipient, message_id)
        return message_ids

    def take_allowed_repairs(self, now_s: float) -> list[bytes]:
        self._allowed_s = max(self._allowed_s, now_s - (REPAIR_BURST_COUNT - 1) * REPAIR_INTERVAL_S)
        message_ids = []
        while self.timer_s <= now_s:
            due_s, recipient, message_id = heapq.heappop(self._heap)
            if self._due_times_s.get(recipient, {}).get(message_id) == due_s:
                self.remove_repair(recipient, message_id)
                self._allowed_s += REPAIR_INTERVAL_S
                message_ids.append(message_id)
        return message_ids

    def postpone_repairs(self, now_s: float) -> None:
        """Handle a proof that needed no attempt: while such proofs arrive, the missing ones may follow."""
        if self._due_times_s:
            self._allowed_s = max(self._allowed_s, now_s + REPAIR_INTERVAL_S)

    def record_success(self) -> None:
        self._allowed_s -= _SUCCESS_CREDIT_COUNT * REPAIR_INTERVAL_S
