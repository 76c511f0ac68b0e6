"""The attempts for one outgoing LXMF message."""

import math

from ridgemesh.backbone.link import Link, LinkState
from ridgemesh.backbone.lxmf import STAMP_COST_MAX, LxmfMessage, generate_stamp, parse_message
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet
from ridgemesh.crypto.token import TokenMode, encrypt_to_identity, omit_iv
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.lxmf.links import LinkTable
from ridgemesh.messaging.lxmf.peer_keys import PeerKeys
from ridgemesh.messaging.model import OutboxMessage, PendingReason, is_position_report
from ridgemesh.messaging.store.messages import LxmfAttempt, Peer

# A stock client keeps 512 ratchets and creates at most one in 30 minutes, which covers 10 days.
_RATCHET_LIFETIME_S = 10 * 86_400
_ANNOUNCE_REFRESH_S = 1800
_RADIO_ANNOUNCE_REFRESH_S = 86_400
_CURRENT_LOOKUP_AGE_S_MAX = 10.0
_REFRESH_TIMEOUT_FACTOR = 1.5  # Of the lookup timeout, which allows one repetition.
_PREFIX_LIFETIME_S = 1500  # A gateway holds a mentioned address for at least 1,800 s.
_CONFIRMED_MODE_ATTEMPT_COUNT = 3
_LAST_PART_ATTEMPT_COUNT = 4
# A copy takes 2-4 s of airtime per hop, and the recipient may have to fetch the sender's key.
_TIMEOUT_PER_BYTE_S = 0.06
# With the backoff, later attempts stay within the 2% of a 1 kbit/s channel that a gateway allows.
_LATE_TIMEOUT_PER_BYTE_S = 0.2
_LATE_ATTEMPT_COUNT = 3
# A gateway announces its handhelds with a hop count that covers the radio's round trip and repairs.
_TIMEOUT_PER_HOP_S = 4.0
_HOP_COUNT_MAX = 24
# A gateway and a recipient take an earlier copy for one of a stock client's retries, and may ignore it.
_REPAIR_DELAY_S = 38.0


def encode_transfer(parts: list[LxmfMessage], is_direct: bool) -> bytes:
    """Return the `plaintext` from which `OutsiderTransfer` sends `parts`."""
    return pack_value([is_direct, [part.encode_direct() for part in parts]])


def is_direct_transfer(plaintext: bytes) -> bool:
    """Return the `is_direct` of `encode_transfer` from at least the first two bytes of its result."""
    return plaintext[:2] == encode_transfer([], True)[:2]


class OutsiderTransfer:
    """Sends each part after the proof of the previous one. Hubs drop identical packets, so attempts differ.

    With direct delivery, a link request counts as an attempt and so has the outbox's timeout and backoff.
    """

    destination = UPLINK_ADDRESS
    timeout_extension_s = 0.0

    def __init__(
        self,
        context: MessagingContext,
        keys: PeerKeys,
        links: LinkTable,
        message: OutboxMessage,
        plaintext: bytes,
    ) -> None:
        self._context = context
        self._keys = keys
        self._links = links
        self._message = message
        self._is_direct, encoded_parts = unpack_value(plaintext)
        self._parts = list(map(parse_message, encoded_parts))
        self._stamp_costs = [0] * len(self._parts)  # The cost that each part's stamp meets.
        self._part_index = 0
        self._attempt_count = 0  # Since the last proof.
        self._link: Link | None = None  # That of an unanswered attempt.
        self._reply_link: Link | None = None  # The same, if the recipient opened it.
        self._is_prefixed = False  # The last attempt was a `PrefixedData`.
        self._is_prefix_refused = False
        self._reply_address: bytes | None = None  # The packet hash or link id of the last attempt.
        self._attempted_at_s = math.inf
        self._repair_at_s = math.inf
        self._refresh_deadline_s = math.inf  # Negative infinity if the next attempt continues an exchange.
        self._refresh_checked_s = -math.inf
        self._stamp_cost_min = 0
        self._started_at_s = math.inf

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        if self._context.is_revoked(self._message.recipient):  # The roster lacked it at submission.
            return PendingReason.NO_ROUTE
        peer = self._keys.get_peer(self._message.recipient)
        must_wait = peer is None or self._must_await_refresh(peer, now_s)
        is_ratchet_suspect = self._stamp_cost_min and self._attempt_count
        self._started_at_s = min(self._started_at_s, now_s)
        if peer is None or must_wait or is_ratchet_suspect or self._is_refresh_due(peer, now_s):
            self._keys.request_key(self._message.recipient, self._message.is_emergency, now_s)
        if peer is None or must_wait:
            return PendingReason.AWAITING_KEY
        return PendingReason.STAMP_COST_EXCEEDED if peer.stamp_cost > STAMP_COST_MAX else None

    def create_attempt(self, now_s: float) -> list[Packet]:
        peer = self._keys.get_peer(self._message.recipient)
        assert peer is not None
        if self._attempt_count >= _LAST_PART_ATTEMPT_COUNT and not self._remaining_part_count:
            self._part_index = 0  # A recipient that lost earlier parts does not prove the last one.
        packets = self._create_packets(peer, now_s)
        self._attempt_count += 1
        self._attempted_at_s, self._repair_at_s, self._refresh_deadline_s = now_s, math.inf, math.inf
        is_late = self._attempt_count >= _LATE_ATTEMPT_COUNT and not self._message.is_emergency
        size_bytes = sum(len(packet.payload) for packet in packets)
        self.timeout_extension_s = size_bytes * (_LATE_TIMEOUT_PER_BYTE_S if is_late else _TIMEOUT_PER_BYTE_S)
        if not self._message.is_emergency:
            hop_count = min(self._keys.get_hop_count(peer.address), _HOP_COUNT_MAX)
            self.timeout_extension_s += hop_count * _TIMEOUT_PER_HOP_S
        return packets

    def schedule_repair(self, prefix: bytes) -> float | None:
        """Return when to repeat the last attempt, on the first report that its `prefix` may be lost."""
        if self._reply_address is None or not self._reply_address.startswith(prefix):
            return None
        self._reply_address, self._repair_at_s = None, self._attempted_at_s + _REPAIR_DELAY_S
        return self._repair_at_s

    # Each `handle_` method returns whether the next attempt can start without a timeout.

    def handle_part_proof(self, attempt: LxmfAttempt) -> bool:
        if attempt.remaining_part_count != self._remaining_part_count:
            return False
        self._part_index += 1
        self._refresh_deadline_s = -math.inf
        self._attempt_count, self._link, self._reply_link = 0, None, None
        return True

    def handle_link_established(self, link: Link) -> bool:
        if link is not self._link:
            return False
        self._link, self._refresh_deadline_s = None, -math.inf
        self._attempt_count = max(
            0, self._attempt_count - 1
        )  # The request was answered, and carried no part.
        return True

    def handle_repair_timer(self, now_s: float) -> bool:
        if now_s < self._repair_at_s:
            return False
        self._repair_at_s = math.inf
        self._attempt_count = max(0, self._attempt_count - 1)  # The loss says nothing about the token mode.
        self._keys.count_unanswered_packets(self._message.recipient, -1)
        return True

    def handle_unknown_prefix(self, prefix: bytes) -> bool:
        if not (self._is_prefixed and self._message.recipient.startswith(prefix)):
            return False
        self._is_prefixed, self._is_prefix_refused, self._attempt_count = False, True, 0
        self._keys.count_unanswered_packets(self._message.recipient, -1)
        return True

    @property
    def _remaining_part_count(self) -> int:
        return len(self._parts) - 1 - self._part_index

    def _create_packets(self, peer: Peer, now_s: float) -> list[Packet]:
        # A reply link may be dead, so it carries every second attempt.
        link = self._links.find_reply_link(peer.public_key)
        self._reply_link = None if link is self._reply_link else link
        if self._reply_link:
            return self._create_link_packets(self._reply_link, peer)
        if not self._is_direct:
            return self._create_single_packets(peer)
        link = self._links.find_outgoing_link(peer.public_key)
        if link is None or link is self._link:
            link = self._links.replace_outgoing_link(peer.public_key, now_s)
        self._link = link
        return self._create_link_packets(link, peer)

    def _create_link_packets(self, link: Link, peer: Peer) -> list[Packet]:
        self._reply_address = link.link_id
        is_active = link.state is LinkState.ACTIVE
        packet_hash = link.send_data(self._stamp_part(peer).encode_direct()) if is_active else None
        packets = self._links.pop_packets(self._message.is_emergency)
        if packet_hash:
            self._record_attempt(packet_hash, None)
        return packets

    def _create_single_packets(self, peer: Peer) -> list[Packet]:
        """Try both token modes for a peer with a ratchet, which is not ridgemesh and supports only one."""
        is_first = peer.token_mode is None and not self._keys.count_unanswered_packets(peer.address, 0)
        packets = [self._create_packet(peer) for _ in range(2 if is_first and peer.ratchet else 1)]
        self._keys.count_unanswered_packets(peer.address, 1 - len(packets))  # They count as one attempt.
        return packets

    def _create_packet(self, peer: Peer) -> Packet:
        context = self._context
        plaintext, token_mode = self._stamp_part(peer).encode_opportunistic(), self._select_token_mode(peer)
        ratchet = peer.ratchet if context.get_utc_s() - peer.fetched_at_s < _RATCHET_LIFETIME_S else None
        iv_key = context.roster.authority_public_key if context.roster and context.profile.is_radio else None
        body = encrypt_to_identity(peer.public_key, plaintext, token_mode, context.random, ratchet, iv_key)
        payload = self._shorten_data(peer, body) if iv_key else payloads.OutboundData(peer.address, body)
        self._reply_address = BackbonePacket(PacketType.DATA, peer.address, body).compute_hash()
        self._record_attempt(self._reply_address, token_mode)
        return payloads.create_outbound_packet(context.short_address, payload, self._message.is_emergency)

    def _shorten_data(self, peer: Peer, body: bytes) -> payloads.Payload:
        is_whitelisted = self._keys.get_mention_age_s(peer) < _PREFIX_LIFETIME_S
        self._is_prefixed = is_whitelisted and not (self._is_prefix_refused or self._attempt_count)
        if self._is_prefixed:
            return payloads.PrefixedData(peer.address[: payloads.PREFIX_BYTES], omit_iv(body))
        return payloads.CompactData(peer.address, omit_iv(body))

    def _record_attempt(self, packet_hash: bytes, token_mode: TokenMode | None) -> None:
        attempt = LxmfAttempt(packet_hash, self._message.message_id, token_mode, self._remaining_part_count)
        self._context.store.add_lxmf_attempt(attempt)

    def _stamp_part(self, peer: Peer) -> LxmfMessage:
        """Return the current part, with a stamp if `peer` announced a cost."""
        index, part = self._part_index, self._parts[self._part_index]
        if (cost := max(peer.stamp_cost, self._stamp_cost_min)) > self._stamp_costs[index]:
            self._parts[index] = part._replace(stamp=generate_stamp(part.message_id, cost))
            self._stamp_costs[index] = cost
        return self._parts[index]

    def _must_await_refresh(self, peer: Peer, now_s: float) -> bool:
        """Return whether the attempt waits for the peer's current announce.

        A stock client proves a packet, and then discards it if its stamp is below the current cost. It can
        also lose its ratchets. A ridgemesh node announces neither a cost nor a ratchet.
        """
        is_new_report = is_position_report(self._message) and not self._attempt_count
        is_blocked = peer.stamp_cost > STAMP_COST_MAX
        age_s_max = _ANNOUNCE_REFRESH_S if is_new_report or is_blocked else _CURRENT_LOOKUP_AGE_S_MAX
        if (
            not (peer.ratchet or peer.stamp_cost)
            or self._keys.get_lookup_age_s(peer.address, now_s) <= age_s_max
        ):
            return False
        timeout_s = (
            0 if self._message.is_emergency else _REFRESH_TIMEOUT_FACTOR * self._context.lookup_timeout_s
        )
        is_interrupted = now_s - self._refresh_checked_s > _CURRENT_LOOKUP_AGE_S_MAX  # As by an outage.
        if self._refresh_deadline_s == math.inf or (is_interrupted and self._refresh_deadline_s > -math.inf):
            self._refresh_deadline_s = now_s + timeout_s
        self._refresh_checked_s = now_s
        if -math.inf < self._refresh_deadline_s <= now_s:
            self._stamp_cost_min = STAMP_COST_MAX  # It satisfies whichever cost the peer has set.
        return now_s < self._refresh_deadline_s

    def _is_refresh_due(self, peer: Peer, now_s: float) -> bool:
        looked_up_at_s = now_s - self._keys.get_lookup_age_s(peer.address, now_s)
        if (
            peer.stamp_cost > STAMP_COST_MAX
            and looked_up_at_s < self._started_at_s - _CURRENT_LOOKUP_AGE_S_MAX
        ):
            return True  # The peer may have lowered its cost before this message.
        age_s = abs(self._context.get_utc_s() - peer.fetched_at_s)
        if self._context.profile.is_radio:
            return age_s > _RADIO_ANNOUNCE_REFRESH_S
        return self._attempt_count > 0 or age_s > _ANNOUNCE_REFRESH_S

    def _select_token_mode(self, peer: Peer) -> TokenMode:
        """Alternate for the peer, because a newer position report may take each turn."""
        unanswered_count = self._keys.count_unanswered_packets(peer.address, 1)
        if peer.token_mode is not None and unanswered_count < _CONFIRMED_MODE_ATTEMPT_COUNT:
            return TokenMode(peer.token_mode)
        return TokenMode.AES_128 if unanswered_count % 2 else TokenMode.AES_256
