"""Replay windows for tagged packets, one for each origin (a gateway or a coordinator)."""

import struct
from collections.abc import Callable

from ridgemesh.backbone.member_packet import CLOCK_TICKS_PER_S, Stamp, convert_to_ticks
from ridgemesh.core.arena import Arena
from ridgemesh.gateway.filter import Verdict

ORIGIN_COUNT_MAX = 33
# A packet that seems older or newer than this is challenged, which also corrects clock drift.
_CLOCK_TOLERANCE_TICKS = 30 * CLOCK_TICKS_PER_S
_WINDOW_BITS = 16
_UINT16_MASK = 0xFFFF
_UINT32_MASK = 0xFFFF_FFFF
# origin, session id, clock offset, highest counter, bitmap of seen counters, counter of the latest answer
_WINDOW = struct.Struct(">HIIIHH")


class ReplayWindows:
    """A cache in order of last use. Losing a window costs its origin one challenge."""

    def __init__(self, arena: Arena) -> None:
        self._windows = arena.allocate_buffer("replay_windows", ORIGIN_COUNT_MAX * _WINDOW.size)

    def check_stamp(
        self, stamp: Stamp, has_fresh_nonce: bool, verify_origin: Callable[[], bool], now_s: float
    ) -> Verdict:
        """Return ADMITTED once for each stamp, else REPLAYED, or CHALLENGED if its session is unknown.

        `verify_origin` is called last, so that a replay costs no public-key operation.
        """
        for index, window in enumerate(_WINDOW.iter_unpack(self._windows)):  # noqa: B007
            if window[0] == stamp.origin:
                break
        origin, session_id, clock_offset_ticks, highest_counter, bitmap, answer_counter = window
        observed_offset_ticks = convert_to_ticks(now_s) - stamp.clock_ticks & _UINT32_MASK
        is_known_session = (origin, session_id) == (stamp.origin, stamp.session_id)
        follows_latest_answer = 0 < stamp.counter - answer_counter & _UINT16_MASK <= _UINT16_MASK // 2
        if is_known_session:
            distance = highest_counter - stamp.counter
            if distance < 0:
                highest_counter = stamp.counter
                bitmap = bitmap << min(-distance, _WINDOW_BITS) & _UINT16_MASK | 1
            elif distance >= _WINDOW_BITS or bitmap >> distance & 1:
                # Later packets overtake a challenged one, but the answers to challenges keep their order.
                if not (has_fresh_nonce and follows_latest_answer):
                    return Verdict.REPLAYED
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
        elif not is_known_session or clock_error_ticks > 2 * _CLOCK_TOLERANCE_TICKS:
            return Verdict.CHALLENGED
        if not verify_origin():
            return Verdict.UNAUTHENTICATED
        offset = index * _WINDOW.size
        updated = _WINDOW.pack(
            stamp.origin, stamp.session_id, clock_offset_ticks, highest_counter, bitmap, answer_counter
        )
        self._windows[: offset + _WINDOW.size] = updated + self._windows[:offset]
        return Verdict.ADMITTED
