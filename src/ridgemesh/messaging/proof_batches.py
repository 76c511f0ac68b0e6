"""Collects the messages of one radio frame, so that a coordinator proves them with one signature."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ridgemesh.crypto.proof import MESSAGE_COUNT_MAX

_DELAY_S = 0.03  # A gateway writes the packets of a frame to the backbone together.


class ProofBatches:
    """A crash loses the waiting proofs, which the senders' retries replace."""

    def __init__(self) -> None:
        self.timer_s = math.inf
        self._message_ids: defaultdict[int, list[bytes]] = defaultdict(list)  # By the sender's short address.

    def add_message(self, sender: int, message_id: bytes, now_s: float) -> None:
        self._message_ids[sender].append(message_id)
        self.timer_s = min(self.timer_s, now_s + _DELAY_S)

    def pop_due_batches(self, now_s: float) -> Iterator[tuple[int, list[bytes]]]:
        """Yield each sender with the ids for one proof."""
        if now_s < self.timer_s:
            return
        due, self._message_ids, self.timer_s = self._message_ids, defaultdict(list), math.inf
        for sender, message_ids in due.items():
            for index in range(0, len(message_ids), MESSAGE_COUNT_MAX):
                yield sender, message_ids[index : index + MESSAGE_COUNT_MAX]
