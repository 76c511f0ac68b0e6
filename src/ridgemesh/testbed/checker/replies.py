"""P5: a reply that reaches a gateway must be transmitted by that gateway or by a peer that it is handed to.

A missing reply is a violation unless the scenario or the medium shows a cause that no gateway could avoid,
or the gateway refused that very packet at a promised limit. Such replies are counted by their cause.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any
from zlib import crc32

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.peers.messages import DeliveryResult, Result
from ridgemesh.testbed.checker.contacts import ContactLog, Reply
from ridgemesh.testbed.checker.context import INTERRUPTIONS, CheckContext
from ridgemesh.testbed.checker.member_channel import ChannelPacket
from ridgemesh.testbed.checker.radio_load import RadioLoad

REPLY_TIMEOUT_S = 120  # A message that waits longer is late.
QUEUED_REPLY_TIMEOUT_S = 600  # For one that every status lists in a queue which keeps moving.
DEFERRAL_BACKLOG_BYTES = 400  # A gateway with less to send has capacity for a member's reply.
RECONNECTION_S = 30  # After an interruption, a node has its connection back within this time.
REPLICATION_S = 60  # And its replicas within this time.
ROUTE_REPAIR_S = 30
STALE_PAUSE_S = 10  # No member answers the challenge of an older packet.
# Replies look like flood packets, so only a silence or a proven reply shows that a flood has ended.
FLOOD_SILENCE_S = 60
FLOOD_RECOVERY_S = 240

_BACKBONE_TRANSIT_S = 5
_SOCKET_READ_S = 1
_PREFIX_BYTES = 8


@dataclass(slots=True)
class _Copy:
    """The arrival at one gateway of a reply that has not been transmitted yet."""

    reply: Reply  # As of the first copy since any deferral.
    gateway: str
    received_at_s: float
    body_checksum: int
    delivery_id: int | None
    has_no_replica: bool
    alternative_id: tuple[int, int] | None
    is_during_flood: bool
    stamp_age_s: float  # Infinite if no earlier packet has shown the sender's clock.
    recipient: str | None = None  # The node to which `gateway` has handed or returned it.
    handed_at_s: float = math.inf
    retry_at_s: float | None = None  # When `gateway` has told its sender to offer it again.
    missing_at_s: float | None = None  # The first status that lists no waiting packet for the handheld.
    is_lost_in_modem: bool = False  # Its frame was in the modem's queue at a power loss.


class ContentIndex:
    """Finds the earliest added content that a plaintext contains, in a time independent of their number."""

    def __init__(self) -> None:
        self._sequences: dict[bytes, dict[bytes, int]] = {}  # By prefix, then by content.
        self._short_prefixes: set[bytes] = set()
        self._added_count = 0

    def add_content(self, content: bytes) -> None:
        self._added_count += 1
        self._sequences.setdefault(content[:_PREFIX_BYTES], {}).setdefault(content, self._added_count)
        if len(content) < _PREFIX_BYTES:
            self._short_prefixes.add(content)

    def remove_content(self, content: bytes) -> None:
        prefix = content[:_PREFIX_BYTES]
        del self._sequences[prefix][content]
        if not self._sequences[prefix]:
            del self._sequences[prefix]
            self._short_prefixes.discard(prefix)

    def find_content(self, plaintext: bytes) -> bytes:
        """Return an empty content if there is none."""
        if len(self._sequences) <= 2 * len(plaintext):
            prefixes: Iterable[bytes] = filter(plaintext.__contains__, self._sequences)
        else:
            substrings = [plaintext[offset : offset + _PREFIX_BYTES] for offset in range(len(plaintext))]
            prefixes = [*filter(self._sequences.__contains__, substrings), *self._short_prefixes]
        matches = (
            (sequence, content)
            for prefix in prefixes
            for content, sequence in self._sequences[prefix].items()
            if content in plaintext
        )
        return min(matches, default=(0, b""))[1]


class ReplyChecker:
    def __init__(self, context: CheckContext) -> None:
        self.contacts = ContactLog(context)
        self.loads = {
            name: RadioLoad(context.scenario.radio) for name in context.scenario.get_names(Role.GATEWAY)
        }
        self._context = context
        self._names = {identity.address: name for name, identity in context.district.identities.items()}
        self._outcomes: Counter[str] = Counter()
        self._pending: dict[bytes, list[_Copy]] = {}  # By content.
        self._index = ContentIndex()  # Of `_pending`.
        self._decoding_times_s: dict[bytes, float] = {}  # By content.
        self._alternative_ids: dict[bytes, tuple[int, int]] = {}  # By content; with the handheld.
        self._alternative_times_s: dict[tuple[int, int] | None, float] = {}  # Of transmission, by id.
        self._delivery_ids: dict[bytes, int | None] = {}  # By content; of the arrival that made it pending.
        self._flood_ends_s: dict[str, float] = {}  # By handheld.
        self._flood_times_s: dict[str, float] = {}  # By handheld: the latest reply during a flood.
        self._clock_offsets_s: dict[int, float] = {}  # By session id: the least arrival time minus stamp.

    def record_flood(self, handheld: str, end_s: float) -> None:
        self._flood_ends_s[handheld] = max(end_s, self._flood_ends_s.get(handheld, end_s))

    def record_backlog(self, gateway: str, backlog: dict[str, Any], age_max_s: float) -> None:
        context, now_s = self._context, self._context.scheduler.now_s
        self.loads[gateway].record_backlog(backlog, context.get_interruption_end_s(gateway, "crash"), now_s)
        for copy in self._list_copies(gateway):
            address = context.district.short_addresses[copy.reply.handheld]
            is_missing = address not in backlog["waiting_handhelds"]
            if is_missing and copy.missing_at_s is None and copy.received_at_s < now_s - age_max_s:
                copy.missing_at_s = now_s
            self._check_reply(copy.reply.content)

    def record_outbound_packet(self, gateway: str, packet: BackbonePacket, decoded: ChannelPacket) -> None:
        self.contacts.record_outbound_packet(gateway, packet, decoded)
        self.loads[gateway].outsider_airtime.record_outbound_packet(packet)
        if decoded.result:
            self._record_result(gateway, decoded.result)
        if not decoded.is_tagged:  # An announce has the public key of a path response, and hands nothing on.
            return
        content = self._index.find_content(decoded.plaintext)
        copies = self._pending.get(content, [])
        is_challenge = decoded.delivery_id is None and not decoded.member_packet
        if copies and is_challenge and all(self._is_stale(copy, gateway) for copy in copies):
            self._outcomes["gateway_down"] += 1
            self._pop_copies(content)
            del self._delivery_ids[content]  # An answer makes it pending again.
            return
        for copy in copies:
            if copy.gateway == gateway:
                copy.recipient = self._names.get(packet.destination)
                copy.handed_at_s = self._context.scheduler.now_s

    def record_inbound_packet(self, gateway: str, packet: BackbonePacket, decoded: ChannelPacket) -> None:
        now_s = self._context.scheduler.now_s
        if decoded.member_packet and not self._context.was_interrupted(
            gateway, now_s - _SOCKET_READ_S, now_s, "pause"
        ):
            offset_s = self._clock_offsets_s.get(decoded.session_id, math.inf)
            self._clock_offsets_s[decoded.session_id] = min(offset_s, now_s - decoded.sender_clock_s)
        reply = self.contacts.find_reply(gateway, packet, decoded)
        if reply and not reply.is_from_member:
            self.loads[gateway].outsider_airtime.record_reply(reply, packet)
        content = self._index.find_content(decoded.plaintext)
        copies = self._pending.get(content)
        # The transmission of a sender's retry must not hide that an earlier copy was dropped.
        is_retry = copies and all(copy.delivery_id not in (None, decoded.delivery_id) for copy in copies)
        if is_retry and all(copy.retry_at_s is None for copy in copies or ()):
            self._check_reply(content)
        # An earlier copy with the same bytes had to be judged by its own alternative id.
        if decoded.member_packet and decoded.alternative_id is not None:
            alternative_id = decoded.member_packet.destination, decoded.alternative_id
            self._alternative_ids[decoded.member_packet.payload] = alternative_id
        if copies := self._pending.get(content):
            reply = copies[0].reply
            if any(c.retry_at_s and (c.gateway == gateway or c.retry_at_s <= now_s) for c in copies):
                reply = reply._replace(arrived_at_s=now_s)
                # The deferral has ended, but another gateway may have queued the reply meanwhile.
                copies[:] = [c for c in copies if c.retry_at_s is None and c.missing_at_s is None]
            # This gateway is now responsible instead of those that handed the reply on.
            kept_copies = [copy for copy in copies if not copy.recipient]
            copies[:] = [*kept_copies, self._create_copy(reply, gateway, packet, decoded)]
        elif reply and not self._is_repetition(reply, decoded):
            self._delivery_ids[reply.content] = decoded.delivery_id
            self._pending[reply.content] = [self._create_copy(reply, gateway, packet, decoded)]
            self._index.add_content(reply.content)
            self._context.scheduler.call_at(now_s + REPLY_TIMEOUT_S, self._check_reply, reply.content)

    def record_transmitted_content(self, content: bytes) -> None:
        copies = self._pop_copies(content)
        self._outcomes["forwarded"] += copies is not None
        # One transmission serves every copy that was waiting for it.
        alternative_ids = [
            self._alternative_ids.get(content),
            *(copy.alternative_id for copy in copies or ()),
        ]
        for alternative_id in filter(None, alternative_ids):
            self._alternative_times_s[alternative_id] = self._context.scheduler.now_s

    def record_discarded_content(self, gateway: str, content: bytes) -> None:
        for copy in self._pending.get(content, ()):
            copy.is_lost_in_modem |= copy.gateway == gateway

    def record_decoded_content(self, content: bytes) -> None:
        """Record that a relay, or the handheld itself, decoded a gateway's transmission of `content`."""
        self._decoding_times_s[content] = self._context.scheduler.now_s

    def check_deadlines(self) -> None:
        for content in list(self._pending):
            self._check_reply(content)

    def count_outcomes(self) -> dict[str, int]:
        others = Counter(undecided=len(self._pending), link_closed=self.contacts.closed_link_count)
        return dict(self._outcomes + others)

    def _record_result(self, gateway: str, result: DeliveryResult) -> None:
        """A retry delay is the airtime of the gateway's backlog, so a short one implies spare capacity."""
        delay_min_s = 8 * DEFERRAL_BACKLOG_BYTES / self._context.scenario.radio.bitrate_bps
        if result.result == Result.BUSY and result.retry_delay_s >= delay_min_s:
            for copy in self._list_copies(gateway):
                if copy.delivery_id == result.delivery_id:
                    copy.retry_at_s = self._context.scheduler.now_s + result.retry_delay_s

    def _list_copies(self, gateway: str) -> list[_Copy]:
        return [copy for copies in self._pending.values() for copy in copies if copy.gateway == gateway]

    def _is_stale(self, copy: _Copy, gateway: str) -> bool:
        """Return whether `gateway` read a member's reply after a pause that makes it look like a replay."""
        times_s = copy.received_at_s - STALE_PAUSE_S, copy.received_at_s - _SOCKET_READ_S
        round_trip_s = 4 * self._context.scenario.backbone.latency_s + _SOCKET_READ_S
        return (
            copy.gateway == gateway
            and copy.reply.is_from_member
            and copy.stamp_age_s + round_trip_s >= STALE_PAUSE_S
            and all(self._context.was_interrupted(gateway, time_s, time_s, "pause") for time_s in times_s)
        )

    def _is_repetition(self, reply: Reply, decoded: ChannelPacket) -> bool:
        """Return whether the outcome of this very delivery has been recorded already."""
        return decoded.delivery_id is not None and decoded.delivery_id == self._delivery_ids.get(
            reply.content
        )

    def _create_copy(
        self, reply: Reply, gateway: str, packet: BackbonePacket, decoded: ChannelPacket
    ) -> _Copy:
        now_s, flood_end_s = self._context.scheduler.now_s, self._flood_ends_s.get(reply.handheld, -math.inf)
        silence_s = now_s - max(flood_end_s, self._flood_times_s.get(reply.handheld, -math.inf))
        is_during_flood = (
            reply.is_anonymous and silence_s <= FLOOD_SILENCE_S and now_s <= flood_end_s + FLOOD_RECOVERY_S
        )
        if is_during_flood:
            self._flood_times_s[reply.handheld] = now_s
        has_no_replica = self._is_every_replica_lost(reply, gateway)
        return _Copy(
            reply,
            gateway,
            now_s,
            crc32(packet.body),
            decoded.delivery_id,
            has_no_replica,
            self._alternative_ids.get(reply.content),
            is_during_flood,
            now_s - decoded.sender_clock_s - self._clock_offsets_s.get(decoded.session_id, -math.inf),
        )

    def _pop_copies(self, content: bytes) -> list[_Copy] | None:
        if content in self._pending:
            self._index.remove_content(content)
        return self._pending.pop(content, None)

    def _check_reply(self, content: bytes) -> None:
        """Record the outcome of the reply with `content`, unless a gateway can still transmit it."""
        if not (copies := self._pending.get(content)):
            return
        # A fault at a gateway that has never known the handheld excuses nothing.
        known = [
            c for c in copies if (c.gateway, c.reply.handheld) in self.contacts.mention_times_s
        ] or copies
        if any(map(self._may_be_transmitted, known)):
            return
        outcome = next(filter(None, map(self._find_cause, known)), "dropped")
        self._outcomes[outcome] += 1
        self._pop_copies(content)
        if outcome == "dropped":
            copy = known[0]
            detail = f"dropped a reply for {copy.reply.handheld} that arrived at {copy.received_at_s:.2f} s"
            if copy.recipient:
                detail += f": it went to {copy.recipient} and reached no gateway again"
            self._context.record_violation("P5", copy.gateway, detail)

    def _may_be_transmitted(self, copy: _Copy) -> bool:
        context, load = self._context, self.loads[copy.gateway]
        now_s = context.scheduler.now_s
        age_s = now_s - copy.reply.arrived_at_s
        if copy.retry_at_s is not None:
            return now_s < copy.retry_at_s + REPLY_TIMEOUT_S
        if age_s >= QUEUED_REPLY_TIMEOUT_S:
            return False
        if copy.recipient:
            return age_s < REPLY_TIMEOUT_S or now_s < copy.handed_at_s + _BACKBONE_TRANSIT_S
        if copy.missing_at_s is not None:
            return not load.is_modem_flushed(copy.missing_at_s, now_s)
        is_moving = now_s < max(load.transmitted_at_s, copy.received_at_s) + REPLY_TIMEOUT_S
        return is_moving or context.scenario.radio.duty_cycle_percent < 100

    def _find_cause(self, copy: _Copy) -> str | None:
        """Return what excuses a reply that no gateway has transmitted."""
        reply, context = copy.reply, self._context
        # Another coordinator's reply to the same copy of a message for command is as good as this one.
        alternative_s = self._alternative_times_s.get(self._alternative_ids.get(reply.content), -math.inf)
        decoded_at_s = self._decoding_times_s.get(reply.content, -math.inf)
        if max(alternative_s, decoded_at_s) >= reply.arrived_at_s - REPLY_TIMEOUT_S:
            return "duplicate"
        if copy.retry_at_s is not None:
            return "deferred"
        held_until_s = min(copy.missing_at_s or math.inf, context.scheduler.now_s)
        if copy.is_lost_in_modem or context.was_interrupted(
            copy.gateway, copy.received_at_s, held_until_s, "crash", "pause"
        ):
            return "gateway_down"
        if self._was_backbone_down(copy):
            return "backbone_down"
        if copy.has_no_replica:
            return "no_replica"
        if copy.is_during_flood:
            return "targeted_flood"
        if self._is_unreachable(copy, held_until_s):
            return "unreachable"
        if reply.is_from_member or copy.recipient:
            return None
        load = self.loads[copy.gateway]
        if load.outsider_airtime.consume_stranger_control(reply.handheld, copy.body_checksum):
            return "stranger_link_control"
        return "congested" if load.consume_refusal(copy.body_checksum, copy.received_at_s) else None

    def _was_backbone_down(self, copy: _Copy) -> bool:
        """Return whether either end was disconnected when the reply had to go to another node."""
        next_node = copy.recipient or copy.reply.server
        sent_at_s = copy.handed_at_s if copy.recipient else copy.received_at_s
        interval_s = sent_at_s - RECONNECTION_S, sent_at_s + _BACKBONE_TRANSIT_S
        return next_node != copy.gateway and (
            self._context.was_interrupted(copy.gateway, sent_at_s, interval_s[1], "uplink_outage")
            or self._context.was_hub_down(copy.gateway, sent_at_s, interval_s[1])
            or self._context.was_interrupted(next_node, *interval_s, *INTERRUPTIONS)
        )

    def _is_every_replica_lost(self, reply: Reply, gateway: str) -> bool:
        """Return whether the gateway lost its disk after the contact and no peer could supply a replica."""
        get_end_s = self._context.get_interruption_end_s
        # A member's reply needs only the handheld's own entry, which any of its packets restores.
        learned_at_s = self.contacts.mention_times_s.get((gateway, reply.handheld), math.inf)
        if not reply.is_from_member:
            learned_at_s = min(learned_at_s, reply.contacted_at_s)
        loss_s = get_end_s(gateway, "disk_loss")
        return loss_s >= learned_at_s and (
            get_end_s(gateway, "uplink_outage") >= loss_s - REPLICATION_S
            or all(get_end_s(name, *INTERRUPTIONS) >= loss_s - REPLICATION_S for name in self.loads)
        )

    def _is_unreachable(self, copy: _Copy, held_until_s: float) -> bool:
        """Return whether the handheld had no radio path to the gateway that it last spoke through.

        Only the times count at which the reply arrived and at which it was given up.
        """
        reply = copy.reply
        return not all(
            self._context.topology.has_path(
                reply.handheld, reply.server, max(reply.served_at_s, end_s - ROUTE_REPAIR_S), end_s
            )
            for end_s in (copy.received_at_s, held_until_s)
        )
