"""A handheld's detection of a lost proof.

An acknowledgement would cost half as much as the proof, so a proof's last hop gets none. The relay retains
the proof and names the handheld in its next frames. A handheld that has missed a frame then asks for it.
"""

import math

from ridgemesh.radio.frame import ControlType, Frame

RETENTION_S = 90.0
NOTICE_COUNT = 3

_INQUIRY_COUNT_MAX = 4
_UNNOTICED_GAP_COUNT = 4  # This many frames in a row can hold a proof and all its notices.


def create_notice(address: int) -> int:
    return address % 256


class ProofInquiry:
    def __init__(self, own_address: int, time_scale: float) -> None:
        self._notice = create_notice(own_address)
        self._time_scale = time_scale
        self._relay = self.expected_count = 0
        self.inquiry_count = 0
        self._frame_id = b""  # Of an inquiry that awaits its acknowledgement.
        self._waiting_since_s = self._noticed_s = math.inf
        self._end_s = -math.inf

    def expect_proof(self, relay: int, now_s: float) -> None:
        self.expected_count = self.expected_count + 1 if now_s < self._end_s else 1
        self._relay, self.inquiry_count = relay, 0
        self._waiting_since_s, self._end_s = now_s, now_s + 2 * RETENTION_S * self._time_scale

    def record_proof(self, share_count: int, now_s: float) -> None:
        self.expected_count -= share_count
        self._frame_id, self._noticed_s, self.inquiry_count = b"", math.inf, 0
        if self.expected_count <= 0:
            self._end_s = -math.inf

    def observe_frame(self, frame: Frame, gap_count: int, now_s: float) -> None:
        """Handle a relay's frame, before which this handheld has missed `gap_count` of that relay's."""
        if now_s >= self._end_s:
            return
        is_named = self._notice in frame.controls.get(ControlType.PROOF_NOTICES, b"")
        if gap_count and is_named:
            self._relay = frame.sender
        if frame.sender != self._relay:
            return
        self._waiting_since_s = now_s
        if self._frame_id in frame.acks:
            self._frame_id, self._noticed_s = b"", math.inf
        elif self._frame_id or gap_count >= (1 if is_named else _UNNOTICED_GAP_COUNT):
            self._noticed_s = min(self._noticed_s, now_s)

    def get_due_s(self, timeout_s: float) -> float:
        """Return when to ask, if the relay sends nothing for `timeout_s`."""
        due_s = min(self._noticed_s, self._waiting_since_s + timeout_s)
        return due_s if due_s < self._end_s else math.inf

    def record_inquiry(self, frame_id: bytes, now_s: float) -> None:
        self.inquiry_count += 1
        self._frame_id, self._waiting_since_s, self._noticed_s = frame_id, now_s, math.inf
        if self.inquiry_count >= _INQUIRY_COUNT_MAX:
            self._end_s = -math.inf
