"""Contention at a handheld that cannot use cells. It is served only by a cell on frequency 0.

It answers a relay's announcement with a solicitation that names itself as the target. The planner then gives
that relay frequency 0.
"""

import math
from contextlib import suppress

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.access.contention import ContentionAccess
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.wire.cell_headers import CellAnnouncement, CellHeader
from ridgemesh.radio.wire.frame import Frame, is_scheduled_frame, parse_frame

_CELL_TIMEOUT_S = 60.0
_ANSWER_INTERVAL_S = 4.0  # It also answers unverified announcements, since it lacks the time after a boot.


def is_frequency_request(data: bytes) -> bool:
    """`data` must be an authentic frame."""
    frame = parse_frame(data)
    return frame.solicitation is not None and frame.solicitation.target == frame.sender


class FixedFrequencyAccess(ContentionAccess):
    def __init__(self, parts: RadioParts, congestion: CongestionControl, now_s: float) -> None:
        super().__init__(parts, congestion, now_s)
        self._cell_heard_s = self._answered_s = -math.inf

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        frame = super().receive_bytes(data, margin_db, now_s)
        if frame is None and data and is_scheduled_frame(data):
            with suppress(MalformedPacketError):
                self._observe_scheduled_frame(parse_frame(data), now_s)
        return frame

    def handle_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None:
        """Routing has seen `frame` by now, so it does not cancel the answer."""
        super().handle_frame(frame, data, margin_db, now_s)
        if frame.header:
            self._observe_scheduled_frame(frame, now_s)

    def _observe_scheduled_frame(self, frame: Frame, now_s: float) -> None:
        """While in a cell, answer only its relay, so that no other relay changes its frequency."""
        header, is_parent = frame.header, frame.sender == self._router.parent
        if isinstance(header, CellHeader) and is_parent:
            self._cell_heard_s = now_s
        elif (
            isinstance(header, CellAnnouncement)
            and not (header.delay_s or header.is_withdrawal)
            and (is_parent or now_s > self._cell_heard_s + _CELL_TIMEOUT_S)
            and now_s > self._answered_s + _ANSWER_INTERVAL_S
        ):
            self._answered_s = now_s
            self._router.solicitor.solicit_once(self._context.own_address, now_s)
