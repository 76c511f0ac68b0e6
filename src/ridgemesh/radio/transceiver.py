"""Builds and seals outgoing frames, and authenticates incoming ones."""

import math
from typing import Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import CUSTODY_KINDS, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.link.builder import measure_starved_bytes, select_entries
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.authentication import FrameAuthenticator, Freshness
from ridgemesh.radio.wire.frame import (
    CONFIRMATION_REQUEST,
    FRAME_OVERHEAD_BYTES,
    SEQUENCE_MODULUS,
    TAG_BYTES,
    Frame,
    StandaloneType,
    encode_frame,
    encode_standalone_frame,
    get_frame_id,
    parse_frame,
)
from ridgemesh.radio.wire.routing_items import Beacon, encode_beacon, encode_solicitation

_RESERVED_BYTES = 4  # A next hop, and padding.
_STARVED_ACK_COUNT = 4  # Only the newest. After minutes, the senders of older frames have retried.
_CONFIRMATION_LIFETIME_S = 20.0  # By then another handheld has usually confirmed a later frame.
_USABLE_MARGIN_DB = 3.0
_UPDATE_INTERVAL_MAX_S = 600.0  # Starved packets cannot delay a revocation for ever.


def _is_for_peers(frame: Frame) -> bool:
    """Return whether `frame` has only custody's packets between handhelds, which need no mesh time."""
    return frame.is_for_nearby and all(get_whole_kind(hop.packet) in CUSTODY_KINDS for hop in frame.hops)


class UpdateDistributor(Protocol):
    """Sends and receives UPDATE frames, which reach nodes that lack the district key or the mesh time."""

    due_s: float

    def take_frame(self, now_s: float) -> bytes | None:
        """Return the whole frame, of at most 96 bytes, that was due at `due_s`."""

    def receive_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> bool:
        """Return whether `frame` is authentic and addressed to this node."""

    def handle_stale_neighbor(self, sender: int, now_s: float) -> None:
        """Handle unauthenticated evidence that `sender` lacks an update."""

    def schedule_advertisement(self, now_s: float) -> None:
        """Soon tell the neighbors which roster and keys they need to read this node's frames."""

    def handle_own_address_frame(self, now_s: float) -> None:
        """Handle a current frame that has this node's address but came from another radio."""


class Transceiver:
    def __init__(
        self,
        context: RadioContext,
        router: HandheldRouter | RelayRouter,
        link: LinkLayer,
        authenticator: FrameAuthenticator,
        updates: UpdateDistributor | None,
        now_s: float,
    ) -> None:
        self._context = context
        self._router = router
        self._beacons = router.beacons if isinstance(router, RelayRouter) else router.peer_time
        self._link = link
        self._authenticator = authenticator
        self._updates = updates
        self.sent_count = self.received_count = self.rejected_count = self.own_address_count = 0
        self.other_version_count = 0
        self.relay_frame_s = -math.inf  # The last usable frame from a relay, even if it is unverified.
        self._confirmation_id, self._confirmation_expiry_s = b"", -math.inf
        self._update_sent_s = -math.inf
        self._has_sent_beacon = False  # In the last frame.
        # The frames of the previous boot have expired by then.
        self._own_frames_known_s = now_s + authenticator.lifetime_s

    @property
    def due_s(self) -> float:
        """When a beacon, a solicitation or a roster update needs a frame."""
        router = self._router
        due_s = router.solicitor.due_s
        if self._beacons.due_s < due_s:
            due_s = self._beacons.due_s
        due_s = max(due_s, router.budget.ready_s)
        return self._updates.due_s if self._updates and self._updates.due_s < due_s else due_s

    @property
    def update_due_s(self) -> float:
        return self._updates.due_s if self._updates else math.inf

    def take_standalone_frame(self, now_s: float) -> bytes | None:
        if self._updates and self._updates.due_s <= now_s:
            is_recent = now_s < self._update_sent_s + _UPDATE_INTERVAL_MAX_S * self._context.time_scale
            is_deferred = is_recent and measure_starved_bytes(self._context, self._link, now_s) > 0
            if not is_deferred and (frame := self._updates.take_frame(now_s)):
                self._update_sent_s = now_s
                return frame
        router = self._router
        if now_s < max(router.solicitor.due_s, router.budget.ready_s):
            return None
        body = encode_solicitation(router.solicitor.take_solicitation(now_s))
        frame = self._authenticator.seal_untimed_frame(
            encode_standalone_frame(StandaloneType.SOLICITATION, self._context.own_address, body)
        )
        router.budget.charge_item(len(frame), now_s)
        return frame

    def build_frame(
        self,
        limit_bytes: int,
        congestion_level: float,
        needs_confirmation: bool,
        now_s: float,
        *,
        admission_level: float = 0.0,
        takes_packets: bool = True,
    ) -> tuple[bytes, Frame]:
        """Return the next frame and its fields. Its packets are then in the modem."""
        router, link = self._router, self._link
        acks = self._list_acks(needs_confirmation, now_s)
        frame = Frame(self._context.own_address, (), acks, link.feedback.list_indications())
        if isinstance(router, HandheldRouter):
            kinds = {entry.kind for entry in link.queue.list_entries()}
            router.select_relay(now_s, PacketKind.FRAGMENT in kinds)
            if now_s >= max(router.peer_time.due_s, router.budget.ready_s):
                frame = frame._replace(beacon=router.peer_time.take_beacon(router.parent, now_s))
        else:
            frame = frame._replace(
                advertisement=router.create_advertisement(congestion_level, now_s),
                admission_level=admission_level,
                sequence=self.sent_count % SEQUENCE_MODULUS,
                beacon=self.create_due_beacon(now_s),
            )
        frame = self._trim_frame(frame, limit_bytes, now_s)
        free_bytes = limit_bytes - len(encode_frame(frame)) - _RESERVED_BYTES - TAG_BYTES
        entries = select_entries(self._context, link, free_bytes, now_s) if takes_packets else []
        frame = frame._replace(
            hops=list(map(link.queue.read_hop, entries)),
            is_retry=any(entry.attempt_count for entry in entries),
        )
        if _is_for_peers(frame) and link.feedback.due_s < math.inf:  # A relay reads nothing of such a frame.
            frame, entries = frame._replace(hops=(), is_retry=False), []
        data = self.seal_frame(frame, now_s)
        link.record_transmission(entries, get_frame_id(data), now_s)
        self.record_beacon(frame.beacon, now_s)
        if self._updates and frame.is_for_nearby and not _is_for_peers(frame):
            self._updates.schedule_advertisement(now_s)
        return data, frame

    def create_due_beacon(self, now_s: float) -> Beacon | None:
        """Return the beacon that a relay's next frame should have, if any."""
        router = self._router
        assert isinstance(router, RelayRouter)
        is_due = now_s >= max(min(router.beacons.early_s, router.beacons.due_s), router.budget.ready_s)
        return router.create_beacon(now_s) if is_due else None

    def record_beacon(self, beacon: Beacon | None, now_s: float) -> None:
        """Record that a frame for all neighbors in range has been sent, with `beacon` or without one."""
        if isinstance(self._router, RelayRouter):
            self._router.beacons.record_frame(beacon is not None, now_s)
        if beacon:
            self._router.budget.charge_item(FRAME_OVERHEAD_BYTES + len(encode_beacon(beacon)), now_s)

    def _trim_frame(self, frame: Frame, limit_bytes: int, now_s: float) -> Frame:
        """Fit `frame` to a small MTU or airtime credit. Feedback and the beacon yield to a starved packet."""
        if starved_bytes := measure_starved_bytes(self._context, self._link, now_s):
            limit_bytes -= starved_bytes + _RESERVED_BYTES
            if not self._context.parameters.allows_overtaking:  # The next frame is minutes away.
                has_beacon = frame.beacon and (frame.beacon.nonces or not self._has_sent_beacon)
                frame = frame._replace(
                    acks=frame.acks[:_STARVED_ACK_COUNT], beacon=frame.beacon if has_beacon else None
                )
            if len(encode_frame(frame._replace(acks=(), indications=b""))) + TAG_BYTES > limit_bytes:
                frame = frame._replace(beacon=None)
        self._has_sent_beacon = frame.beacon is not None
        while (frame.acks or frame.indications) and len(encode_frame(frame)) + TAG_BYTES > limit_bytes:
            frame = frame._replace(acks=frame.acks[:-1], indications=frame.indications[:-1])
        return frame

    def _list_acks(self, needs_confirmation: bool, now_s: float) -> list[bytes]:
        acks = self._link.feedback.list_acks(now_s)
        if needs_confirmation and isinstance(self._router, RelayRouter):
            acks.append(CONFIRMATION_REQUEST)
        if now_s < self._confirmation_expiry_s and self._confirmation_id not in acks:
            acks.append(self._confirmation_id)
        self._confirmation_expiry_s = -math.inf
        return acks

    def seal_frame(self, frame: Frame, now_s: float) -> bytes:
        """A handheld's frames have no sequence number, so a retry that would look like a replay is padded.

        So is a frame whose id a queued packet has, because its acknowledgement would remove that packet too.
        """
        authenticator = self._authenticator
        is_untimed = frame.beacon or _is_for_peers(frame) or (frame.is_for_nearby and not self._router.parent)
        while True:
            body = encode_frame(frame)
            data = (
                authenticator.seal_untimed_frame(body)
                if is_untimed
                else authenticator.seal_frame(body, now_s)
            )
            if authenticator.record_own_frame(data, now_s) and not self._link.is_frame_id_in_use(
                get_frame_id(data), frame.hops
            ):
                self.sent_count += 1
                return data
            frame = frame._replace(indications=frame.indications[:-1] + self._context.random.randbytes(1))

    def receive_frame(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        """Return the frame if it is authentic and current.

        Handhelds that hear no relay share no mesh time, so one that `is_for_nearby` may be a recording.
        """
        frame = self._authenticate_frame(data, margin_db, now_s)
        if (
            frame
            and CONFIRMATION_REQUEST in frame.acks
            and frame.sender == self._router.parent
            and self._context.role is Role.HANDHELD  # A relay's ack would mean that it took the packets.
        ):
            self._confirmation_id = frame.frame_id
            self._confirmation_expiry_s = now_s + _CONFIRMATION_LIFETIME_S * self._context.time_scale
        return frame

    def _authenticate_frame(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        try:
            frame = parse_frame(data)
        except MalformedPacketError:
            self.other_version_count += self._authenticator.has_untimed_tag(data)
            self.rejected_count += 1
            return None
        if frame.update is not None:
            is_answer = self._updates and self._updates.receive_frame(frame, data, margin_db, now_s)
            return frame if is_answer else None
        context, beacon, solicitation = self._context, frame.beacon, frame.solicitation
        if context.role is not Role.HANDHELD and _is_for_peers(frame):
            return None
        role = context.roster.get_role(frame.sender)
        if frame.advertisement and (margin_db is None or margin_db >= _USABLE_MARGIN_DB):
            self.relay_frame_s = now_s
        if role is None or not (solicitation or (role is Role.HANDHELD) == (frame.advertisement is None)):
            freshness = Freshness.INVALID
        elif beacon or solicitation:
            freshness = self._authenticator.check_untimed_frame(data, beacon, now_s)
        else:
            freshness = self._authenticator.check_frame(data, now_s)
            if freshness is Freshness.INVALID and frame.is_for_nearby and context.role is Role.HANDHELD:
                freshness = self._authenticator.check_untimed_frame(data, None, now_s)
        if frame.sender == context.own_address:
            self.rejected_count += 1
            if freshness is Freshness.CURRENT and now_s >= self._own_frames_known_s and self._updates:
                self.own_address_count += 1
                self._updates.handle_own_address_frame(now_s)
            return None
        if freshness is Freshness.INVALID:
            self.rejected_count += 1
            if self._updates and (beacon or solicitation or frame.is_for_nearby):
                self._updates.handle_stale_neighbor(frame.sender, now_s)
            if role is not None and isinstance(self._router, HandheldRouter):
                self._router.observe_unverified_frame(frame, now_s)
            return None
        self.received_count += 1
        if solicitation:
            if role is not Role.HANDHELD and context.role is not Role.HANDHELD:  # It precedes every beacon.
                self._router.count_unverified_relay(frame.sender, now_s)
            self._router.receive_solicitation(solicitation, frame.sender, now_s)
        if beacon is None:
            return frame if freshness is Freshness.CURRENT or frame.is_for_nearby else None
        # The modem's latency is left out, because a lower bound on the sender's time is required.
        mesh_time_s = beacon.mesh_time_s + context.parameters.get_airtime_s(len(data))
        if freshness is Freshness.CURRENT:
            context.clock.advance_to(mesh_time_s, now_s)
            return frame
        if frame.advertisement:
            self._router.count_unverified_relay(frame.sender, now_s)
        elif self._router.parent if context.role is Role.HANDHELD else not beacon.root:
            return None  # A relay takes a handheld's time only if that comes from another relay.
        if not self._router.evaluate_timebase(frame, beacon, now_s):
            return None
        context.clock.adopt_timebase(beacon.timebase_id, mesh_time_s, now_s)
        return frame
