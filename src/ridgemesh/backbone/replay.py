"""Replay windows of the member channel, one for each origin (a gateway or a coordinator)."""

import struct
from enum import Enum, auto

from ridgemesh.backbone.member_codec import CLOCK_TICKS_PER_S, Stamp, convert_to_ticks

# A packet that seems older or newer than this is challenged, which also corrects clock drift.
_CLOCK_TOLERANCE_TICKS = 30 * CLOCK_TICKS_PER_S
_WINDOW_BITS = 16
_UINT16_MASK = 0xFFFF
_UINT32_MASK = 0xFFFF_FFFF
# session id, clock offset, highest counter, bitmap of seen counters, counter of the latest answer
_WINDOW = struct.Struct(">IIIHH")
WINDOW_BYTES = _WINDOW.size


class Rejection(Enum):
    """Why the member channel returned no message for a packet."""

    UNTAGGED = auto()  # It is not from a holder of the district key.
    UNAUTHENTICATED = auto()
    REPLAYED = auto()
    CHALLENGED = auto()  # It caused a challenge, or was one.


def advance_window(
    window: bytes | None, stamp: Stamp, has_fresh_nonce: bool, now_s: float, has_age_limit: bool = True
) -> bytes | Rejection:
    """Return the origin's `window` after `stamp`, or REPLAYED, or CHALLENGED if its session is unknown."""
    session_id, clock_offset_ticks, highest_counter, bitmap, answer_counter = _WINDOW.unpack(
        window or bytes(WINDOW_BYTES)
    )
    observed_offset_ticks = convert_to_ticks(now_s) - stamp.clock_ticks & _UINT32_MASK
    is_known_session = window is not None and session_id == stamp.session_id
    follows_latest_answer = 0 < stamp.counter - answer_counter & _UINT16_MASK <= _UINT16_MASK // 2
    if is_known_session:
        distance = highest_counter - stamp.counter
        if distance < 0:
            highest_counter = stamp.counter
            bitmap = bitmap << min(-distance, _WINDOW_BITS) & _UINT16_MASK | 1
        elif distance >= _WINDOW_BITS or bitmap >> distance & 1:
            # Later packets overtake a challenged one, but the answers to challenges keep their order.
            if not (has_fresh_nonce and follows_latest_answer):
                return Rejection.REPLAYED
        else:
            bitmap |= 1 << distance
    else:
        highest_counter, bitmap = stamp.counter, _UINT16_MASK
    clock_error_ticks = observed_offset_ticks - clock_offset_ticks + _CLOCK_TOLERANCE_TICKS & _UINT32_MASK
    if has_fresh_nonce:
        clock_offset_ticks = observed_offset_ticks
        # A lower `answer_counter` would admit replays of the later answers.
        if follows_latest_answer or stamp.counter == highest_counter:
            answer_counter = stamp.counter & _UINT16_MASK
    elif not is_known_session or (has_age_limit and clock_error_ticks > 2 * _CLOCK_TOLERANCE_TICKS):
        return Rejection.CHALLENGED
    return _WINDOW.pack(stamp.session_id, clock_offset_ticks, highest_counter, bitmap, answer_counter)
