"""Selects the pending messages that a handheld also sends as bundles, and limits their copies."""

import math
from dataclasses import dataclass, field

from ridgemesh.custody.discovery import PeerDiscovery
from ridgemesh.custody.ports import EndpointPort, MessageClass, PendingMessage
from ridgemesh.custody.reach import REACH_LIFETIME_S
from ridgemesh.custody.store import MEMBER_EMERGENCY_QUOTA, BundleStore, Entry

# The initial copy limits. They are doubled for carriers that come into range later.
COPY_COUNTS = {
    MessageClass.EMERGENCY: 8,
    MessageClass.ROUTINE: 6,
    MessageClass.GROUP_COPY: 1,
    MessageClass.POSITION: 2,
}
CARRIED_POSITION_INTERVAL_S = 900.0
POSITION_LIFETIME_S = 2 * 3600.0  # A member's positions thus use at most half of its quota at a carrier.

_WINDOWS = {
    MessageClass.EMERGENCY: MEMBER_EMERGENCY_QUOTA - 2,  # The rest of each quota is for its proofs.
    MessageClass.ROUTINE: 10,
    MessageClass.GROUP_COPY: 2,
    MessageClass.POSITION: 2,
}
_SCAN_INTERVAL_S = 10.0
_HINT_COUNT_MAX = 64


@dataclass(slots=True)
class OwnBundle:
    """The volatile state of a bundle that this node has created."""

    message_class: MessageClass
    created_s: float
    needs_gateway: bool = True  # If False, the outbox's own attempts suffice while there is a route.
    carriers: set[int] = field(default_factory=set)  # The carriers that have accepted or refused a copy.
    unconfirmed_carriers: set[int] = field(default_factory=set)


class OwnBundles:
    def __init__(
        self,
        address: int,
        endpoint: EndpointPort,
        store: BundleStore,
        discovery: PeerDiscovery,
        has_routine_bundles: bool,
    ) -> None:
        """Under a low duty cycle, routine bundles would take the airtime of admitted replies (P5)."""
        self._has_routine_bundles = has_routine_bundles
        self.scan_due_s = -math.inf
        self._address = address
        self._endpoint = endpoint
        self._store = store
        self._discovery = discovery
        self._records: dict[bytes, OwnBundle] = {}  # By key.
        self._hints_s: dict[int, float] = {}  # When a gateway last reported each member as out of range.
        self._position_s = -math.inf

    def get_record(self, entry: Entry, now_s: float) -> OwnBundle:
        message_class = MessageClass.EMERGENCY if entry.is_emergency else MessageClass.ROUTINE
        return self._records.setdefault(entry.key, OwnBundle(message_class, now_s))

    def record_hint(self, member: int, now_s: float) -> None:
        self._hints_s = dict(list(self._hints_s.items())[1 - _HINT_COUNT_MAX :]) | {member: now_s}
        self.scan_due_s = now_s

    def update_bundles(self, has_upstream: bool, now_s: float) -> None:
        """Bundle the newest messages of each class that need it, and remove the other own messages."""
        pending = self._endpoint.list_pending_messages(now_s)
        self.scan_due_s = now_s + _SCAN_INTERVAL_S + len(pending) / 10
        entries = [entry for entry in self._store.list_entries() if not entry.depositor]
        self._records = {e.key: self._records[e.key] for e in entries if e.key in self._records}
        bundled = {entry.id_prefix: entry for entry in entries if not entry.is_proof}
        selected = self._select_messages(pending, bundled, has_upstream, now_s)
        for id_prefix in bundled.keys() - {message.id_prefix for message in selected}:
            self._store.remove_entry(bundled[id_prefix])
        for message in selected:
            if entry := bundled.get(message.id_prefix) or self._add_bundle(message, now_s):
                record = self.get_record(entry, now_s)
                record.needs_gateway = self._needs_gateway(message, now_s)
                record.message_class = message.message_class

    def _select_messages(
        self, pending: list[PendingMessage], bundled: dict[bytes, Entry], has_upstream: bool, now_s: float
    ) -> list[PendingMessage]:
        selected = []
        for message_class, window in _WINDOWS.items():
            messages = [
                message
                for message in pending
                if message.message_class is message_class
                and (self._needs_bundle(message, now_s) or _has_holder(bundled.get(message.id_prefix)))
            ]
            if message_class is MessageClass.POSITION and not has_upstream:
                window = 1
                if now_s < self._position_s + CARRIED_POSITION_INTERVAL_S:
                    messages = [message for message in messages if message.id_prefix in bundled]
            selected += messages[-window:]
        return selected

    def _needs_bundle(self, message: PendingMessage, now_s: float) -> bool:
        discovery = self._discovery
        if not self._has_routine_bundles and message.message_class is not MessageClass.EMERGENCY:
            return False
        if discovery.is_connected:
            return self._needs_gateway(message, now_s)
        return message.message_class is MessageClass.EMERGENCY or now_s >= discovery.isolation_start_s

    def _needs_gateway(self, message: PendingMessage, now_s: float) -> bool:
        """Return whether the recipient has no route, or may be offline because `message` has timed out."""
        is_hinted = now_s < self._hints_s.get(message.destination, -math.inf) + REACH_LIFETIME_S
        is_personal = message.message_class <= MessageClass.ROUTINE and message.is_for_handheld
        is_dependent = self._discovery.find_next_hop(message.destination, now_s) is not None
        is_overdue = is_personal and message.has_timed_out and self._has_routine_bundles
        return is_hinted or is_dependent or is_overdue

    def _add_bundle(self, message: PendingMessage, now_s: float) -> Entry | None:
        bundle = self._endpoint.create_bundle(message.id_prefix, now_s)
        if bundle is None:
            return None
        if message.message_class is MessageClass.POSITION:
            bundle = bundle._replace(lifetime_s=min(bundle.lifetime_s, POSITION_LIFETIME_S))
            self._position_s = now_s
        else:
            self._discovery.restart_probes()
        return self._store.add_bundle(bundle, self._address, 0, False, now_s)


def _has_holder(entry: Entry | None) -> bool:
    return entry is not None and entry.holder != 0
