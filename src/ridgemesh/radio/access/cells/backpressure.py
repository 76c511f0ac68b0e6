"""The queue lengths at which a root in a cell stops each source of work. journal/cell-overload.md has more.

Coordinators' messages wait first, then upward messages, and proofs last. A root that took messages while it
deferred their proofs would spend its airtime on their retries. The first two limits are so close that the
queue crosses both in each period, so neither direction starves the other.
"""

from typing import NamedTuple

_UPWARD_BYTES_MAX = 2600  # About the downward packets of one period, with their queue entries.
_UPWARD_CAPACITY_SHARE = 0.5
_PROOF_CAPACITY_SHARE = 0.65  # The rest of the queue is for outsiders' replies, which cannot wait.


class RootLimits(NamedTuple):
    """Each is a backlog in queue bytes, above which the root takes no more of that traffic."""

    coordinator_message_bytes: float
    upward_message_bytes: float
    proof_bytes: float


def compute_root_limits(capacity_bytes: int) -> RootLimits:
    upward_bytes = min(_UPWARD_BYTES_MAX, _UPWARD_CAPACITY_SHARE * capacity_bytes)
    return RootLimits(
        coordinator_message_bytes=0.8 * upward_bytes,
        upward_message_bytes=upward_bytes,
        proof_bytes=min(2 * upward_bytes, _PROOF_CAPACITY_SHARE * capacity_bytes),
    )
