"""The sender's own items and the tag of outgoing frames, and the authentication of incoming ones."""

from collections.abc import Collection
from typing import Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.authentication import FrameAuthenticator, Freshness
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import (
    CONTROL_HEADER_BYTES,
    FRAME_OVERHEAD_BYTES,
    SEQUENCE_MODULUS,
    ControlType,
    Frame,
    encode_control,
    encode_header,
    get_frame_id,
    parse_frame,
)
from ridgemesh.radio.link.builder import FrameBuilder
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.access_items import TICKS_PER_S, Request, encode_request
from ridgemesh.radio.wire.routing_items import (
    NO_TIMESTAMP,
    Advertisement,
    encode_advertisement,
    encode_beacon,
    encode_solicitation,
    parse_solicitation,
)

BEACON_GRACE_S = 30.0

_TIMESTAMP_LEAD_MAX_S = 0.15  # A larger lead is the wrapped timestamp of a frame that was handled late.


class UpdateExchange(Protocol):
    """Sends and receives UPDATE frames, which reach nodes that lack the district key or the mesh time."""

    due_s: float

    def measure_frame_bytes(self, now_s: float) -> int:
        """Return a bound on the size of the frame from `take_frame`, or 0 if none is due."""

    def take_frame(self, now_s: float) -> bytes | None:
        """Return the whole frame, of at most 96 bytes, that was due at `due_s`."""

    def receive_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None: ...

    def handle_stale_neighbor(self, sender: int, now_s: float) -> None:
        """Handle unauthenticated evidence that `sender` lacks an update."""

    def handle_own_address_frame(self, now_s: float) -> None:
        """Handle a current frame that has this node's address but came from another radio."""


class Transceiver:
    def __init__(
        self,
        context: RadioContext,
        router: HandheldRouter | RelayRouter,
        link: LinkLayer,
        authenticator: FrameAuthenticator,
        updates: UpdateExchange | None,
        now_s: float,
    ) -> None:
        self._context = context
        self._router = router
        self._link = link
        self._authenticator = authenticator
        self._updates = updates
        self.sent_count = self.received_count = self.rejected_count = self.own_address_count = 0
        self._own_frames_known_s = (
            now_s + authenticator.lifetime_s
        )  # Those of the previous boot have expired.

    @property
    def standalone_due_s(self) -> float:
        """When a solicitation or a roster update is due. Neither shares its frame."""
        due_s = max(self._router.solicitor.due_s, self._router.budget.ready_s)
        return self._updates.due_s if self._updates and self._updates.due_s < due_s else due_s

    def measure_standalone_bytes(self, now_s: float) -> int:
        """Return a bound on the size of the frame from `take_standalone_frame`."""
        return self._updates.measure_frame_bytes(now_s) if self._updates else 0

    def take_standalone_frame(self, now_s: float) -> bytes | None:
        if self._updates and self._updates.due_s <= now_s and (frame := self._updates.take_frame(now_s)):
            return frame
        router = self._router
        if now_s < max(router.solicitor.due_s, router.budget.ready_s):
            return None
        item = encode_control(
            ControlType.SOLICITATION, encode_solicitation(router.solicitor.take_solicitation(now_s))
        )
        frame = self._authenticator.seal_untimed_frame(encode_header(self._context.own_address, 0) + item)
        router.budget.charge_item(len(frame), now_s)
        return frame

    def start_frame(self, limit_bytes: int, relays: Collection[int] | None, now_s: float) -> FrameBuilder:
        router = self._router
        if isinstance(router, HandheldRouter):
            next_hop, item = router.parent, self._encode_request(router, 1, False, now_s)
        else:
            next_hop, item = None, self._encode_advertisement(router, False, False, NO_TIMESTAMP, now_s)
        return FrameBuilder(self._link, limit_bytes - FRAME_OVERHEAD_BYTES - len(item), next_hop, relays)

    def measure_beacon_bytes(self, at_s: float) -> int:
        """Return the size of the beacon that a frame at `at_s` must carry, or 0."""
        router = self._router
        if isinstance(router, HandheldRouter) or at_s < router.beacon_due_s:
            return 0
        return CONTROL_HEADER_BYTES + len(encode_beacon(router.beacons.create_beacon(0, at_s)))

    def finish_handheld_frame(
        self,
        builder: FrameBuilder,
        backlog_bytes: int,
        is_inquiry: bool,
        now_s: float,
        is_anycast: bool = False,
    ) -> bytes:
        assert isinstance(self._router, HandheldRouter)
        builder.add_feedback()
        frame = self._seal_frame(
            self._encode_request(self._router, backlog_bytes, is_inquiry, now_s, is_anycast),
            builder,
            False,
            now_s,
        )
        if is_inquiry:
            self._link.inquiry.record_inquiry(get_frame_id(frame), now_s)
        return frame

    def finish_relay_frame(
        self, builder: FrameBuilder, is_scheduled: bool, start_s: float | None, now_s: float
    ) -> bytes:
        """`start_s` is the frame's start as receivers see it, or None if it waits for the channel."""
        router = self._router
        assert isinstance(router, RelayRouter)
        has_beacon = False
        if now_s >= min(max(router.beacons.early_s, router.budget.ready_s), router.beacon_due_s):
            beacon = router.beacons.create_beacon(router.path_version, start_s or now_s)
            item = encode_control(ControlType.BEACON, encode_beacon(beacon))
            if has_beacon := builder.add_item(
                item, builder.feedback_bytes * (now_s < router.beacon_due_s + BEACON_GRACE_S * is_scheduled)
            ):
                router.beacons.record_beacon(now_s)
                advertisement = self._encode_advertisement(router, False, False, NO_TIMESTAMP, now_s)
                router.budget.charge_item(FRAME_OVERHEAD_BYTES + len(advertisement + item), now_s)
        router.beacons.record_frame(now_s)
        timestamp = NO_TIMESTAMP
        if start_s is not None:
            timestamp = int(self._context.clock.get_mesh_time_s(start_s) * TICKS_PER_S) % NO_TIMESTAMP
        item = self._encode_advertisement(router, is_scheduled, builder.add_feedback(), timestamp, now_s)
        return self._seal_frame(item, builder, has_beacon, now_s)

    @staticmethod
    def _encode_request(
        router: HandheldRouter, backlog_bytes: int, is_inquiry: bool, now_s: float, is_anycast: bool = False
    ) -> bytes:
        request = Request(router.create_location(now_s), backlog_bytes, is_inquiry, is_anycast)
        return encode_control(ControlType.REQUEST, encode_request(request))

    @staticmethod
    def _encode_advertisement(
        router: RelayRouter, is_scheduled: bool, is_complete: bool, timestamp: int, now_s: float
    ) -> bytes:
        advertisement = Advertisement(router.create_route(now_s), is_scheduled, is_complete, timestamp)
        return encode_control(ControlType.ADVERTISEMENT, encode_advertisement(advertisement))

    def _seal_frame(self, sender_item: bytes, builder: FrameBuilder, has_beacon: bool, now_s: float) -> bytes:
        body = (
            encode_header(self._context.own_address, self.sent_count % SEQUENCE_MODULUS)
            + sender_item
            + builder.items
        )
        self.sent_count += 1
        authenticator = self._authenticator
        frame = (
            authenticator.seal_untimed_frame(body) if has_beacon else authenticator.seal_frame(body, now_s)
        )
        authenticator.record_own_frame(frame, now_s)
        self._link.record_transmission(builder.entries, get_frame_id(frame), now_s)
        return frame

    def receive_frame(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        """Return the frame if it is authentic and current."""
        try:
            frame = parse_frame(data)
            solicitation_body = frame.controls.get(ControlType.SOLICITATION)
            solicitation = None if solicitation_body is None else parse_solicitation(solicitation_body)
        except MalformedPacketError:
            self.rejected_count += 1
            return None
        if self._updates and ControlType.UPDATE in frame.controls:
            self._updates.receive_frame(frame, data, margin_db, now_s)
            return None
        context, beacon = self._context, frame.beacon
        role = context.roster.get_role(frame.sender)
        if role is None or (frame.advertisement if role is Role.HANDHELD else frame.request):
            freshness = Freshness.INVALID
        elif beacon or solicitation:
            freshness = self._authenticator.check_untimed_frame(data, beacon, now_s)
        else:
            freshness = self._authenticator.check_frame(data, now_s)
        if frame.sender == context.own_address:
            self.rejected_count += 1
            if freshness is Freshness.CURRENT and now_s >= self._own_frames_known_s and self._updates:
                self.own_address_count += 1
                self._updates.handle_own_address_frame(now_s)
            return None
        if freshness is Freshness.INVALID:
            self.rejected_count += 1
            if self._updates and (beacon or solicitation):
                self._updates.handle_stale_neighbor(frame.sender, now_s)
            return None
        self.received_count += 1
        if solicitation:
            self._router.receive_solicitation(solicitation, frame.sender, now_s)
        delay_min_s = context.parameters.get_airtime_s(len(data)) + context.parameters.latency_s
        if beacon:
            self._router.neighbors.record_beacon(frame.sender, beacon.density, now_s)
        if freshness is Freshness.UNKNOWN:
            if beacon is None or not self._router.evaluate_timebase(frame, beacon, now_s):
                return None
            context.clock.adopt_timebase(beacon.timebase_id, beacon.mesh_time_s + delay_min_s, now_s)
        elif beacon:
            context.clock.advance_to(beacon.mesh_time_s + delay_min_s, now_s)
        elif frame.advertisement and frame.advertisement.timestamp != NO_TIMESTAMP:
            mesh_time_s = context.clock.get_mesh_time_s(now_s)
            lead_s = frame.advertisement.timestamp / TICKS_PER_S + delay_min_s - mesh_time_s
            if (lead_s := lead_s % (NO_TIMESTAMP / TICKS_PER_S)) < _TIMESTAMP_LEAD_MAX_S:
                context.clock.advance_to(mesh_time_s + lead_s, now_s)
        return frame
