"""The radio network as the layers above see it: best-effort packets between short addresses."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from random import Random
from typing import Any, ClassVar

from ridgemesh.core.arena import Arena, Region
from ridgemesh.core.errors import InputError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.core.radio_packet import PAYLOAD_BYTES_MAX, RETRY_TIMEOUT_S, Packet, PacketKind
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.switch import supports_cells
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.access.contention import ContentionAccess
from ridgemesh.radio.access.interface import ChannelAccess, RadioParts
from ridgemesh.radio.clock import MeshClock, compute_time_scale
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import fragment_packet
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import EntryState, QueueEntry, compute_digest
from ridgemesh.radio.routing.forwarder import Forwarder
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.peers import PeerGateways
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.transceiver import Transceiver, UpdateDistributor
from ridgemesh.radio.wire.authentication import FrameAuthenticator
from ridgemesh.radio.wire.frame import (
    ITEM_PAYLOAD_BYTES_MAX,
    PACKET_OVERHEAD_BYTES_MAX,
    Frame,
    can_encode_packet,
)

MTU_BYTES_MIN = 96  # The longest roster update.


class RadioNetwork(ABC):
    """What all roles share. Delivery is repaired on each hop, unordered, and on rare occasions duplicated.

    `deliver_packet` gets each packet that leaves the radio network at this node, and returns False to
    leave it with the previous hop.
    """

    ROLE: ClassVar[Role]
    CONTENTION_TYPE = ContentionAccess

    def __init__(
        self,
        *,
        short_address: int,
        roster: Roster,
        district_key: bytes,
        parameters: RadioParameters,
        modem: ModemPort,
        arena: Arena,
        random: Random,
        deliver_packet: Callable[[Packet, float], bool],
        now_s: float,
        updates: UpdateDistributor | None = None,
        queue_region: Region | None = None,
    ) -> None:
        if parameters.mtu_bytes < MTU_BYTES_MIN:
            raise InputError(f"mtu_bytes={parameters.mtu_bytes} is below the minimum of {MTU_BYTES_MIN}")
        self._payload_bytes_max = min(
            ITEM_PAYLOAD_BYTES_MAX, parameters.mtu_bytes - PACKET_OVERHEAD_BYTES_MAX
        )
        role = self.ROLE
        self._deliver_upper_packet = deliver_packet
        clock = self.clock = MeshClock(random, role, now_s)
        context = RadioContext(
            role, short_address, roster, parameters, clock, arena, random, compute_time_scale(parameters)
        )
        self._context = context
        authenticator = FrameAuthenticator(district_key, clock, arena, context.time_scale)
        self._authenticator = authenticator
        router = self._router = self._create_router(now_s)
        congestion_type = CellCongestionControl if supports_cells(parameters) else CongestionControl
        congestion = self._congestion = congestion_type(context, router, now_s)
        link = self._link = LinkLayer(context, router, congestion, queue_region)
        self._forwarder = Forwarder(context, router, link, self._create_peers(now_s), self._deliver_packet)
        self._transceiver = Transceiver(context, router, link, authenticator, updates, now_s)
        parts = RadioParts(context, modem, router, link, self._forwarder, self._transceiver)
        self._access = (
            self._create_cell_access(parts, congestion, now_s)
            if isinstance(congestion, CellCongestionControl)
            else self.CONTENTION_TYPE(parts, congestion, now_s)
        )
        self._parent = 0
        self._uplink_emergency_s = -math.inf  # When a gateway last took an emergency for command.

    @abstractmethod
    def send_packet(self, packet: Packet, now_s: float) -> bool:
        """Queue `packet`, unless an identical one is queued. Return False without capacity or a route."""

    def _queue_packet(self, packet: Packet, is_upward: bool, now_s: float) -> bool:
        assert len(packet.payload) <= PAYLOAD_BYTES_MAX and not (packet.is_emergency and packet.is_bulk)
        fragments = fragment_packet(packet, self._payload_bytes_max)
        return can_encode_packet(fragments[0], is_upward) and self._forwarder.send_packets(
            fragments, is_upward, now_s
        )

    def set_district_keys(self, district_keys: Sequence[bytes]) -> None:
        """Call this after every change of the membership. It discards the packets of revoked members."""
        self._authenticator.set_district_keys(district_keys)
        roster = self._context.roster
        self._link.cancel_entries(
            entry
            for entry in self._link.queue.list_entries()
            if roster.has_record(entry.source) and roster.get_role(entry.source) is None
        )

    @property
    def congestion_level(self) -> float:
        """From 0 to 5 (6.5 on an RNode), as of the last frame. Each step doubles the backoff."""
        return self._congestion.last_level

    @property
    def parent(self) -> int:
        return self._router.parent

    @property
    def busy_share(self) -> float:
        """The share of time in which the channel of this node's cell has lately been in use."""
        return self._router.busy_share

    @property
    def has_uplink(self) -> bool:
        return self._router.has_uplink

    @property
    def queued_bytes(self) -> int:
        return self._link.queue.measure_backlog_bytes(self._link.is_stalled)

    @property
    def queue_capacity_bytes(self) -> int:
        return self._link.queue.capacity_bytes

    def is_queued(self, packet: Packet) -> bool:
        """Return whether any part of `packet` still awaits the first hop's acknowledgement."""
        return any(entry.state < EntryState.RETAINED for entry in self._find_entries(packet))

    def cancel_packet(self, packet: Packet) -> None:
        self._link.cancel_entries(self._find_entries(packet))

    def _find_entries(self, packet: Packet) -> list[QueueEntry]:
        digests = (
            compute_digest(part, self.ROLE is Role.HANDHELD)
            for part in fragment_packet(packet, self._payload_bytes_max)
        )
        return list(filter(None, map(self._link.queue.find_entry, digests)))

    def is_connected(self, now_s: float) -> bool:
        return self.has_uplink

    def list_routes(self) -> list[tuple[int, int]]:
        return []

    def receive_frame(self, data: bytes, margin_db: float | None, now_s: float) -> None:
        router, frame = self._router, self._access.receive_bytes(data, margin_db, now_s)
        if frame is None:
            return
        if frame.is_for_nearby:  # It updates no routing state. Its packets are signed, and are shown once.
            self._forwarder.receive_hops(frame, data, now_s)
            return
        self._observe_frame(frame, len(data), now_s)
        if frame.beacon and frame.advertisement:
            router.command_reach.observe_beacon(frame)
        router.observe_frame(frame, margin_db, now_s)
        if router.parent != self._parent:
            self._follow_parent(now_s)
        self._access.handle_frame(frame, data, margin_db, now_s)
        self._follow_route(now_s)

    def _deliver_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.is_emergency and packet.destination == COMMAND_ADDRESS:
            self._uplink_emergency_s = now_s
        if packet.kind is not PacketKind.ROUTING:
            return self._deliver_upper_packet(packet, now_s)
        self._receive_report(packet, now_s)
        return True

    def _has_emergency_for_command(self, now_s: float) -> bool:
        return now_s < self._uplink_emergency_s + RETRY_TIMEOUT_S or any(
            entry.is_emergency and entry.is_upward and not self._context.is_handheld(entry.destination)
            for entry in self._link.queue.list_entries()
        )

    def _follow_parent(self, now_s: float) -> None:
        self._change_parent(now_s)
        self._parent = self._router.parent

    def handle_modem_ready(self, now_s: float) -> None:
        self._access.handle_modem_ready(now_s)

    def get_timer(self) -> float:
        return min(self._access.get_timer(), self._router.timer_s, self._link.timer_s)

    def handle_timer(self, now_s: float) -> None:
        self._access.check_modem(now_s)
        if now_s >= self._link.timer_s:
            self._link.handle_timer(now_s)
        self._handle_routing_timer(now_s)
        if data := self._access.send_due_frame(now_s):
            self._handle_sent_frame(data, now_s)

    def _handle_routing_timer(self, now_s: float) -> None:
        packets = []
        if now_s >= self._router.timer_s:
            self._router.command_reach.compare_neighbors(
                lambda: self._has_emergency_for_command(now_s), self._router.is_uplink_isolated, now_s
            )
            self._forwarder.check_dropped_updates(now_s)
            self._forwarder.report_stalled_packets(now_s)
            packets = self._run_router(now_s)
        if self._router.parent != self._parent:
            self._follow_parent(now_s)
        for packet in packets:
            self._forwarder.send_packets([packet], True, now_s)
            self._follow_route(now_s)

    def _run_router(self, now_s: float) -> list[Packet]:
        """Run the router's timer, and return the packets that it sends upward."""
        return self._router.handle_timer(now_s)

    def list_neighbors(self, now_s: float) -> list[dict[str, Any]]:
        return [
            {
                "call_sign": self._context.roster.get_call_sign(neighbor.address),
                "short_address": neighbor.address,
                "silent_s": round(now_s - neighbor.heard_s),
                "interval_s": round(neighbor.interval_s * self._context.time_scale),
                "reception_percent": round(100 * neighbor.reception),
                "margin_db": None if math.isnan(neighbor.margin_db) else round(neighbor.margin_db, 1),
                "path_cost": round(self._router.compute_path_cost(neighbor, neighbor.heard_s), 2),
                "has_failed_receiver": self._router.neighbors.has_failed_receiver(neighbor, now_s),
            }
            for neighbor in self._router.neighbors
        ]

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "has_uplink": self.is_connected(now_s),
            "path": self._router.list_ancestors(),
            "neighbors": self.list_neighbors(now_s),
            "handheld_count": len(self.list_routes()),
            "congestion_level": round(self._congestion.get_level(now_s), 1),
            "queued_bytes": self.queued_bytes,
            "queue_capacity_bytes": self.queue_capacity_bytes,
            **self._access.get_status(now_s),
            "frames_sent": self._transceiver.sent_count,
            "frames_received": self._transceiver.received_count,
            "frames_rejected": self._transceiver.rejected_count,
            "own_address_frames": self._transceiver.own_address_count,
            "other_version_frames": self._transceiver.other_version_count,
            "retransmissions": self._link.retransmission_count,
            "packets_dropped": self._link.drop_count,
        }

    @abstractmethod
    def _create_router(self, now_s: float) -> HandheldRouter | RelayRouter: ...

    @abstractmethod
    def _create_cell_access(
        self, parts: RadioParts, congestion: CellCongestionControl, now_s: float
    ) -> ChannelAccess: ...

    @abstractmethod
    def _change_parent(self, now_s: float) -> None:
        """Adapt the queue to the router's parent. `_parent` is still the previous one."""

    def _create_peers(self, now_s: float) -> PeerGateways | None:
        return None

    def _observe_frame(self, frame: Frame, frame_bytes: int, now_s: float) -> None:  # noqa: B027
        """A hook for a verified `frame`, called before routing."""

    def _follow_route(self, now_s: float) -> None:  # noqa: B027
        """React to a change of the route after a frame, or after a packet of the router."""

    def _receive_report(self, packet: Packet, now_s: float) -> None:  # noqa: B027
        """Handle a ROUTING `packet` that is addressed to this node."""

    def _handle_sent_frame(self, data: bytes, now_s: float) -> None:  # noqa: B027
        """A hook for a frame that has just been written to the modem."""
