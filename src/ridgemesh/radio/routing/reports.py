"""What a relay tells its root, and when: its parent and children, and the handhelds of its cell."""

import math

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import LinkEstimator
from ridgemesh.radio.routing.handheld_routes import HandheldRouteTable, RelayTree
from ridgemesh.radio.wire.addresses import encode_addresses
from ridgemesh.radio.wire.routing_items import RelayReport, encode_relay_report

LOST_HANDHELD_COUNT_MAX = 4
REPORT_CHILD_COUNT_MAX = 16  # With the lost handhelds, they fit the smallest MTU.
ATTACH_ADDRESS_COUNT_MAX = 24

_REPORT_INTERVAL_S = 1800.0
_REPETITION_DELAY_S = 300.0  # The root does not confirm a list of handhelds, so that is sent twice.
_CHILD_CHANGE_DELAY_S = 10.0
_RESTART_COUNT_MAX = 1.5
_LOSS_INTERVAL_S = 60.0  # Between reports of lost handhelds.
_HOLD_DOWN_S = 8.0  # For each recent change of the path, because another is likely to follow.
_HOLD_DOWN_MAX_S = 60.0
_CHANGE_MEMORY_S = 300.0


class RelayReporter:
    def __init__(
        self,
        context: RadioContext,
        neighbors: LinkEstimator,
        handheld_routes: HandheldRouteTable,
        tree: RelayTree,
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._handheld_routes = handheld_routes
        self._tree = tree
        self.due_s = math.inf
        self._changed_s = self._loss_allowed_s = -math.inf
        self._hold_down_s = 0.0
        self._children_hash = 0
        self._list_count = 0  # How often the handhelds remain to be listed.
        self._lost_handhelds: tuple[int, ...] = ()
        self._attach_cursor = 0  # The cell's handhelds above this address are unreported.

    def schedule_report(self, delay_s: float, now_s: float) -> None:
        self.due_s = min(self.due_s, now_s + delay_s * self._context.time_scale)

    def handle_path_change(self, window_s: float, now_s: float) -> None:
        """Report the handhelds too, because the root may know nothing of this relay."""
        hold_down_s = self._get_hold_down_s(now_s)
        self._hold_down_s, self._changed_s = min(hold_down_s + _HOLD_DOWN_S, _HOLD_DOWN_MAX_S), now_s
        self.due_s = now_s + self._context.draw_delay_s(hold_down_s, 2 * hold_down_s + window_s)
        self._list_count, self._attach_cursor = 2, 0

    def advance_periodic_report(self, now_s: float) -> None:
        if not self._list_count:
            self.due_s = min(self.due_s, now_s)

    def repeat_list(self, now_s: float) -> None:
        self._list_count = max(self._list_count, 1)
        self.schedule_report(self._context.random.uniform(0.3, 1) * _REPETITION_DELAY_S, now_s)

    def check_children(self, now_s: float) -> None:
        """Report a change of the children."""
        if self._hash_children() != self._children_hash:
            self.schedule_report(_CHILD_CHANGE_DELAY_S + self._get_hold_down_s(now_s), now_s)

    def _hash_children(self) -> int:
        """A child in a boot loop comes and goes with each boot, and reports by itself once it is stable."""
        unstable_relays = (
            other.address for other in self._neighbors if other.restart_count > _RESTART_COUNT_MAX
        )
        return hash(
            frozenset(self._tree.list_children(self._context.own_address)).difference(unstable_relays)
        )

    def _get_hold_down_s(self, now_s: float) -> float:
        return self._hold_down_s * math.exp((self._changed_s - now_s) / _CHANGE_MEMORY_S)

    def add_lost_handheld(self, handheld: int, now_s: float) -> None:
        self.due_s = min(self.due_s, max(now_s, self._loss_allowed_s))
        if handheld not in self._lost_handhelds:
            self._lost_handhelds = (handheld, *self._lost_handhelds)[:LOST_HANDHELD_COUNT_MAX]

    def take_payloads(self, parent: int, now_s: float) -> list[tuple[PacketKind, bytes]]:
        """Return the packets that were due at `due_s`. A large cell needs several calls."""
        payloads = []
        if not self._attach_cursor:
            children = tuple(self._tree.list_children(self._context.own_address)[-REPORT_CHILD_COUNT_MAX:])
            report = RelayReport(parent, children, self._lost_handhelds)
            payloads.append((PacketKind.ROUTING, encode_relay_report(report)))
            if self._lost_handhelds and parent:
                self._loss_allowed_s = now_s + _LOSS_INTERVAL_S * self._context.time_scale
            self._lost_handhelds, self._children_hash = (), self._hash_children()
        if self._list_count and (handhelds := self._take_unreported_handhelds()):
            payloads.append((PacketKind.ATTACH, encode_addresses(handhelds)))
        if not self._attach_cursor:
            interval_s = _REPETITION_DELAY_S if self._list_count else _REPORT_INTERVAL_S
            hop_count = len(neighbor.path) + 1 if (neighbor := self._neighbors.get_neighbor(parent)) else 0
            interval_s *= max(hop_count / 2, 1)
            self.due_s = now_s + self._context.draw_delay_s(0.8 * interval_s, interval_s)
        return payloads

    def _take_unreported_handhelds(self) -> list[int]:
        own_address, cursor = self._context.own_address, self._attach_cursor
        handhelds = sorted(
            record.address
            for record in self._handheld_routes
            if record.is_present and record.relay == own_address and record.address > cursor
        )
        has_more = len(handhelds) > ATTACH_ADDRESS_COUNT_MAX
        self._attach_cursor = handhelds[ATTACH_ADDRESS_COUNT_MAX - 1] if has_more else 0
        self._list_count -= not has_more
        return handhelds[:ATTACH_ADDRESS_COUNT_MAX]
