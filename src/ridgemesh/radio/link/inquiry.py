"""A handheld's detection of a lost proof.

An acknowledgement would cost half as much as the proof, so a proof's last hop gets none. The relay retains the
proof and names the handheld in its next frames, and a handheld that lacks its proof asks for it.
"""

import math

from ridgemesh.radio.frame import ControlType, Frame

RETENTION_S = 90.0
NOTICE_DURATION_S = 28.0

_INQUIRY_COUNT_MAX = 4


def create_notice(address: int) -> int:
    return address % 256


class ProofInquiry:
    def __init__(self, own_address: int, time_scale: float) -> None:
        self._notice = create_notice(own_address)
        self._time_scale = time_scale
        self._relay = self._expected_count = 0
        self.inquiry_count = 0
        self._is_missing = False
        self._frame_id = b""
        self._waiting_since_s = self._noticed_s = math.inf
        self._end_s = self._notices_ignored_until_s = -math.inf

    def expect_proof(self, relay: int, now_s: float) -> None:
        self._expected_count = self._expected_count + 1 if now_s < self._end_s else 1
        self._relay, self.inquiry_count = relay, 0
        self._waiting_since_s, self._end_s = now_s, now_s + 2 * RETENTION_S * self._time_scale

    def record_proof(self, share_count: int, now_s: float) -> None:
        self._expected_count -= share_count
        self._is_missing = False
        self._noticed_s, self.inquiry_count = math.inf, 0
        self._notices_ignored_until_s = now_s + NOTICE_DURATION_S * self._time_scale
        if self._expected_count <= 0:
            self._end_s = -math.inf

    def observe_frame(self, frame: Frame, now_s: float) -> None:
        if frame.sender != self._relay or not self._notices_ignored_until_s < now_s < self._end_s:
            return
        self._is_missing |= self._notice in frame.controls.get(ControlType.PROOF_NOTICES, b"")
        if self._frame_id in frame.acks:
            self._is_missing, self._noticed_s, self._waiting_since_s = False, math.inf, now_s
            self._notices_ignored_until_s = now_s + NOTICE_DURATION_S * self._time_scale
        elif self._is_missing:
            self._noticed_s = min(self._noticed_s, now_s)
        else:
            self._waiting_since_s = now_s  # The relay has sent no proof yet.

    def get_due_s(self, timeout_s: float) -> float:
        """Return when to ask, if the relay sends nothing for `timeout_s`."""
        due_s = min(self._noticed_s, self._waiting_since_s + timeout_s)
        return due_s if due_s < self._end_s else math.inf

    def record_inquiry(self, frame_id: bytes, now_s: float) -> None:
        self._frame_id = frame_id
        self.inquiry_count += 1
        self._waiting_since_s, self._noticed_s = now_s, math.inf
        if self.inquiry_count >= _INQUIRY_COUNT_MAX:
            self._end_s = -math.inf
