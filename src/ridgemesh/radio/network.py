"""The radio network as the layers above see it: best-effort packets between short addresses."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.authentication import FrameAuthenticator
from ridgemesh.radio.clock import MeshClock, compute_time_scale
from ridgemesh.radio.csma import CsmaAccess
from ridgemesh.radio.duty_cycle import has_low_duty_cycle
from ridgemesh.radio.fragments import fragment_packet
from ridgemesh.radio.frame import FRAME_OVERHEAD_BYTES, ITEM_HEADER_BYTES_MAX, ITEM_PAYLOAD_BYTES_MAX
from ridgemesh.radio.handheld_router import HandheldRouter
from ridgemesh.radio.packet import PAYLOAD_BYTES_MAX, UPLINK_ADDRESS, Packet
from ridgemesh.radio.queue import QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.router import Router, RouterContext
from ridgemesh.radio.schedule.base import AccessContext, Scheduler
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.exchange import ScheduleExchange
from ridgemesh.radio.schedule.executor import RelayTables
from ridgemesh.radio.schedule.gateway import GatewayScheduler
from ridgemesh.radio.schedule.handheld import HandheldScheduler
from ridgemesh.radio.schedule.planner import GatewayTables
from ridgemesh.radio.schedule.relay import RelayScheduler
from ridgemesh.radio.schedule.survey import HANDHELD_LINK_COUNT, RELAY_LINK_COUNT, SignalLog
from ridgemesh.radio.transceiver import Transceiver, UpdateExchange

MTU_BYTES_MIN = 96  # The longest beacon has 88 bytes.


class RadioNetwork:
    """Delivery is acknowledged on each hop, unordered, and on rare occasions duplicated.

    `deliver_packet` gets each packet that leaves the radio network at this node, and returns False to
    leave it with the previous hop. The transmit queue takes what remains of `arena`.
    """

    def __init__(
        self,
        *,
        role: Role,
        short_address: int,
        roster: Roster,
        district_key: bytes,
        parameters: RadioParameters,
        modem: ModemPort,
        arena: Arena,
        random: Random,
        deliver_packet: Callable[[Packet, float], bool],
        now_s: float,
        updates: UpdateExchange | None = None,
    ) -> None:
        if parameters.mtu_bytes < MTU_BYTES_MIN:
            raise InputError(f"mtu_bytes={parameters.mtu_bytes} is below the minimum of {MTU_BYTES_MIN}")
        self._payload_bytes_max = min(
            ITEM_PAYLOAD_BYTES_MAX, parameters.mtu_bytes - FRAME_OVERHEAD_BYTES - ITEM_HEADER_BYTES_MAX
        )
        self._roster = roster
        self._is_handheld = role is Role.HANDHELD
        time_scale = compute_time_scale(parameters)
        clock = MeshClock(random, self._is_handheld, now_s)
        authenticator = FrameAuthenticator(district_key, clock, arena, time_scale)
        context = RouterContext(
            short_address,
            roster,
            clock,
            arena,
            random,
            time_scale,
            deliver_packet,
            has_low_duty_cycle(parameters),
        )
        cycle = Cycle(parameters)
        signals = SignalLog(
            arena,
            roster,
            HANDHELD_LINK_COUNT if self._is_handheld else RELAY_LINK_COUNT,
            parameters.capture_db,
        )
        create_scheduler: Callable[..., Scheduler] = HandheldScheduler
        if role is Role.GATEWAY:
            create_scheduler = partial(
                GatewayScheduler, tables=GatewayTables(short_address, roster, arena, cycle, clock)
            )
        elif role is Role.RELAY:
            create_scheduler = partial(RelayScheduler, tables=RelayTables(short_address, arena))
        self._router: Router = (HandheldRouter if self._is_handheld else RelayRouter)(context, now_s)
        self._link = self._router.link
        self._transceiver = Transceiver(
            short_address, roster, self._router, signals, authenticator, parameters, now_s
        )
        self._transceiver.updates = updates
        self.set_district_keys = authenticator.set_district_keys
        self._contention = CsmaAccess(
            role,
            self._transceiver,
            self._router.neighbors,
            self._router.dense_cycle,
            modem,
            parameters,
            random,
        )
        access_context = AccessContext(
            short_address, roster, clock, random, cycle, self._transceiver, self._contention
        )
        self._access = create_scheduler(access_context, self._router, signals)

    @property
    def scheduler(self) -> Scheduler:
        return self._access

    @property
    def schedule_exchange(self) -> ScheduleExchange:
        assert isinstance(self._access, GatewayScheduler)
        return self._access.schedule_exchange

    @property
    def retry_timeout_min_s(self) -> float:
        """How long a sender should leave a lost packet to the network's own repair."""
        return self._access.repair_time_s

    @property
    def is_scheduled(self) -> bool:
        return self._access.is_scheduled

    @property
    def parent(self) -> int:
        return self._router.neighbors.parent

    @property
    def has_uplink(self) -> bool:
        return self._router.has_uplink

    @property
    def queued_bytes(self) -> int:
        return self._link.queue.used_bytes

    @property
    def queue_capacity_bytes(self) -> int:
        return self._link.queue.capacity_bytes

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        """Queue `packet`, unless an identical one is queued. Return False if there is no room or route."""
        assert len(packet.payload) <= PAYLOAD_BYTES_MAX
        if not self.can_reach(packet.destination, now_s):
            return False
        fragments = fragment_packet(packet, self._payload_bytes_max)
        is_upward = self._is_handheld or packet.destination == UPLINK_ADDRESS
        return self._link.enqueue_packets(fragments, is_upward, now_s)

    def is_queued(self, packet: Packet) -> bool:
        """Return whether any part of `packet` still awaits the first hop's acknowledgement."""
        return bool(self._find_entries(packet))

    def renew_packet(self, packet: Packet, now_s: float) -> None:
        """Keep the parts of `packet` that still wait for their first slot from expiring in the queue."""
        for entry in self._find_entries(packet) if self.is_scheduled else ():
            if not entry.attempt_count:
                self._link.renew_entry(entry, now_s)

    def cancel_packet(self, packet: Packet) -> None:
        self._link.remove_entries(self._find_entries(packet))

    def stop_retries(self, packet: Packet) -> None:
        self._link.stop_retries(self._find_entries(packet))

    def set_frame_observer(self, observe_frame: Callable[[bytes, float], None]) -> None:
        """Have `observe_frame` called with each frame that is about to be sent. It may stop retries."""
        self._transceiver.observe_sent_frame = observe_frame

    def _find_entries(self, packet: Packet) -> list[QueueEntry]:
        fragments = fragment_packet(packet, self._payload_bytes_max)
        return [entry for part in fragments for entry in self._link.find_packet(part, self._is_handheld)]

    def can_reach(self, destination: int, now_s: float) -> bool:
        """Return whether a route may exist. At a handheld with no parent, asking starts the search."""
        return not isinstance(self._router, HandheldRouter) or self._router.can_reach(destination, now_s)

    def set_uplink_available(self, is_available: bool, now_s: float) -> None:
        self._get_relay_router().set_uplink_available(is_available, now_s)

    def has_route(self, short_address: int) -> bool:
        return self._get_relay_router().routes.is_attached(short_address)

    def has_departed(self, short_address: int) -> bool:
        return self._get_relay_router().routes.is_detached(short_address)

    def list_routes(self) -> list[tuple[int, int]]:
        """Return each handheld below this node with its next hop."""
        return [] if self._is_handheld else self._get_relay_router().routes.list_attached()

    def has_unsent_upward_packet(self) -> bool:
        return any(entry.is_upward and not entry.attempt_count for entry in self._link.queue.list_entries())

    def remove_route(self, short_address: int, now_s: float) -> None:
        self._get_relay_router().detach_handhelds([short_address], now_s)

    def _get_relay_router(self) -> RelayRouter:
        assert isinstance(self._router, RelayRouter)
        return self._router

    def receive_frame(self, data: bytes, margin_db: float | None, now_s: float) -> None:
        frame = self._transceiver.receive_frame(data, margin_db, now_s)
        self._contention.defer_until(self._router.silent_until_s)
        if frame is not None:
            self._access.observe_frame(frame, len(data), now_s)

    def handle_modem_ready(self, now_s: float) -> None:
        self._contention.handle_modem_ready(now_s)

    def get_timer(self) -> float:
        due_s, limiter = self._access.get_timer(), self._transceiver.limiter
        if limiter:
            due_s = limiter.defer_timer(due_s)
        return due_s if due_s < self._router.timer_s else self._router.timer_s

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._router.timer_s:
            self._router.handle_timer(now_s)
        self._access.handle_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        parent = self._router.neighbors.get_parent()
        return {
            "has_uplink": self._router.has_uplink,
            "path": list(parent.path) if parent else [],
            "neighbors": [
                {
                    "call_sign": self._roster.get_call_sign(neighbor.address),
                    "short_address": neighbor.address,
                    "silent_s": round(now_s - neighbor.heard_s),
                    "reception_percent": neighbor.reception_percent,
                    "path_cost": round(neighbor.path_cost, 2),
                }
                for neighbor in self._router.neighbors.list_neighbors()
            ],
            "handheld_count": len(self.list_routes()),
            "is_scheduled": self._access.is_scheduled,
            "uses_turns": self._router.neighbors.uses_turns,
            "queued_bytes": self.queued_bytes,
            "queued_payload_suffixes": [suffix.hex() for suffix in self._link.queue.list_payload_suffixes()],
            "queue_capacity_bytes": self.queue_capacity_bytes,
            "airtime_s": round(self._contention.airtime_s, 2),
            "duty_cycle": self._transceiver.limiter and self._transceiver.limiter.get_status(now_s),
            "frames_sent": self._transceiver.sent_count,
            "frames_received": self._transceiver.received_count,
            "frames_rejected": self._transceiver.rejected_count,
            "retransmissions": self._link.retransmission_count,
            "packets_dropped": self._link.drop_count,
        }
