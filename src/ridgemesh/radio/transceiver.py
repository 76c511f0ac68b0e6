"""Assembly of outgoing frames, and authentication and dispatch of incoming ones."""

import math
from collections.abc import Callable, Collection
from functools import partial
from typing import NamedTuple, Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.authentication import FrameAuthenticator, Freshness
from ridgemesh.radio.beacon import (
    encode_beacon,
    encode_solicitation,
    parse_beacon,
    parse_solicitation,
)
from ridgemesh.radio.congestion import CongestionMonitor
from ridgemesh.radio.duty_cycle import DutyCycleLimiter
from ridgemesh.radio.frame import (
    ACK_ITEM_BYTES,
    FRAME_OVERHEAD_BYTES,
    SEQUENCE_MODULUS,
    ControlType,
    Frame,
    encode_control,
    encode_header,
    parse_frame,
)
from ridgemesh.radio.lost_notices import parse_detached_handhelds
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.router import Router
from ridgemesh.radio.schedule.survey import SignalLog

_BEACON_SLOT_WAIT_S = 200.0


class SlotContent(NamedTuple):
    control_item: bytes
    receivers: Collection[int]
    entries: Collection[QueueEntry]
    has_beacon: bool
    ack_timeout_s: float


class UpdateExchange(Protocol):
    """Sends and receives UPDATE frames, which reach nodes that lack the district key or the mesh time."""

    due_s: float

    def take_frame(self, now_s: float) -> bytes | None:
        """Return the whole frame, of at most 96 bytes, that was due at `due_s`."""

    def receive_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None: ...

    def handle_stale_neighbor(self, sender: int, now_s: float) -> None:
        """Handle unauthenticated evidence that `sender` lacks an update."""


class Transceiver:
    """Decides what a frame contains. Channel access decides when it is sent and how long it may be."""

    def __init__(
        self,
        own_address: int,
        roster: Roster,
        router: Router,
        signals: SignalLog,
        authenticator: FrameAuthenticator,
        parameters: RadioParameters,
        now_s: float,
    ) -> None:
        self.own_address = own_address
        self.link = router.link
        self._roster = roster
        self._router = router
        self._signals = signals
        self._authenticator = authenticator
        self._parameters = parameters
        is_limited = parameters.duty_cycle_percent < 100
        self.limiter = DutyCycleLimiter(parameters, self._get_emergency_due_s, now_s) if is_limited else None
        self.updates: UpdateExchange | None = None
        self.observe_sent_frame: Callable[[bytes, float], None] | None = None
        self.congestion = CongestionMonitor(self.link.queue, isinstance(router, RelayRouter))
        self.sent_count = 0
        self.received_count = 0
        self.rejected_count = 0

    @property
    def control_due_s(self) -> float:
        router = self._router
        due_s = router.beacon_due_s
        if (
            router.is_scheduled
            and isinstance(router, RelayRouter)
            and (router.has_own_uplink or not router.is_solicited)
        ):
            due_s += _BEACON_SLOT_WAIT_S
        if self.updates and self.updates.due_s < due_s:
            due_s = self.updates.due_s
        return due_s if due_s < router.solicitation_due_s else router.solicitation_due_s

    def is_scheduled_beacon_due(self, now_s: float) -> bool:
        return self._router.is_scheduled and self._router.beacon_due_s <= now_s

    def build_frame(self, limit_bytes: int, now_s: float) -> bytes | None:
        """Return a frame of the items that are due, within `limit_bytes`, or None if none can be sent."""
        return self._build_within_duty_cycle(self._assemble_frame, limit_bytes, now_s)

    def build_slot_frame(self, content: SlotContent, limit_bytes: int, now_s: float) -> bytes | None:
        required_bytes = FRAME_OVERHEAD_BYTES + len(content.control_item)
        if content.has_beacon and isinstance(self._router, RelayRouter):
            required_bytes += self._router.measure_beacon_bytes(now_s)
        return self._build_within_duty_cycle(
            partial(self._assemble_slot_frame, content), limit_bytes, now_s, required_bytes
        )

    def _build_within_duty_cycle(
        self,
        assemble_frame: Callable[[int, float], bytes | None],
        limit_bytes: int,
        now_s: float,
        required_bytes: int = 0,
    ) -> bytes | None:
        if self.limiter:
            frame = self.limiter.build_frame(assemble_frame, limit_bytes, now_s, required_bytes)
        else:
            frame = assemble_frame(limit_bytes, now_s)
        if frame and self.observe_sent_frame:
            self.observe_sent_frame(frame, now_s)
        return frame

    def _get_emergency_due_s(self) -> float:
        entries = self.link.queue.list_entries()
        return min((entry.due_s for entry in entries if entry.is_emergency), default=math.inf)

    def _assemble_frame(self, limit_bytes: int, now_s: float) -> bytes | None:
        if self.updates and self.updates.due_s <= now_s and (frame := self.updates.take_frame(now_s)):
            return frame
        router = self._router
        if router.solicitation_due_s <= now_s:
            solicitation = encode_solicitation(router.take_solicitation(now_s))
            body = self._encode_header() + encode_control(ControlType.SOLICITATION, solicitation)
            return self._authenticator.seal_untimed_frame(body)
        has_beacon = router.beacon_due_s <= now_s
        take_packets = partial(
            self.link.take_contention_items, now_s=now_s, uses_turns=router.neighbors.uses_turns
        )
        items = self._take_items(has_beacon, (), take_packets, limit_bytes, now_s)
        if not items:
            return None
        congestion_item = self.congestion.create_item(now_s)
        if FRAME_OVERHEAD_BYTES + len(items + congestion_item) <= limit_bytes:
            items += congestion_item
        return self._seal_frame(items, has_beacon, now_s)

    def _assemble_slot_frame(self, content: SlotContent, limit_bytes: int, now_s: float) -> bytes:
        take_packets = partial(self.link.take_items, content.entries, timeout_s=content.ack_timeout_s)
        limit_bytes -= len(content.control_item)
        items = self._take_items(content.has_beacon, content.receivers, take_packets, limit_bytes, now_s)
        return self._seal_frame(content.control_item + items, content.has_beacon, now_s)

    def _take_items(
        self,
        has_beacon: bool,
        receivers: Collection[int],
        take_packets: Callable[[int], bytes],
        limit_bytes: int,
        now_s: float,
    ) -> bytes:
        items = b""
        if has_beacon:
            assert isinstance(self._router, RelayRouter)
            notices = b"" if self._router.is_solicited else self._router.lost_notices.take_item()
            items = (
                encode_control(ControlType.BEACON, encode_beacon(self._router.take_beacon(now_s))) + notices
            )
        room_bytes = limit_bytes - FRAME_OVERHEAD_BYTES
        # A slot is sized for its packets and one acknowledgement, so further ones must not displace them.
        ack_bytes = self.link.acks.measure_item_bytes(receivers)
        ack_bytes = min(ack_bytes, ACK_ITEM_BYTES) if receivers else ack_bytes
        items += take_packets(room_bytes - len(items) - ack_bytes)
        if not (items or receivers or ack_bytes):
            return b""  # Spare copies of acknowledgements never cause a frame.
        return items + self.link.acks.take_item(receivers, room_bytes - len(items), now_s)

    def _encode_header(self) -> bytes:
        return encode_header(self.own_address, self.sent_count % SEQUENCE_MODULUS)

    def _seal_frame(self, items: bytes, has_beacon: bool, now_s: float) -> bytes:
        body = self._encode_header() + items
        self.sent_count += 1
        if has_beacon:
            return self._authenticator.seal_untimed_frame(body)
        return self._authenticator.seal_frame(body, now_s)

    def receive_frame(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        """Process a frame, and return it if it is authentic and current."""
        try:
            frame = parse_frame(data)
            beacon_body = frame.controls.get(ControlType.BEACON)
            beacon = None if beacon_body is None else parse_beacon(beacon_body)
            solicitation_body = frame.controls.get(ControlType.SOLICITATION)
            solicitation = None if solicitation_body is None else parse_solicitation(solicitation_body)
        except MalformedPacketError:
            self.rejected_count += 1
            return None
        if self.updates and ControlType.UPDATE in frame.controls:
            self.updates.receive_frame(frame, data, margin_db, now_s)
            return None
        sender_role = self._roster.get_role(frame.sender)
        if frame.sender == self.own_address or sender_role is None:
            freshness = Freshness.INVALID
        elif beacon or solicitation:
            freshness = self._authenticator.check_untimed_frame(data, beacon, now_s)
        else:
            freshness = self._authenticator.check_frame(data, now_s)
        if freshness is not Freshness.CURRENT:
            self._router.observe_unverified_frame(frame, now_s)
        if freshness is Freshness.INVALID:
            self.rejected_count += 1
            if self.updates and (beacon or solicitation):
                self.updates.handle_stale_neighbor(frame.sender, now_s)
            return None

        self.received_count += 1
        router = self._router
        is_current = freshness is Freshness.CURRENT
        # A handheld surveys before it joins, when it cannot tell a recording from a current beacon. A relay
        # that is not there only makes the schedule more cautious.
        is_joining = not router.neighbors.parent and not isinstance(router, RelayRouter)
        if margin_db is not None and sender_role is not Role.HANDHELD and (is_current or is_joining):
            self._signals.record_signal(frame.sender, margin_db, now_s)
        if is_current:
            router.observe_frame(frame, margin_db, now_s)
        if beacon:
            delay_min_s = self._parameters.get_airtime_s(len(data)) + self._parameters.latency_s
            beacon = beacon._replace(mesh_time_s=beacon.mesh_time_s + delay_min_s)
            sender = router.neighbors.create_neighbor(frame, beacon, margin_db, now_s)
            (router.receive_beacon if is_current else router.receive_foreign_beacon)(beacon, sender, now_s)
        if solicitation and isinstance(router, RelayRouter):
            router.receive_solicitation(solicitation, frame.sender, now_s)
        if not is_current:
            return None
        if beacon and frame.sender == router.neighbors.parent and ControlType.DETACHED in frame.controls:
            body = frame.controls[ControlType.DETACHED]
            handhelds = parse_detached_handhelds(body, self.own_address, self._list_reported_handhelds())
            router.detach_handhelds(handhelds, now_s)
        self.congestion.observe_frame(frame, now_s)
        self.link.receive_frame(frame, now_s)
        return frame

    def _list_reported_handhelds(self) -> list[int]:
        """Return the handhelds whose routes the parent must have by now."""
        if any(
            entry.kind == PacketKind.ATTACH and entry.is_upward for entry in self.link.queue.list_entries()
        ):
            return []
        if not isinstance(self._router, RelayRouter):
            return [self.own_address]
        routes = self._router.routes
        return sorted(dict(routes.list_attached()).keys() - routes.list_unreported())
