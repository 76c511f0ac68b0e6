"""The link layer's timers at a node that can be in a cell."""

from ridgemesh.core.radio_packet import Packet
from ridgemesh.radio.access.cells.deadlines import compute_wait_max_s
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.wire.cell_headers import Pace

_PROOF_TIMEOUT_S = 22.0
_PROOF_TIMEOUT_PERIOD_COUNT = 0.5  # Plus one period per relay on the path.
_EMERGENCY_PROOF_TIMEOUT_SHARE = 0.6
_RETRY_TIMEOUT_S = 180.0
_ANSWER_WINDOW_SHARE = 0.3  # Cells carry more than three times the load of contention.


class CellCongestionControl(CongestionControl):
    """While `is_in_cell`, slots and polls schedule each packet, so the link layer adds no delay."""

    is_in_cell = False
    pace = Pace(15.0)  # The pace of a handheld's cell.

    @property
    def retry_timeout_s(self) -> float:
        return _RETRY_TIMEOUT_S if self.is_in_cell else super().retry_timeout_s

    @property
    def answer_window_share(self) -> float:
        return _ANSWER_WINDOW_SHARE if self.is_in_cell else 1.0

    def compute_wait_max_s(self) -> float:
        return compute_wait_max_s(self.pace, max(len(self._router.list_ancestors()) - 1, 0))

    def draw_first_delay_s(self, packet: Packet, now_s: float) -> float:
        return 0.0 if self.is_in_cell else super().draw_first_delay_s(packet, now_s)

    def draw_backoff_s(self, entry: QueueEntry, now_s: float) -> float:
        return 0.0 if self.is_in_cell else super().draw_backoff_s(entry, now_s)

    def draw_proof_timeout_s(self, is_emergency: bool, now_s: float) -> float:
        if not self.is_in_cell:
            return super().draw_proof_timeout_s(is_emergency, now_s)
        period_count = _PROOF_TIMEOUT_PERIOD_COUNT + len(self._router.list_ancestors())
        timeout_s = _PROOF_TIMEOUT_S + period_count * self.pace.period_s + self.pace.wait_s
        return timeout_s * (_EMERGENCY_PROOF_TIMEOUT_SHARE if is_emergency else 1)
