"""A handheld's radio network, which is the `PacketNetwork` of its messenger."""

import math
from typing import Any

from ridgemesh.core.payloads import is_outsider_contact
from ridgemesh.core.radio_packet import (
    UPLINK_ADDRESS,
    Packet,
    PacketKind,
    is_for_outsider,
)
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.fixed_frequency import FixedFrequencyAccess
from ridgemesh.radio.access.cells.visitor import VisitingCellAccess
from ridgemesh.radio.access.interface import ChannelAccess, RadioParts
from ridgemesh.radio.link.queue import compute_digest
from ridgemesh.radio.network import RadioNetwork
from ridgemesh.radio.routing.handheld import HandheldRouter

_EXPEDITED_BACKOFF_S, _EXPEDITED_SEARCH_S = 14.0, 60.0
_ANNOUNCE_LEVEL_MAX = 2  # On a more congested channel, the gateway's requests pace the announces.


class HandheldNetwork(RadioNetwork):
    ROLE = Role.HANDHELD
    CONTENTION_TYPE = FixedFrequencyAccess

    _router: HandheldRouter
    _announce_pause_end_s = -math.inf
    route_change_count = 0  # Includes each restart of the gateway.

    def get_status(self, now_s: float) -> dict[str, Any]:
        router = self._router
        lacks_command = bool(router.parent) and router.command_reach.lacks_command(router.parent)
        return super().get_status(now_s) | {"lacks_command": lacks_command}

    def _create_router(self, now_s: float) -> HandheldRouter:
        return HandheldRouter(self._context, now_s)

    def _create_cell_access(
        self, parts: RadioParts, congestion: CellCongestionControl, now_s: float
    ) -> ChannelAccess:
        return VisitingCellAccess(parts, congestion, now_s)

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        is_tree_broadcast = packet.kind is PacketKind.GROUP and self._router.parent  # It needs no uplink.
        if not (self.can_reach(packet.destination, now_s) or is_tree_broadcast):
            return False
        if is_for_outsider(packet.kind, packet.destination):
            self._router.outsider_packet_s = now_s
            if is_outsider_contact(packet):
                self._router.outsider_contact_s = now_s
        return self._queue_packet(packet, True, now_s)

    def can_reach(self, destination: int, now_s: float) -> bool:
        """Return whether a route may exist. A handheld that hears no relay then solicits a beacon."""
        return self._router.can_reach(destination, now_s)

    def send_to_handhelds(
        self, packet: Packet, channel: int | None, awaits_answer: bool, now_s: float
    ) -> bool:
        """Queue a `packet` for `NEARBY_ADDRESS`. `channel` is its target's listening channel, if known."""
        if isinstance(self._access, VisitingCellAccess):
            self._access.prepare_peer_packet(self._find_frequency(channel), awaits_answer, now_s)
        return self.send_packet(packet, now_s)

    def get_listening_channel(self, now_s: float) -> int:
        access = self._access
        return (
            access.side.get_frequency(access.is_in_cell, now_s)
            if isinstance(access, VisitingCellAccess)
            else 0
        )

    def get_cell_channel(self) -> int | None:
        return self._access.cell_frequency if isinstance(self._access, VisitingCellAccess) else None

    def follow_channel(self, channel: int | None, cell_channel: int | None) -> None:
        """Listen on the `channel` of an upstream, or with None on the default one."""
        if isinstance(self._access, VisitingCellAccess):
            self._access.side.upstream_frequency = self._find_frequency(channel)
            self._access.side.upstream_cell_frequency = self._find_frequency(cell_channel)

    def expedite_search(self, now_s: float) -> None:
        """Shorten the pauses of the search for a relay, for the next minute."""
        self._router.solicitor.reset_backoff(_EXPEDITED_BACKOFF_S * self._context.time_scale)
        self.can_reach(UPLINK_ADDRESS, now_s)
        if isinstance(self._access, VisitingCellAccess):
            self._access.expedited_until_s = now_s + _EXPEDITED_SEARCH_S

    def _find_frequency(self, channel: int | None) -> int | None:
        return channel if channel in range(self._context.parameters.frequency_count) else None

    @property
    def has_side_channel(self) -> bool:
        return isinstance(self._access, VisitingCellAccess)

    @property
    def is_intermittent(self) -> bool:
        return isinstance(self._access, VisitingCellAccess) and self._access.is_in_cell

    def is_connected(self, now_s: float) -> bool:
        """Return whether this handheld has a relay with an uplink that is not overdue.

        Routing keeps a silent relay until it is lost, but the user must not rely on it.
        """
        neighbors = self._router.neighbors
        return self.has_uplink and not all(
            neighbors.is_overdue(other, now_s) for other in neighbors if other.has_uplink
        )

    def is_isolated(self, now_s: float) -> bool:
        """Return whether each relay that routing knows is overdue."""
        neighbors = self._router.neighbors
        return all(neighbors.is_overdue(other, now_s) for other in neighbors)

    @property
    def relay_frame_s(self) -> float:
        return self._transceiver.relay_frame_s

    @property
    def is_registered(self) -> bool:
        """Whether a handheld has told a relay where it is."""
        return self._router.registered_relay != 0

    def is_announce_deferred(self, now_s: float) -> bool:
        """Return whether a handheld's first announce must wait, because of the district's start."""
        return self._router.is_announce_deferred(now_s)

    def handle_new_key(self, now_s: float) -> None:
        if not self._router.parent:
            self._router.solicitor.restart_soliciting(now_s)

    def permit_announce(self, now_s: float) -> bool:
        """Return whether the first announce may leave. Congestion starts a pause of random length.

        All handhelds in range see the level fall at the same frame, and would otherwise announce together.
        """
        if now_s < self._announce_pause_end_s:
            return False
        if is_congested := self._congestion.get_level(now_s) >= _ANNOUNCE_LEVEL_MAX:
            self._announce_pause_end_s = now_s + self._router.draw_announce_pause_s()
        return not is_congested

    def restore_outsider_contact(self, contact_s: float) -> None:
        """Tell a handheld's router when it last wrote to an outsider before this start."""
        self._router.outsider_contact_s = contact_s

    def expect_proof(self, packet: Packet) -> None:
        """Repeat the queued `packet` on its first hop if its proof seems lost, until it is cancelled."""
        if packet.kind is PacketKind.MESSAGE:
            self._link.expect_proof(compute_digest(packet, True))

    def get_retry_timeout_s(self, destination: int) -> float:
        """Return how long a sender should leave a lost packet to the network's own repair."""
        return self._congestion.retry_timeout_s

    @property
    def answer_window_share(self) -> float:
        congestion = self._congestion
        return congestion.answer_window_share if isinstance(congestion, CellCongestionControl) else 1.0

    @property
    def paces_senders(self) -> bool:
        congestion = self._congestion
        is_in_cell = isinstance(congestion, CellCongestionControl) and congestion.is_in_cell
        return is_in_cell or congestion.is_admission_limited

    def has_many_emergencies(self, now_s: float) -> bool:
        return self._congestion.emergencies.has_many_senders(now_s)

    def get_overload_age_s(self, now_s: float) -> float:
        return self._congestion.get_overload_age_s(now_s)

    def _follow_route(self, now_s: float) -> None:
        if self._router.take_route_change():
            self.route_change_count += 1
            self._forwarder.repeat_accepted_messages(now_s)

    def _change_parent(self, now_s: float) -> None:
        self._link.update_timers(now_s)
