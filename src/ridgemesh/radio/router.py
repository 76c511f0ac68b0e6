"""What the routers of handhelds and relays share: joining a timebase and following a parent."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from copy import copy
from dataclasses import dataclass
from random import Random

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.beacon import ANY_RELAY, NONCE_BYTES, Beacon, Solicitation
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.dense import DenseCycle
from ridgemesh.radio.flap_damping import FlapDamper
from ridgemesh.radio.fragments import Reassembler
from ridgemesh.radio.frame import Frame, Hop
from ridgemesh.radio.link import LinkLayer
from ridgemesh.radio.neighbors import Neighbor, NeighborTable
from ridgemesh.radio.packet import Packet, PacketKind

_NONCE_LIFETIME_S = 30.0
_SOLICITATION_RETRY_COUNT = 2
_SOLICITATION_INTERVAL_MIN_S = 8.0
_SOLICITATION_INTERVAL_MAX_S = 120.0
_DENSE_SOLICITATION_INTERVAL_MAX_S = 40.0  # The `DenseCycle` has its own backoff.
_JOIN_TURN_S = 1.6
_JOIN_TURN_HOP_COUNT_MAX = 3
PARENT_SILENCE_TIMEOUT_S = 330.0  # After this, a node probes its parent with an ATTACH.
_DENSE_SILENCE_FACTOR = 8  # Dense relays send fewer beacons.


@dataclass(frozen=True, slots=True)
class RouterContext:
    own_address: int
    roster: Roster
    clock: MeshClock
    arena: Arena
    random: Random
    time_scale: float
    deliver_packet: Callable[[Packet, float], bool]
    has_low_duty_cycle: bool = False


class Router(ABC):
    """Subclasses allocate their tables before this constructor gives the queue the rest of the arena."""

    def __init__(self, context: RouterContext, can_be_root: bool) -> None:
        self._context = context
        self.neighbors = NeighborTable(context.own_address, can_be_root, context.arena)
        self._reassembler = Reassembler(context.arena)
        self.link = LinkLayer(context.own_address, self, context.arena)
        # A handheld needs the phase of the cycle before it can verify a timebase, so it has a second clock.
        clock = context.clock if can_be_root else copy(context.clock)
        self.dense_cycle = DenseCycle(
            context.own_address, context.roster, clock, context.random, context.time_scale
        )
        self.timer_s = math.inf
        self.is_scheduled = False  # Set by channel access, and advertised in beacons.
        self.silent_until_s = -math.inf
        self.beacon_due_s = math.inf
        self.solicitation_due_s = math.inf
        self._solicitation_target = ANY_RELAY
        self._solicitation_allowed_s = -math.inf
        self._solicitation_interval_s = _SOLICITATION_INTERVAL_MIN_S
        self._solicitation_retry_count = 0
        self._flap_damper = FlapDamper()
        self._nonce = b""
        self._nonce_expiry_s = -math.inf

    @property
    def has_uplink(self) -> bool:
        parent = self.neighbors.get_parent()
        return parent is not None and parent.has_uplink

    @property
    def _silence_factor(self) -> int:
        return _DENSE_SILENCE_FACTOR if self.neighbors.uses_turns else 1

    @abstractmethod
    def get_next_hop(self, destination: int, is_upward: bool) -> int: ...

    @abstractmethod
    def accept_hop(self, hop: Hop, sender: int, now_s: float) -> bool: ...

    @abstractmethod
    def detach_handhelds(self, addresses: Sequence[int], now_s: float) -> None:
        """Handle the parent's notice that `addresses` were reported in another branch."""

    @abstractmethod
    def handle_timer(self, now_s: float) -> None:
        """Do the work that was due at `timer_s`."""

    @abstractmethod
    def _update_parent(self, now_s: float) -> None:
        """Select the parent again after a change to the neighbor table."""

    @abstractmethod
    def _evaluate_timebase(self, beacon: Beacon, sender: Neighbor, now_s: float) -> bool:
        """Return whether to join the timebase of a beacon that may be a recording."""

    @abstractmethod
    def _handle_timebase_change(self, is_move: bool, now_s: float) -> None:
        """React to a new timebase. `is_move` is False if the parent or a former neighbor led to it."""

    @abstractmethod
    def _solicit_timebase(self, sender: Neighbor, now_s: float) -> None:
        """Arrange to ask `sender` for a beacon that is provably current."""

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        self.neighbors.record_frame(frame, margin_db, now_s)

    def observe_unverified_frame(self, frame: Frame, now_s: float) -> None:  # noqa: B027
        """Note that the channel was busy. `frame` may be forged or a recording."""

    def receive_beacon(self, beacon: Beacon, sender: Neighbor, now_s: float) -> None:
        """Handle a current beacon, whose `mesh_time_s` has been advanced by its least possible delay."""
        self._context.clock.advance_to(beacon.mesh_time_s, now_s)
        if beacon.nonces:
            self._defer_to_joins(beacon, now_s)
        self.neighbors.put_neighbor(self._flap_damper.adjust_cost(sender, self.neighbors.get_parent(), now_s))
        if self._nonce in beacon.nonces or sender.address == self._solicitation_target:
            self.solicitation_due_s = math.inf
        self._update_parent(now_s)
        self.neighbors.update_access_mode(beacon, sender.address)

    def _defer_to_joins(self, beacon: Beacon, now_s: float) -> None:
        """Leave the channel to the handhelds that `beacon` answers, which take turns in reverse order."""
        turn_count = 1
        if self._nonce in beacon.nonces:
            self.dense_cycle.reset_backoff()
            hop_count = min(len(beacon.ancestors) + 1, _JOIN_TURN_HOP_COUNT_MAX)
            turn_count = hop_count * beacon.nonces[::-1].index(self._nonce)
        self.silent_until_s = now_s + turn_count * _JOIN_TURN_S * self._context.time_scale

    def receive_foreign_beacon(self, beacon: Beacon, sender: Neighbor, now_s: float) -> None:
        """Handle a beacon of unknown age. It teaches nothing unless it echoes this node's recent nonce."""
        clock = self._context.clock
        is_handover = any(clock.is_handover_nonce(nonce, now_s) for nonce in beacon.nonces)
        if not self._evaluate_timebase(beacon, sender, now_s):
            return
        if is_handover or (now_s < self._nonce_expiry_s and self._nonce in beacon.nonces):
            self.solicitation_due_s = math.inf
            clock.adopt_timebase(beacon.timebase_id, beacon.mesh_time_s, now_s)
            self._solicitation_interval_s = _SOLICITATION_INTERVAL_MIN_S
            self._handle_timebase_change(not is_handover and sender.address != self.neighbors.parent, now_s)
            self.receive_beacon(beacon, sender, now_s)
        else:
            self._solicit_timebase(sender, now_s)

    def take_solicitation(self, now_s: float) -> Solicitation:
        """Return the solicitation that was due at `solicitation_due_s`."""
        lifetime_s = _NONCE_LIFETIME_S * self._context.time_scale
        if now_s > self._nonce_expiry_s - lifetime_s / 2:
            self._nonce = self._context.random.randbytes(NONCE_BYTES)
            self._nonce_expiry_s = now_s + lifetime_s
        interval_s = self._solicitation_interval_s
        self._solicitation_allowed_s = now_s + self._draw_delay_s(interval_s, 1.5 * interval_s)
        interval_max_s = (
            _DENSE_SOLICITATION_INTERVAL_MAX_S if self.neighbors.uses_turns else _SOLICITATION_INTERVAL_MAX_S
        )
        self._solicitation_interval_s = min(1.5 * interval_s, interval_max_s)
        self._solicitation_retry_count -= 1
        has_retry = self._solicitation_retry_count >= 0
        self.solicitation_due_s = self._solicitation_allowed_s if has_retry else math.inf
        return Solicitation(self._solicitation_target, self._nonce)

    def handle_ack(self, neighbor: int, now_s: float) -> None:
        self.neighbors.record_success(neighbor)
        self.dense_cycle.reset_backoff()
        if neighbor == self.neighbors.parent:
            self._solicitation_interval_s = _SOLICITATION_INTERVAL_MIN_S

    def handle_ack_timeout(self, neighbor: int, attempt_count: int, now_s: float) -> None:
        if neighbor == self.neighbors.parent:
            self.neighbors.record_failure(neighbor, now_s)
            if self.neighbors.is_parent_lost(now_s):
                self._schedule_solicitation(ANY_RELAY, now_s)
            self._update_parent(now_s)

    def _schedule_solicitation(self, target: int, due_s: float) -> None:
        self._solicitation_target = target
        self._solicitation_retry_count = 0 if target == ANY_RELAY else _SOLICITATION_RETRY_COUNT
        self.solicitation_due_s = min(self.solicitation_due_s, max(due_s, self._solicitation_allowed_s))

    def _draw_delay_s(self, minimum_s: float, maximum_s: float) -> float:
        return self._context.random.uniform(minimum_s, maximum_s) * self._context.time_scale

    def _is_handheld(self, short_address: int) -> bool:
        return self._context.roster.get_role(short_address) == Role.HANDHELD

    def _deliver_packet(self, packet: Packet, now_s: float) -> bool:
        """Pass `packet` to the layer above, after reassembly if it is a fragment."""
        if packet.kind is not PacketKind.FRAGMENT:
            return self._context.deliver_packet(packet, now_s)
        try:
            whole = self._reassembler.add_fragment(packet)
        except MalformedPacketError:
            return True
        if whole is not None:
            if not self._context.deliver_packet(whole, now_s):
                return False
            self._reassembler.discard_transfer(packet)
        return True
