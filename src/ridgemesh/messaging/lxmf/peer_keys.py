"""Public keys of LXMF correspondents: fetched once by path request, then read from the store."""

import math
from collections import OrderedDict
from dataclasses import dataclass

from ridgemesh.backbone.announce import Announce, parse_app_data
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.payloads import PathRequest, SenderLookup, create_outbound_packet, parse_payload
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet
from ridgemesh.crypto.identity import compute_address, exchange_keys
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.network import POLL_INTERVAL_S
from ridgemesh.messaging.store.messages import Peer

_LOOKUP_LIFETIME_S = 600.0  # Since the last call of `request_key`.
_LOOKUP_BACKOFF_FACTOR_MAX = 5
_LOOKUP_IMMEDIATE_RETRY_COUNT = 2
_PEER_COUNT_MAX = 4096


@dataclass(slots=True)
class _Lookup:
    packet: Packet
    retry_at_s: float
    expires_at_s: float = 0
    attempt_count: int = 0


class PeerKeys:
    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._lookups: dict[bytes, _Lookup] = {}
        self._hop_counts: OrderedDict[bytes, int] = OrderedDict()
        self._proof_times_s: OrderedDict[bytes, float] = OrderedDict()  # Unix times.
        self._answer_times_s: OrderedDict[bytes, float] = OrderedDict()  # Of each peer's last lookup.
        self._is_entry_kept: OrderedDict[bytes, bool] = OrderedDict()  # False after a `SenderLookup`.
        self._unanswered_counts: OrderedDict[bytes, int] = OrderedDict()

    def get_peer(self, address: bytes) -> Peer | None:
        if peer := self._context.store.get_peer(address):
            return peer
        member = self._context.find_member(address)
        return Peer(address, member.public_key, None, 0, 0, None) if member else None

    def is_requested(self, address: bytes) -> bool:
        return address in self._lookups

    def record_hop_count(self, address: bytes, hop_count: int) -> None:
        insert_bounded(self._hop_counts, address, hop_count, _PEER_COUNT_MAX)

    def get_hop_count(self, address: bytes) -> int:
        """Return that of the announce which this process last received from a hub, or 0."""
        return self._hop_counts.get(address, 0)

    def get_lookup_age_s(self, address: bytes, now_s: float) -> float:
        return now_s - self._answer_times_s.get(address, -math.inf)

    def count_unanswered_packets(self, address: bytes, increment: int) -> int:
        """Return how many single packets to `address` followed its last answer, and then add `increment`."""
        count = self._unanswered_counts.get(address, 0)
        insert_bounded(self._unanswered_counts, address, max(0, count + increment), _PEER_COUNT_MAX)
        return count

    def record_proof(self, address: bytes) -> None:
        insert_bounded(self._proof_times_s, address, self._context.get_utc_s(), _PEER_COUNT_MAX)

    def get_mention_age_s(self, peer: Peer) -> float:
        """Return the time since an answer last showed that a gateway has whitelisted `peer`."""
        fetched_at_s = peer.fetched_at_s if self._is_entry_kept.get(peer.address, True) else 0
        return self._context.get_utc_s() - max(fetched_at_s, self._proof_times_s.get(peer.address, 0))

    def request_key(
        self, address: bytes, is_emergency: bool, now_s: float, is_for_sender: bool = False
    ) -> None:
        """Send a path request if one is due. Call this repeatedly while the key is required.

        With `is_for_sender`, the first is a `SenderLookup`. A retry is not, so that a late answer passes.
        """
        context = self._context
        lookup = self._lookups.get(address)
        if lookup is None or is_emergency > lookup.packet.is_emergency:
            self._lookups = {key: value for key, value in self._lookups.items() if value.expires_at_s > now_s}
            request = (
                SenderLookup(address) if is_for_sender and context.profile.is_radio else PathRequest(address)
            )
            packet = create_outbound_packet(context.short_address, request, is_emergency)
            lookup = self._lookups[address] = _Lookup(packet, now_s)
        lookup.expires_at_s = now_s + _LOOKUP_LIFETIME_S
        if context.network.is_queued(lookup.packet):
            lookup.retry_at_s = max(lookup.retry_at_s, now_s + POLL_INTERVAL_S + context.lookup_timeout_s)
        elif now_s >= lookup.retry_at_s and context.network.can_reach(UPLINK_ADDRESS, now_s):
            if lookup.attempt_count:
                lookup.packet = create_outbound_packet(
                    context.short_address, PathRequest(address), lookup.packet.is_emergency
                )
            if not context.network.send_packet(lookup.packet, now_s):
                return
            lookup.attempt_count += 1
            factor = min(
                max(1, lookup.attempt_count - _LOOKUP_IMMEDIATE_RETRY_COUNT), _LOOKUP_BACKOFF_FACTOR_MAX
            )
            lookup.retry_at_s = now_s + factor * context.lookup_timeout_s * context.random.uniform(1, 1.1)

    def handle_refusal(self, address_prefix: bytes, retry_after_s: float, now_s: float) -> None:
        for address, lookup in self._lookups.items():
            if address.startswith(address_prefix) and not lookup.packet.is_emergency:
                lookup.retry_at_s = max(lookup.retry_at_s, now_s + retry_after_s)

    def save_key(self, public_key: bytes, announce: Announce | None, now_s: float) -> Peer | None:
        """Store the answer to a lookup and return it, or return None if no lookup matches `public_key`."""
        context = self._context
        address = compute_address(public_key)
        if address not in self._lookups:
            return None
        ratchet, emitted_at_s = (announce.ratchet, announce.emission_time_s) if announce else (None, 0)
        for exchange_key in filter(None, (public_key, ratchet)):
            exchange_keys(context.identity.exchange_key, exchange_key)  # Rejects a low-order point.
        peer = context.store.get_peer(address)
        if peer is None or emitted_at_s >= peer.emitted_at_s:
            token_mode = peer.token_mode if peer else None
            name, stamp_cost = parse_app_data(announce.app_data if announce else b"")
            peer = Peer(
                address,
                public_key,
                ratchet,
                emitted_at_s,
                context.get_utc_s(),
                token_mode,
                name,
                stamp_cost or 0,
            )
            context.store.save_peer(peer)
        request = self._lookups.pop(address).packet
        context.network.cancel_packet(request)
        is_entry_kept = not isinstance(parse_payload(request), SenderLookup)
        insert_bounded(self._is_entry_kept, address, is_entry_kept, _PEER_COUNT_MAX)
        insert_bounded(self._answer_times_s, address, now_s, _PEER_COUNT_MAX)
        return peer

    def save_token_mode(self, peer: Peer, token_mode: int | None) -> None:
        self._unanswered_counts.pop(peer.address, None)
        if token_mode not in (None, peer.token_mode):
            self._context.store.save_peer(peer._replace(token_mode=token_mode))
