"""A gateway's radio network, which is the `RadioPort` of its boundary."""

import math
from collections.abc import Callable, Sequence
from typing import Any

from ridgemesh.core.radio_packet import Packet
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.cells.relay import RelayCellAccess
from ridgemesh.radio.link.builder import has_starved_reply
from ridgemesh.radio.link.queue import EntryState
from ridgemesh.radio.relay_network import RelayNetwork
from ridgemesh.radio.routing.peers import PeerGateways, PeerPort
from ridgemesh.radio.wire.frame import extract_packets, parse_frame

_CONTENTION_ATTEMPT_COUNT = 4


class GatewayNetwork(RelayNetwork):
    """It reaches the other gateways' radios through `peers`.

    `observe_sent_packets` gets the packets of each of its frames, and may stop their retries.
    """

    ROLE = Role.GATEWAY

    def __init__(
        self,
        *,
        peers: PeerPort | None = None,
        observe_sent_packets: Callable[[list[Packet], float], None] | None = None,
        **arguments: Any,
    ) -> None:
        self._peer_port, self._observe_sent_packets = peers, observe_sent_packets
        self.is_starved = False  # `has_starved_reply` after the last frame.
        super().__init__(**arguments)

    def _create_peers(self, now_s: float) -> PeerGateways | None:
        port = self._peer_port
        self._peers = PeerGateways(self._context, self._router, port, now_s) if port else None
        return self._peers

    def set_uplink_available(self, is_available: bool, now_s: float) -> None:
        self._router.set_uplink_available(is_available, now_s)
        if self._router.has_own_uplink:
            self._forwarder.deliver_waiting_packets(now_s)
        self._follow_parent(now_s)

    def set_uplink_degraded(self, is_degraded: bool) -> None:
        """With `is_degraded`, advertise a cost at which the nodes that can reach another tree prefer it."""
        self._router.is_uplink_degraded = is_degraded

    def set_command_reach(self, is_confirmed: bool, is_assumed: bool) -> None:
        router = self._router
        router.is_command_confirmed, router.is_command_reachable = is_confirmed, is_confirmed or is_assumed

    @property
    def is_new_root(self) -> bool:
        """Whether this gateway is a root whose uplink has returned in the last few minutes."""
        router = self._router
        return router.has_own_uplink and router.is_recovering_routes

    @property
    def is_dense(self) -> bool:
        return self._router.neighbors.is_dense

    @property
    def is_in_cell(self) -> bool:
        return isinstance(self._access, RelayCellAccess) and self._access.is_in_cell

    @property
    def queued_outsider_bytes(self) -> int:
        """The part of `queued_bytes` that outsiders have sent."""
        return self.queued_bytes - self._link.queue.measure_backlog_bytes(
            self._forwarder.is_stalled_or_outsider
        )

    def list_waiting_packets(self, destination: int = 0, includes_bulk: bool = False) -> list[Packet]:
        """Return the downward packets and fragments that have not been transmitted since they arrived.

        For a `destination` with a working route, omit those without one.
        """
        entries = [
            e for e in self._link.queue.list_entries() if e.is_backlog or (includes_bulk and e.is_bulk)
        ]
        if destination and (route := self.list_route(destination)[1:]) and not self._link.is_silent(route[0]):
            entries = [entry for entry in entries if not self._link.is_stalled(entry)]
        return [self._link.queue.read_packet(entry) for entry in entries if entry.is_unsent_downward]

    def list_mergeable_packets(self) -> list[Packet]:
        """Return the downward packets that need another transmission, or probably will."""
        queue = self._link.queue
        return [
            queue.read_packet(entry)
            for entry in queue.list_entries()
            if entry.is_unsent_downward
            or (entry.state == EntryState.WAITING and not entry.is_upward)
            or (entry.state == EntryState.SENT and entry.attempt_count > 1 and not entry.is_upward)
        ]

    def replace_packet(self, old_packet: Packet, new_packet: Packet, now_s: float) -> bool:
        """Queue `new_packet`, as old as `old_packet` if that is unsent. A full queue keeps `old_packet`."""
        if not self.send_packet(new_packet, now_s):
            return False
        old_entries = self._find_entries(old_packet)
        for entry in self._find_entries(new_packet) if old_entries[0].is_unsent_downward else ():
            self._link.queue.store_entry(entry._replace(queued_stamp=old_entries[0].queued_stamp))
        self._link.cancel_entries(old_entries)
        return True

    def awaits_route(self, packet: Packet) -> bool:
        """Return whether the transmitted `packet` gets no further attempt until its route is known."""
        return any(map(self._link.awaits_route, self._find_entries(packet)))

    def is_in_contention(self, packet: Packet) -> bool:
        """Return whether `packet` has gone to a working relay no more often than collisions explain."""
        return any(
            self._context.is_relay(entry.next_hop)
            and entry.attempt_count <= _CONTENTION_ATTEMPT_COUNT
            and not self._link.is_stalled(entry)
            for entry in self._find_entries(packet)
        )

    def stop_retries(self, packet: Packet) -> None:
        self._link.stop_retries(self._find_entries(packet))

    @property
    def answered_s(self) -> float:
        """When a neighbor last acknowledged a packet of this node, or chose it as a next hop."""
        return max(self._link.acknowledged_s, self._addressed_s)

    def list_probe_targets(self, since_s: float) -> list[int]:
        """Return nodes that should hear this root, if it has no child and has heard a node `since_s`."""
        router = self._router
        if router.parent or router.tree.list_relays():
            return []
        neighbors = [other for other in router.neighbors if other.heard_s > since_s]
        if self.answered_s == -math.inf:  # Nodes with another uplink may never have needed this one.
            neighbors = [other for other in neighbors if not other.has_uplink]
        neighbors.sort(key=lambda other: router.neighbors.compute_link_cost(other, other.heard_s))
        targets = [other.address for other in neighbors[:1]]
        targets += [router.last_solicitor] * (router.solicited_s > since_s)
        return targets and targets + [handheld for handheld, _ in router.list_routes()[-1:]]

    def is_audible(self, target: int, probed_s: float, solicitation_age_max_s: float) -> bool:
        """Return whether `target` was running at `probed_s`, so that it should have answered a probe.

        A handheld solicits only every few minutes, so a recent solicitation counts for it.
        """
        router = self._router
        if neighbor := router.neighbors.get_neighbor(target):
            return neighbor.heard_s > probed_s
        if all(map(self._context.is_handheld, (target, router.last_solicitor))):
            return router.solicited_s > probed_s - solicitation_age_max_s
        return target == router.last_solicitor and router.solicited_s > probed_s

    def receive_peer_message(self, peer: int, content: bytes, now_s: float) -> None:
        """May raise `MalformedPacketError` or `struct.error`."""
        assert self._peers is not None
        if data := self._peers.receive_message(peer, content, now_s):
            self._forwarder.receive_passed_frame(parse_frame(data), now_s)

    def _page_handhelds(self, handhelds: Sequence[int], now_s: float) -> None:
        super()._page_handhelds(handhelds, now_s)
        if self._peers and handhelds:
            self._peers.send_heartbeat(self._forwarder.accepts_messages(now_s), handhelds, now_s)

    def get_timer(self) -> float:
        return min(super().get_timer(), self._peers.timer_s if self._peers else math.inf)

    def _handle_routing_timer(self, now_s: float) -> None:
        if self._peers and now_s >= self._peers.timer_s:
            self._peers.handle_timer(self._forwarder.accepts_messages(now_s), now_s)
        super()._handle_routing_timer(now_s)

    def _handle_sent_frame(self, data: bytes, now_s: float) -> None:
        self.is_starved = has_starved_reply(self._context, self._link, now_s)
        if self._observe_sent_packets:
            self._observe_sent_packets(extract_packets(data), now_s)
