"""What a relay tells its root, and when: its links and children, and the handhelds of its cell."""

import math

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import ITEM_PAYLOAD_BYTES_MAX, PACKET_OVERHEAD_BYTES_MAX
from ridgemesh.radio.link.estimator import DENSITY_MAX, LinkEstimator
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.locations import LocationTable, RelayTree
from ridgemesh.radio.wire.location import RELAY_ID_COUNT, encode_addresses
from ridgemesh.radio.wire.routing_items import (
    LINK_CLASS_COUNT,
    LINK_CLASS_STEP_DB,
    RelayReport,
    encode_relay_report,
)

REPORT_LIST_COUNT_MAX = 4  # Of roots, and of lost handhelds.
REPORT_CHILD_COUNT_MAX = 16  # With the other lists, they fit the smallest MTU.
ATTACH_ADDRESS_COUNT_MAX = 24

_REPORT_INTERVAL_S = 900.0
_REPETITION_DELAY_S = 300.0  # The root does not confirm a list of handhelds, so that is sent twice.
_CHILD_CHANGE_DELAY_S = 10.0
_LOSS_INTERVAL_S = 60.0  # Between reports of lost handhelds.
_HOLD_DOWN_S = 8.0  # For each recent change of the path, because another is likely to follow.
_HOLD_DOWN_MAX_S = 60.0
_CHANGE_MEMORY_S = 300.0


class Reporter:
    def __init__(
        self, context: RadioContext, neighbors: LinkEstimator, locations: LocationTable, tree: RelayTree
    ) -> None:
        self._context = context
        self._neighbors = neighbors
        self._locations = locations
        self._tree = tree
        self._payload_bytes_max = min(
            ITEM_PAYLOAD_BYTES_MAX, context.parameters.mtu_bytes - PACKET_OVERHEAD_BYTES_MAX
        )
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
        self._list_count, self._attach_cursor = 1 if self._neighbors.is_dense else 2, 0

    def repeat_list(self, now_s: float) -> None:
        self._list_count = max(self._list_count, 1)
        self.schedule_report(self._context.random.uniform(0.3, 1) * _REPETITION_DELAY_S, now_s)

    def check_children(self, has_silent_child: bool, now_s: float) -> None:
        """Report a change of the children. A silent one may be one that the root has forgotten to poll."""
        if self._hash_children() != self._children_hash:
            self.schedule_report(_CHILD_CHANGE_DELAY_S + self._get_hold_down_s(now_s), now_s)
        elif has_silent_child:
            self.schedule_report(_LOSS_INTERVAL_S, now_s)

    def _hash_children(self) -> int:
        return hash(frozenset(self._tree.list_children(self._context.own_address)))

    def _get_hold_down_s(self, now_s: float) -> float:
        return self._hold_down_s * math.exp((self._changed_s - now_s) / _CHANGE_MEMORY_S)

    def add_lost_handheld(self, handheld: int, now_s: float) -> None:
        self.due_s = min(self.due_s, max(now_s, self._loss_allowed_s))
        if handheld not in self._lost_handhelds:
            self._lost_handhelds = (handheld, *self._lost_handhelds)[:REPORT_LIST_COUNT_MAX]

    def create_report(self, parent_address: int) -> RelayReport:
        context, parent = self._context, self._neighbors.get_neighbor(parent_address)
        measured = [neighbor for neighbor in self._neighbors if not math.isnan(neighbor.margin_db)]
        measured.sort(key=lambda neighbor: -neighbor.margin_db)
        links = bytes(
            min(int(max(neighbor.margin_db, 0) // LINK_CLASS_STEP_DB), LINK_CLASS_COUNT - 1) * RELAY_ID_COUNT
            + context.get_relay_id(neighbor.address)
            for neighbor in measured
        )
        own_root = parent.root if parent else context.own_address
        roots = dict.fromkeys(other.root for other in measured if other.has_uplink and other.root != own_root)
        return RelayReport(
            parent_address,
            round(min(parent.margin_db, 255)) if parent and parent.margin_db > 0 else 0,
            tuple(self._tree.list_children(context.own_address)[-REPORT_CHILD_COUNT_MAX:]),
            tuple(roots)[:REPORT_LIST_COUNT_MAX],
            self._lost_handhelds,
            links,
        )

    def take_payloads(self, parent: int, now_s: float) -> list[tuple[PacketKind, bytes]]:
        """Return the packets that were due at `due_s`. A large cell needs several calls."""
        payloads = []
        if not self._attach_cursor:
            payload = encode_relay_report(self.create_report(parent))
            payloads.append((PacketKind.ROUTING, payload[: self._payload_bytes_max]))  # Drops weak links.
            if self._lost_handhelds and parent:
                self._loss_allowed_s = now_s + _LOSS_INTERVAL_S * self._context.time_scale
            self._lost_handhelds, self._children_hash = (), self._hash_children()
        if self._list_count and (handhelds := self._take_unreported_handhelds()):
            payloads.append((PacketKind.ATTACH, encode_addresses(handhelds)))
        if not self._attach_cursor:
            interval_s = _REPETITION_DELAY_S if self._list_count else _REPORT_INTERVAL_S
            hop_count = len(neighbor.path) + 1 if (neighbor := self._neighbors.get_neighbor(parent)) else 0
            interval_s *= max(hop_count / 2, 1) * max(self._neighbors.density / DENSITY_MAX, 1) ** 3
            self.due_s = now_s + self._context.draw_delay_s(0.8 * interval_s, interval_s)
        return payloads

    def _take_unreported_handhelds(self) -> list[int]:
        own_address, cursor = self._context.own_address, self._attach_cursor
        handhelds = sorted(
            record.address
            for record in self._locations
            if record.is_present and record.relay == own_address and record.address > cursor
        )
        has_more = len(handhelds) > ATTACH_ADDRESS_COUNT_MAX
        self._attach_cursor = handhelds[ATTACH_ADDRESS_COUNT_MAX - 1] if has_more else 0
        self._list_count -= not has_more
        return handhelds[:ATTACH_ADDRESS_COUNT_MAX]
