"""Routing at a handheld: attaching to a parent, and direct delivery to handhelds in range."""

import math
from collections.abc import Sequence

from ridgemesh.radio.beacon import ANY_RELAY, Beacon, Solicitation, encode_addresses
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.frame import Frame, Hop
from ridgemesh.radio.join_delay import JoinDelay
from ridgemesh.radio.neighbors import Neighbor
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.router import PARENT_SILENCE_TIMEOUT_S, Router, RouterContext
from ridgemesh.radio.tables import AddressTable

_PEER_COUNT = 64
_PEER_MARGIN_MIN_DB = 6.0
_PEER_ATTEMPT_COUNT_MAX = 4
_SCHEDULED_PEER_ATTEMPT_COUNT_MAX = 2
# Handhelds that react to one event spread over a window that grows with the roster, up to a limit.
_WINDOW_MIN_S = 2.0
_WINDOW_PER_MEMBER_S = 0.25
_WINDOW_MAX_S = 40.0
_RESTART_WINDOW_S = 480.0  # A restarted parent reaches an idle child without a route, so slots are spared.
_LOW_DUTY_CYCLE_JOIN_FACTOR = 1.5
_SOLICITATION_INTERVAL_WITH_TRAFFIC_S = 17.0  # At the period of a schedule, each would meet the same slot.
# A clear beacon of an unknown relay suggests a move, so a shorter silence of the parent causes a probe.
_MOVE_SILENCE_SHARE = 0.4
_MOVE_LINK_COST_MAX = 2.1
# Each move breaks slots, so a scheduled handheld with a working parent seldom looks for a better one.
_SCHEDULED_SELECTION_INTERVAL_MAX_S = 1200.0
_SERVICE_MARGIN_MIN_DB = 6
_REJOIN_DELAY_MIN_S = 10.0
_CONFIRMATION_DELAY_S = 240.0
_LEASE_REFRESH_INTERVAL_S = 7200.0


class HandheldRouter(Router):
    def __init__(self, context: RouterContext, now_s: float) -> None:
        self._peers = AddressTable(context.arena, "radio_peers", _PEER_COUNT, "")
        super().__init__(context, can_be_root=False)
        self._window_s = min(_WINDOW_MIN_S + len(context.roster) * _WINDOW_PER_MEMBER_S, _WINDOW_MAX_S)
        self._attachment = (0, 0)  # The parent to which the latest ATTACH went, and its boot id.
        self._target_rank = (0, 0.0)
        self._attach_due_s = math.inf
        self._refresh_due_s = math.inf
        self._silence_timeout_s = self._draw_delay_s(PARENT_SILENCE_TIMEOUT_S, PARENT_SILENCE_TIMEOUT_S + 90)
        self._move_suspected_s = self._selection_allowed_s = -math.inf
        join_window_s = self._window_s * (_LOW_DUTY_CYCLE_JOIN_FACTOR if context.has_low_duty_cycle else 1)
        self._join_delay = JoinDelay(
            context.own_address, join_window_s, context.time_scale, context.random, now_s
        )
        self._schedule_solicitation(ANY_RELAY, self._join_delay.due_s)

    def observe_unverified_frame(self, frame: Frame, now_s: float) -> None:
        if self.solicitation_due_s == self._join_delay.due_s:  # Idle since the boot.
            self._join_delay.observe_frame(frame, now_s)
            self.solicitation_due_s = self._join_delay.due_s

    def receive_foreign_beacon(self, beacon: Beacon, sender: Neighbor, now_s: float) -> None:
        if self.solicitation_due_s == self._join_delay.due_s:
            self._join_delay.observe_beacon(beacon, self._solicitation_target or sender.address)
            self.solicitation_due_s = self._join_delay.due_s
        if beacon.uses_turns and not self.neighbors.parent:
            self.neighbors.uses_turns = True
            self.dense_cycle.observe_beacon(beacon, now_s)
        self._detect_move(sender, now_s)
        super().receive_foreign_beacon(beacon, sender, now_s)

    def receive_beacon(self, beacon: Beacon, sender: Neighbor, now_s: float) -> None:
        self._detect_move(sender, now_s)
        super().receive_beacon(beacon, sender, now_s)
        self.dense_cycle.observe_beacon(beacon, now_s)

    def _detect_move(self, sender: Neighbor, now_s: float) -> None:
        neighbors = self.neighbors
        if (
            neighbors.parent
            and not neighbors.is_full
            and sender.path_cost - sender.advertised_cost <= _MOVE_LINK_COST_MAX
            and neighbors.get_neighbor(sender.address) is None
        ):
            self.timer_s = self._move_suspected_s = now_s

    def can_reach(self, destination: int, now_s: float) -> bool:
        """Return whether a route may exist. Because traffic is waiting, a missing parent is sought now."""
        if self._peers.get_record(destination):
            return True
        if not self.neighbors.parent:
            latest_s = now_s + _SOLICITATION_INTERVAL_WITH_TRAFFIC_S * self._context.time_scale
            self._solicitation_allowed_s = min(self._solicitation_allowed_s, latest_s)
            self.solicitation_due_s = max(now_s, self._solicitation_allowed_s)
            return False
        if self._attach_due_s < math.inf:
            self.timer_s = self._attach_due_s = now_s  # It shares a frame with the waiting packet.
        return self.has_uplink or self._is_handheld(destination)

    def get_next_hop(self, destination: int, is_upward: bool) -> int:
        return destination if self._peers.get_record(destination) else self.neighbors.parent

    def accept_hop(self, hop: Hop, sender: int, now_s: float) -> bool:
        self.dense_cycle.reset_backoff()
        packet = hop.packet
        if packet.kind is PacketKind.ATTACH:
            if sender == self.neighbors.parent:
                self.detach_handhelds([packet.destination], now_s)
            return True
        return packet.destination == self._context.own_address and self._deliver_packet(packet, now_s)

    def detach_handhelds(self, addresses: Sequence[int], now_s: float) -> None:
        if self._context.own_address in addresses:
            self._attachment = (0, 0)
            self._update_parent(now_s)

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        if not self._is_handheld(frame.sender):
            super().observe_frame(frame, margin_db, now_s)
            for packet, next_hop, is_upward in frame.hops:
                if not is_upward and next_hop != self._context.own_address and is_broadcast_part(packet):
                    self._deliver_packet(packet, now_s)
        elif margin_db is None or margin_db >= _PEER_MARGIN_MIN_DB:
            self._peers.put_record((frame.sender,))

    def handle_ack_timeout(self, neighbor: int, attempt_count: int, now_s: float) -> None:
        if attempt_count >= (
            _SCHEDULED_PEER_ATTEMPT_COUNT_MAX if self.is_scheduled else _PEER_ATTEMPT_COUNT_MAX
        ):
            self._peers.remove_record(neighbor)
        super().handle_ack_timeout(neighbor, attempt_count, now_s)

    def take_solicitation(self, now_s: float) -> Solicitation:
        solicitation = super().take_solicitation(now_s)
        if self.solicitation_due_s == math.inf and self.neighbors.is_parent_lost(now_s):
            self._schedule_solicitation(ANY_RELAY, now_s)
        return solicitation

    def handle_timer(self, now_s: float) -> None:
        parent = self.neighbors.get_parent()
        if parent is None:
            self.timer_s = self._attach_due_s = math.inf
            return
        silence_share = _MOVE_SILENCE_SHARE if self._move_suspected_s > parent.heard_s else 1
        probe_due_s = parent.heard_s + silence_share * self._silence_factor * self._silence_timeout_s
        if now_s >= min(self._attach_due_s, self._refresh_due_s, probe_due_s):
            self._send_attach(parent, now_s)
            probe_due_s = now_s + self._silence_timeout_s
        self.timer_s = min(self._attach_due_s, self._refresh_due_s, probe_due_s)

    def _send_attach(self, parent: Neighbor, now_s: float) -> None:
        own_address = self._context.own_address
        packet = Packet(PacketKind.ATTACH, own_address, UPLINK_ADDRESS, encode_addresses([own_address]))
        is_queued = self.link.enqueue_packets([packet], True, now_s)
        # Packets still queued on the path through a former parent can restore that route, so repeat once.
        needs_confirmation = not is_queued or self._attachment[0] not in (0, parent.address)
        delay_s = _CONFIRMATION_DELAY_S if needs_confirmation else _LEASE_REFRESH_INTERVAL_S
        self._refresh_due_s = now_s + self._context.random.uniform(0.5 * delay_s, delay_s)
        self._attach_due_s = math.inf
        self._attachment = (parent.address, parent.boot_id)

    def _has_scheduled_service(self) -> bool:
        parent = self.neighbors.get_parent()
        if parent is None or parent.is_failing or self._attachment[0] != parent.address:
            return False
        return self.is_scheduled and parent.has_uplink and parent.margin_db >= _SERVICE_MARGIN_MIN_DB

    def _update_parent(self, now_s: float) -> None:
        previous_parent = self.neighbors.parent
        if now_s >= self._selection_allowed_s or not self._has_scheduled_service():
            self._selection_allowed_s = now_s + self._draw_delay_s(0, _SCHEDULED_SELECTION_INTERVAL_MAX_S)
            self.neighbors.select_parent(now_s)
        if self.neighbors.parent != previous_parent:
            self._attach_due_s = math.inf
            self.link.release_waiting_packets(now_s, previous_parent or self._attachment[0])
        parent = self.neighbors.get_parent()
        if parent is None or self._attach_due_s < math.inf:
            return
        if (parent.address, parent.boot_id) != self._attachment:
            window_s = self._window_s
            if parent.is_scheduled and self.link.queue.used_bytes:
                window_s = 0  # The waiting packets get no slot without a route.
            elif self.is_scheduled and parent.address == self._attachment[0]:
                window_s = _RESTART_WINDOW_S
            self._attach_due_s = now_s + self._draw_delay_s(0, window_s)
        self.timer_s = min(self.timer_s, self._attach_due_s, now_s + self._silence_timeout_s)

    def _evaluate_timebase(self, beacon: Beacon, sender: Neighbor, now_s: float) -> bool:
        parent = self.neighbors.get_parent()
        if parent is None or parent.address == sender.address or self.neighbors.is_parent_lost(now_s):
            return True
        return self.neighbors.get_rank(sender) < self.neighbors.get_rank(parent)

    def _handle_timebase_change(self, is_move: bool, now_s: float) -> None:
        if is_move:
            self.neighbors.clear()
            self._peers.clear()

    def _solicit_timebase(self, sender: Neighbor, now_s: float) -> None:
        """Ask only the best relay heard, so that one beacon answers instead of one from each in range."""
        rank = self.neighbors.get_rank(sender)
        due_s = self.solicitation_due_s
        if due_s == math.inf:
            due_s = now_s + self._draw_delay_s(0, 2 if self.link.queue.used_bytes else self._window_s)
        elif self._solicitation_target not in (ANY_RELAY, sender.address) and rank > self._target_rank:
            return
        if self.neighbors.parent:  # A relay is in range, so the backoff of unanswered solicitations ends.
            self._solicitation_interval_s = min(
                self._solicitation_interval_s, _REJOIN_DELAY_MIN_S + 2 * self._window_s
            )
            latest_s = now_s + self._draw_delay_s(
                _REJOIN_DELAY_MIN_S, 2 * _REJOIN_DELAY_MIN_S + self._window_s
            )
            self._solicitation_allowed_s, due_s = (
                min(self._solicitation_allowed_s, latest_s),
                min(due_s, latest_s),
            )
        self._target_rank = rank
        self._schedule_solicitation(sender.address, due_s)
