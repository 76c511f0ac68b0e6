"""What the routing of handhelds and of relays has in common."""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterable

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import LinkEstimator, Neighbor
from ridgemesh.radio.link.queue import SECONDARY_FLAG, QueueEntry
from ridgemesh.radio.routing.budget import ControlBudget
from ridgemesh.radio.routing.command_reach import CommandReach
from ridgemesh.radio.routing.secondary_route import SecondaryRoute
from ridgemesh.radio.routing.solicitor import Solicitor
from ridgemesh.radio.wire.addresses import ADDRESS_MASK
from ridgemesh.radio.wire.frame import PACKET_OVERHEAD_BYTES_MAX, Frame
from ridgemesh.radio.wire.routing_items import Beacon, Solicitation


class Router(ABC):
    """Implements the link layer's `Routes`. `parent` is the relay that upward packets go to, or 0."""

    def __init__(self, context: RadioContext, now_s: float) -> None:
        self._context = context
        self.neighbors = LinkEstimator(context, now_s)
        self.budget = ControlBudget(context, self.neighbors, now_s)
        self.command_reach = CommandReach(context, self.neighbors)
        self.secondary_route = SecondaryRoute(self.neighbors, self.command_reach, self.compute_path_cost)
        self.solicitor = Solicitor(context)
        self.parent = 0
        self.timer_s = math.inf

    @property
    def root(self) -> int:
        parent = self.neighbors.get_neighbor(self.parent)
        return parent.root or parent.address if parent else self._context.own_address

    @property
    def has_uplink(self) -> bool:
        parent = self.neighbors.get_neighbor(self.parent)
        return parent is not None and parent.has_uplink

    @property
    def is_uplink_isolated(self) -> bool:
        """Whether this node has an uplink of its own that reaches no coordinator."""
        return False

    @property
    @abstractmethod
    def busy_share(self) -> float:
        """The share of time in which the channel of this node's cell has lately been in use."""

    @property
    def preferred_parent(self) -> int:
        return self.neighbors.pinned_address

    def set_preferred_parent(self, address: int, now_s: float) -> None:
        """Make the relay `address` the only candidate for `parent`, or with 0, choose freely again.

        The caller monitors that link. A relay has no parent while the route through `address` is unusable.
        """
        self.neighbors.pinned_address = address

    def list_ancestors(self) -> list[int]:
        """Return the relays from the parent to the root. A shared path id names its first relay."""
        if (parent := self.neighbors.get_neighbor(self.parent)) is None:
            return []
        between = self._context.roster.list_routers(parent.path) if parent.path else []
        return list(dict.fromkeys([parent.address, *between, self.root]))

    def count_unverified_relay(self, relay: int, now_s: float) -> None:
        density = self.neighbors.density
        self.neighbors.record_unverified_beacon(relay, now_s)
        if self.neighbors.density > density and self._context.role is not Role.HANDHELD:
            self.budget.yield_to_new_relay(now_s)

    def is_detour(self) -> bool:
        """Return whether no uplink is reachable, or only one beyond a gateway that has lost its own."""
        nodes = self._context.own_address, *self.list_ancestors()
        get_role = self._context.roster.get_role
        return not self.has_uplink or any(get_role(node) is Role.GATEWAY for node in nodes[:-1])

    def compute_path_cost(self, neighbor: Neighbor, now_s: float) -> float:
        return neighbor.cost + self.neighbors.compute_link_cost(neighbor, now_s)

    def _rank_root(self, root: int) -> int:
        """Gateways come first, so that the loss of their uplinks reverses none of their branches."""
        return root + (self._context.roster.get_role(root) is not Role.GATEWAY) * (ADDRESS_MASK + 1)

    def rank_route(self, neighbor: Neighbor) -> tuple[int, bool]:
        """Prefer an uplink, or else the best root; then a route to a coordinator."""
        root_rank = 0 if neighbor.has_uplink else self._rank_root(neighbor.root)
        return root_rank, self.command_reach.is_avoided(neighbor.address)

    def find_best_parent(self, candidates: Iterable[Neighbor], hysteresis: float, now_s: float) -> int:
        """Return the cheapest of the working `candidates` with the best rank, or 0."""
        ranks = [
            (
                self.rank_route(neighbor),
                self.compute_path_cost(neighbor, now_s) - hysteresis * (neighbor.address == self.parent),
                neighbor.address,
            )
            for neighbor in candidates
            if self.preferred_parent in (0, neighbor.address) and not self.neighbors.is_lost(neighbor, now_s)
        ]
        return min(ranks)[-1] if ranks else 0

    def _create_control_packet(self, kind: PacketKind, payload: bytes, now_s: float) -> Packet:
        if self.parent:  # A root delivers its reports to itself.
            self.budget.charge_item(PACKET_OVERHEAD_BYTES_MAX + len(payload), now_s)
        return Packet(kind, self._context.own_address, UPLINK_ADDRESS, payload)

    def _is_handover(self, beacon: Beacon, now_s: float) -> bool:
        return any(self._context.clock.is_handover_nonce(nonce, now_s) for nonce in beacon.nonces)

    @abstractmethod
    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        """Learn from an authentic and current frame."""

    @abstractmethod
    def evaluate_timebase(self, frame: Frame, beacon: Beacon, now_s: float) -> bool:
        """Return whether to adopt the timebase of an authentic beacon that may be a recording."""

    @abstractmethod
    def receive_solicitation(self, solicitation: Solicitation, sender: int, now_s: float) -> None:
        """Handle an authentic solicitation that may be a recording."""

    @abstractmethod
    def handle_timer(self, now_s: float) -> list[Packet]:
        """Do the work that was due at `timer_s`, and return packets for the root."""

    @abstractmethod
    def get_next_hop(self, entry: QueueEntry) -> int: ...

    @abstractmethod
    def is_further_along(self, node: int, entry: QueueEntry) -> bool: ...

    @abstractmethod
    def record_ack(
        self, next_hop: int, acknowledger: int, now_s: float, is_handheld_traffic: bool = False
    ) -> None: ...

    @abstractmethod
    def record_failure(self, next_hop: int, now_s: float) -> None: ...

    def get_secondary_hop(self, entry: QueueEntry) -> int:
        return self.secondary_route.get_next_hop(entry)

    def needs_secondary_copy(self, entry: QueueEntry) -> bool:
        return (
            self.secondary_route.next_hop not in (0, entry.next_hop)
            and entry.is_upward
            and self._context.is_handheld(entry.destination)
            and self._context.is_relay(entry.next_hop)
            and not entry.flags & SECONDARY_FLAG
        )

    @abstractmethod
    def needs_second_copy(self, entry: QueueEntry) -> bool: ...

    def is_silent_relay(self, next_hop: int) -> bool:
        return False

    def is_unreachable(self, handheld: int) -> bool:
        return False

    def record_unreachable(self, handheld: int, now_s: float) -> None:  # noqa: B027
        pass
