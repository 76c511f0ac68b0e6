"""Assembly of outgoing frames, and authentication and dispatch of incoming ones."""

import math
from collections.abc import Callable
from typing import Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Roster
from ridgemesh.radio.authentication import FrameAuthenticator, Freshness
from ridgemesh.radio.beacon import encode_beacon, encode_solicitation, parse_beacon, parse_solicitation
from ridgemesh.radio.congestion import CongestionMonitor
from ridgemesh.radio.duty_cycle import DutyCycleLimiter
from ridgemesh.radio.frame import (
    SEQUENCE_MODULUS,
    TAG_BYTES,
    ControlType,
    Frame,
    encode_control,
    encode_header,
    parse_frame,
)
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.router import Router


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
        authenticator: FrameAuthenticator,
        parameters: RadioParameters,
        now_s: float,
    ) -> None:
        self.own_address = own_address
        self.link = router.link
        self._roster = roster
        self._router = router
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
        update_due_s = self.updates.due_s if self.updates else math.inf
        return min(self._router.beacon_due_s, self._router.solicitation_due_s, update_due_s)

    def build_frame(self, limit_bytes: int, now_s: float) -> bytes | None:
        """Return a frame of the items that are due, within `limit_bytes`, or None if none can be sent."""
        if self.limiter:
            frame = self.limiter.build_frame(self._assemble_frame, limit_bytes, now_s)
        else:
            frame = self._assemble_frame(limit_bytes, now_s)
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
        header = body = encode_header(self.own_address, self.sent_count % SEQUENCE_MODULUS)
        if router.solicitation_due_s <= now_s:
            solicitation = encode_solicitation(router.take_solicitation(now_s))
            body += encode_control(ControlType.SOLICITATION, solicitation)
            return self._authenticator.seal_untimed_frame(body)
        has_beacon = router.beacon_due_s <= now_s
        if has_beacon:
            assert isinstance(router, RelayRouter)
            body += encode_control(ControlType.BEACON, encode_beacon(router.take_beacon(now_s)))
        body += self.link.take_ack_item(limit_bytes - TAG_BYTES - len(body))
        body += self.link.take_packet_items(limit_bytes - TAG_BYTES - len(body), now_s)
        if body == header:
            return None
        congestion_item = self.congestion.create_item(now_s)
        if len(body + congestion_item) + TAG_BYTES <= limit_bytes:
            body += congestion_item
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
        if frame.sender == self.own_address or self._roster.get_role(frame.sender) is None:
            freshness = Freshness.INVALID
        elif beacon or solicitation:
            freshness = self._authenticator.check_untimed_frame(data, beacon, now_s)
        else:
            freshness = self._authenticator.check_frame(data, now_s)
        if freshness is Freshness.INVALID:
            self.rejected_count += 1
            if self.updates and (beacon or solicitation):
                self.updates.handle_stale_neighbor(frame.sender, now_s)
            return None

        self.received_count += 1
        router = self._router
        is_current = freshness is Freshness.CURRENT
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
        self.congestion.observe_frame(frame, now_s)
        self.link.receive_frame(frame, now_s)
        return frame
