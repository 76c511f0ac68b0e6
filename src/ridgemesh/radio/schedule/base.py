"""What every role's scheduler shares: sending in slots, clock refinement, and contention as the fallback."""

import math
from abc import ABC, abstractmethod
from collections.abc import Collection
from dataclasses import dataclass
from random import Random

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.csma import CsmaAccess
from ridgemesh.radio.frame import ControlType, Frame, encode_control
from ridgemesh.radio.link import LINK_STATE_KINDS, get_priority
from ridgemesh.radio.packet import Packet
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.router import Router
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.items import TREE_ID_MODULUS, Request, compute_clock_lead_s, encode_request
from ridgemesh.radio.schedule.survey import create_survey_packet
from ridgemesh.radio.transceiver import SlotContent, Transceiver

# A lost frame shows in the neighbor's next frame, so these timeouts matter only if several are lost.
_DOWNWARD_TIMEOUT_CYCLES = 3.2
_UPWARD_TIMEOUT_CYCLES = 6  # A busy parent may not address a child for several cycles.
_ACK_DELAY_CYCLES = 2.2
_REPAIR_CYCLES = 6
_SILENT_CYCLE_COUNT = 1
_FAILURES_PER_SILENT_CYCLE = 3
_UNCONFIRMED_LEAD_MAX_S = 0.03
_PREEMPTION_COUNT = 3
_EMERGENCY_WAIT_CYCLES = 0.8
LATENESS_MAX_S = 0.12  # A frame that would start later than this breaks the next slot, and is not sent.


def measure_item_bytes(entry: QueueEntry) -> int:
    """Return the most that `entry` takes in a frame between two relays, without the next hop."""
    return entry.payload_bytes + (6 if entry.source else 4)


def split_entries(entries: list[QueueEntry], room_bytes: int) -> tuple[list[QueueEntry], list[QueueEntry]]:
    """Return the entries that fit `room_bytes`, in order of priority, and the others."""
    fitting: list[QueueEntry] = []
    for entry in sorted(entries, key=get_priority):
        if measure_item_bytes(entry) <= room_bytes:
            room_bytes -= measure_item_bytes(entry)
            fitting.append(entry)
    return fitting, [entry for entry in entries if entry not in fitting]


@dataclass(frozen=True, slots=True)
class AccessContext:
    own_address: int
    roster: Roster
    clock: MeshClock
    random: Random
    cycle: Cycle
    transceiver: Transceiver
    contention: CsmaAccess


class Scheduler(ABC):
    """Channel access of one node: slots while its tree is scheduled, and contention otherwise."""

    def __init__(self, context: AccessContext, router: Router) -> None:
        self._context = context
        self._cycle = context.cycle
        self._clock = context.clock
        self._contention = context.contention
        self._advertiser = router
        self._neighbors = router.neighbors
        self._link = router.link
        self._link.get_contention_delay_s = self._get_contention_delay_s
        self._link.handle_new_packets = self._request_run
        self._contention.slot_wait_s = 0.7 * self._cycle.period_s
        self._link.slot_ack_delay_s = _ACK_DELAY_CYCLES * self._cycle.period_s
        self._unanswered_count = 0
        self._received_s = -math.inf
        self._previous_lead_s = 0.0
        self._root = self._root_index = 0
        self._timer_s = -math.inf
        self.is_scheduled = False

    @property
    def repair_time_s(self) -> float:
        return _REPAIR_CYCLES * self._cycle.period_s * (self.is_scheduled or self._neighbors.uses_turns)

    @abstractmethod
    def _get_slot_wait_s(self, entry: QueueEntry) -> float:
        """Return how long `entry` waits for a slot, while the node is scheduled, before it contends."""

    @abstractmethod
    def _run_schedule(self, now_s: float) -> None:
        """Do the work that is due, and set `_timer_s`."""

    @abstractmethod
    def _read_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None: ...

    def get_timer(self) -> float:
        timer_s = self._contention.get_timer()
        return timer_s if timer_s < self._timer_s else self._timer_s

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.get_timer():
            self._run_schedule(now_s)
            self._contention.handle_timer(now_s)

    def _request_run(self, now_s: float) -> None:
        self._timer_s = now_s

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        """Learn from an authentic, current frame, whichever node it was meant for."""
        controls = frame.controls
        body = controls.get(ControlType.DOWN_SLOT) or controls.get(ControlType.UP_SLOT)
        if body:
            self._refine_clock(body[0], size_bytes, now_s)
        elif body is None and frame.hops:
            self._contention.defer_to_response(size_bytes, now_s)
        self._received_s = now_s
        self._read_frame(frame, size_bytes, now_s)

    def _refine_clock(self, timestamp: int, size_bytes: int, now_s: float) -> None:
        """A frame that waited for a stalled process has an ambiguous timestamp."""
        parameters = self._cycle.parameters
        airtime_s, mesh_time_s = parameters.get_airtime_s(size_bytes), self._clock.get_mesh_time_s(now_s)
        if now_s - self._received_s < (airtime_s - parameters.jitter_s) / 2:
            return
        lead_s = compute_clock_lead_s(timestamp, mesh_time_s - airtime_s - parameters.latency_s)
        confirmed_lead_s = lead_s if lead_s <= _UNCONFIRMED_LEAD_MAX_S else min(lead_s, self._previous_lead_s)
        self._previous_lead_s = lead_s - confirmed_lead_s
        if confirmed_lead_s:
            self._clock.advance_to(mesh_time_s + confirmed_lead_s, now_s)
            self._timer_s -= confirmed_lead_s

    def _get_contention_delay_s(self, entry: QueueEntry) -> float:
        if not self.is_scheduled:
            return 0.0
        if not entry.is_emergency:
            return self._get_slot_wait_s(entry)
        # Contention may break a booked frame, but does not depend on request slots, which overload jams.
        if entry.is_upward and entry.attempt_count < _PREEMPTION_COUNT:
            return 0.0
        return min(self._get_slot_wait_s(entry), _EMERGENCY_WAIT_CYCLES * self._cycle.period_s)

    def _set_scheduled(self, is_scheduled: bool, now_s: float) -> None:
        # Without READY, nothing shows that the modem sends a frame at once when told to.
        is_scheduled = (
            is_scheduled and self._contention.modem_reports_ready and not self._neighbors.uses_turns
        )
        if is_scheduled != self.is_scheduled:
            self.is_scheduled = self._advertiser.is_scheduled = is_scheduled
            self._link.has_slots_for_acks = is_scheduled and not self._is_handheld(self._context.own_address)
            self._link.reset_entries(self._link.list_entries(EntryState.SENT_IN_SLOT), now_s)
            self._link.update_due_time()
        self._contention.scheduled_parent = self._neighbors.parent * is_scheduled

    def _observe_parent(self, frame: Frame) -> None:
        if self._unanswered_count > _SILENT_CYCLE_COUNT:
            self._neighbors.record_success(frame.sender)
        self._unanswered_count = 0
        if frame.is_in_slot and not self.is_scheduled:
            self._neighbors.mark_scheduled(frame.sender)

    def _is_parent_scheduled(self) -> bool:
        parent = self._neighbors.get_parent()
        return parent is not None and parent.is_scheduled and parent.has_signal_reports

    def _count_unanswered_cycle(self, now_s: float) -> None:
        """Tell routing of a parent that stays silent. Its short solicitations are the only test, as data
        sent by contention would break the slots of a parent that is merely busy."""
        self._unanswered_count += 1
        if self._unanswered_count > _SILENT_CYCLE_COUNT:
            parent = self._neighbors.parent
            for _ in range(_FAILURES_PER_SILENT_CYCLE):
                self._advertiser.handle_ack_timeout(parent, 0, now_s)

    def _is_handheld(self, address: int) -> bool:
        return self._context.roster.get_role(address) is Role.HANDHELD

    def _get_local_time_s(self, mesh_time_s: float, now_s: float) -> float:
        # The extra millisecond outweighs a follower's slow rate, so that the time has come at the timer.
        return now_s + mesh_time_s - self._clock.get_mesh_time_s(now_s) + 0.001

    def _get_tree_id(self) -> int:
        parent = self._neighbors.get_parent()
        root = parent.path[-1] if parent else self._context.own_address
        if root != self._root:
            self._root, self._root_index = root, self._context.roster.get_gateway_index(root)
        return self._root_index % TREE_ID_MODULUS

    def _get_attachment(self) -> tuple[int, int]:
        """Return a value that changes when the parent may lack this node's surveys."""
        parent = self._neighbors.get_parent()
        return (parent.address, parent.boot_id) if parent else (0, 0)

    def _create_survey_packet(self, payload: bytes) -> Packet:
        return create_survey_packet(self._context.own_address, self._neighbors.parent, payload)

    def _draw_request_offset_s(self) -> float:
        return self._context.random.randrange(self._cycle.request_slot_count) * self._cycle.request_slot_s

    def _encode_request(
        self, size_bytes: int, missed_frame_mask: int = 0, direct_bytes: int = 0, is_in_slot: bool = False
    ) -> bytes:
        new_parent = self._neighbors.parent * (not is_in_slot and self._is_joining())
        return encode_request(
            Request(size_bytes, self._get_tree_id(), missed_frame_mask, new_parent, direct_bytes)
        )

    def _is_joining(self) -> bool:
        """Return whether the parent may not know this node."""
        return any(
            entry.kind in LINK_STATE_KINDS and entry.is_upward for entry in self._link.queue.list_entries()
        )

    def _transmit_request(self, body: bytes, now_s: float) -> None:
        self._transmit_in_slot(ControlType.REQUEST, body, (), (), 0, now_s)

    def _transmit_in_slot(
        self,
        control_type: ControlType,
        body: bytes,
        receivers: Collection[int],
        entries: Collection[QueueEntry],
        size_bytes: int,
        now_s: float,
        has_beacon: bool = False,
        timeout_s: float | None = None,
        extra_item: bytes = b"",
    ) -> bool:
        if self._contention.is_modem_occupied:
            return False
        if timeout_s is None:
            end_s = now_s + self._cycle.parameters.get_airtime_s(size_bytes)
            timeout_s = end_s + self._get_ack_timeout_s(control_type == ControlType.UP_SLOT)
        content = SlotContent(
            encode_control(control_type, body) + extra_item, receivers, entries, has_beacon, timeout_s
        )
        limit_bytes = min(size_bytes + len(extra_item), self._cycle.parameters.mtu_bytes)
        frame = self._context.transceiver.build_slot_frame(content, limit_bytes, now_s)
        if frame is not None:
            self._contention.transmit_at_once(frame)
        return frame is not None

    def _reset_unacknowledged(self, neighbor: int, frame_bytes: int, now_s: float) -> None:
        """Treat as lost what was sent to `neighbor` in time for the frame that it has just addressed here."""
        parameters = self._cycle.parameters
        frame_start_s = now_s - parameters.latency_s - parameters.get_airtime_s(frame_bytes)
        lost = [
            entry
            for entry in self._link.list_entries(EntryState.SENT_IN_SLOT)
            if entry.next_hop == neighbor
            and self._get_sent_s(entry) + self._cycle.turnaround_s < frame_start_s
        ]
        self._link.reset_entries(lost, now_s)

    def _get_ack_timeout_s(self, is_upward: bool) -> float:
        return (_UPWARD_TIMEOUT_CYCLES if is_upward else _DOWNWARD_TIMEOUT_CYCLES) * self._cycle.period_s

    def _get_sent_s(self, entry: QueueEntry) -> float:
        """Return the end of the slot in which `entry` was sent."""
        return entry.due_s - self._get_ack_timeout_s(entry.is_upward)
