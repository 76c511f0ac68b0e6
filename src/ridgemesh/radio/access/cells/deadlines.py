"""The deadlines of a handheld's packets, which minimize the number of late messages in a backlog.

A cell that serves a backlog in order of age makes all its messages late. So packets that can still be proven
in time go first, by deadline, and the *overdue* ones use the remaining time.
"""

from typing import NamedTuple

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.access.cells.packets import ANSWER_KINDS, Candidate
from ridgemesh.radio.link.queue import compute_age_s
from ridgemesh.radio.traffic import is_forwarded_bundle, is_lookup_part
from ridgemesh.radio.wire.cell_headers import SLACK_MAX_S, Pace

TIMELY_SLACK_MAX_S = 120.0  # The time in which a message should be proven. A longer slack marks overdue ones.
STANDING_LEAD_S = 48.0  # A relay may grant a standing request this long before its deadline.

_CELL_S = 12.0  # From a grant to the proof, in a root's cell.
_WAIT_MAX_MIN_S = 35.0
_MARGIN_PER_WAIT = 0.2  # During a backlog, most requests wait until their deadline.
_URGENT_SLACK_S = 24.0  # Longer than the time between two windows.
_LONG_PATH_S = 40.0  # For a message to another handheld.
_OVERDUE_SLACK_PER_AGE = 0.25  # After about 600 s, an overdue packet competes with new ones again.
_SINGLE_BYTES_MAX, _GRACE_S = 40, 45.0
_OUTSIDER_KINDS = PacketKind.FRAGMENT, PacketKind.OUTSIDER_DATA


class Deadline(NamedTuple):
    is_overdue: bool
    slack_s: float


def get_grace_s(request_bytes: int) -> float:
    """Return the time from a request's deadline until it is overdue. A large one includes newer messages."""
    return _GRACE_S * (request_bytes > _SINGLE_BYTES_MAX)


def compute_wait_max_s(pace: Pace, link_count: int) -> float:
    """Return the age up to which a message can leave a cell that is `link_count` links from its root."""
    path_s = _CELL_S + pace.period_s * (link_count + 0.5 * bool(link_count))
    return max(TIMELY_SLACK_MAX_S - path_s - _MARGIN_PER_WAIT * pace.wait_s, _WAIT_MAX_MIN_S)


def compute_deadline(
    candidate: Candidate, is_for_handheld: bool, wait_max_s: float, now_s: float
) -> Deadline:
    """Answers are urgent. So are exchanges that need two round trips, or further hops between handhelds."""
    entry = candidate.entry
    slack_s = wait_max_s - compute_age_s(entry.queued_stamp, now_s)
    if entry.is_emergency or entry.kind in ANSWER_KINDS:
        return Deadline(False, _URGENT_SLACK_S)
    if slack_s < 0 or entry.is_bulk:
        slack_s = SLACK_MAX_S + _OVERDUE_SLACK_PER_AGE * min(slack_s, 0)
        return Deadline(True, max(slack_s, _URGENT_SLACK_S))
    packet = candidate.hop.packet
    if entry.kind in _OUTSIDER_KINDS or is_lookup_part(packet) or is_forwarded_bundle(packet):
        return Deadline(False, _URGENT_SLACK_S)
    return Deadline(False, max(slack_s - _LONG_PATH_S * is_for_handheld, min(slack_s, _URGENT_SLACK_S), 0))
