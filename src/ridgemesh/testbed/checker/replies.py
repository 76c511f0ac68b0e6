"""P5: a reply that reaches a gateway must be transmitted by that gateway or by a peer that it is handed to.

A missing reply is a violation unless the scenario or the medium shows a cause that no gateway could avoid.
Such replies are counted by that cause.
"""

import math
from collections import Counter
from dataclasses import dataclass

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.checker.contacts import ContactLog, Reply
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.member_channel import ChannelPacket
from ridgemesh.testbed.checker.radio_load import RadioLoad

REPLY_TIMEOUT_S = 120  # A message that waits longer is late.
BUSY_REPLY_TIMEOUT_S = 600
FLOOD_RECOVERY_S = 240  # Replies look like junk, so only a long silence shows that a flood has ended.
RECOVERY_S = 60  # After an interruption, a node reconnects and refreshes its replicas within this time.

_INTERRUPTIONS = ("crash", "pause", "uplink_outage")


@dataclass(slots=True)
class _Copy:
    """The arrival at one gateway of a reply that has not been transmitted yet."""

    reply: Reply  # As of the first copy.
    gateway: str
    received_at_s: float
    has_no_replica: bool
    recipient: str | None = None  # The node to which `gateway` has handed or returned it.


class ReplyChecker:
    def __init__(self, context: CheckContext) -> None:
        self.contacts = ContactLog(context)
        self.loads = {name: RadioLoad() for name in context.scenario.get_names(Role.GATEWAY)}
        self._context = context
        self._names = {identity.address: name for name, identity in context.district.identities.items()}
        self._outcomes: Counter[str] = Counter()
        self._pending: dict[bytes, list[_Copy]] = {}  # By content.
        self._decoding_times_s: dict[bytes, float] = {}  # By content.
        self._alternative_ids: dict[bytes, tuple[int, int]] = {}  # By content; with the handheld.
        self._alternative_times_s: dict[tuple[int, int] | None, float] = {}  # Of transmission, by id.
        self._delivery_ids: dict[bytes, int | None] = {}  # By content; of the arrival that made it pending.
        self._flood_ends_s: dict[str, float] = {}  # By handheld.

    def record_flood(self, handheld: str, end_s: float) -> None:
        self._flood_ends_s[handheld] = max(end_s, self._flood_ends_s.get(handheld, end_s))

    def record_outbound_packet(self, gateway: str, packet: BackbonePacket, decoded: ChannelPacket) -> None:
        self.contacts.record_outbound_packet(gateway, packet, decoded)
        for copy in self._find_copies(decoded.plaintext):
            if copy.gateway == gateway:
                now_s = self._context.scheduler.now_s
                if not copy.recipient and self.loads[gateway].was_congested(copy.received_at_s, now_s):
                    # The wait in a congested queue does not count against the next gateway.
                    arrived_at_s = copy.reply.arrived_at_s + now_s - copy.received_at_s
                    copy.reply = copy.reply._replace(arrived_at_s=arrived_at_s)
                copy.recipient = self._names.get(packet.destination)

    def record_inbound_packet(self, gateway: str, packet: BackbonePacket, decoded: ChannelPacket) -> None:
        now_s = self._context.scheduler.now_s
        if decoded.member_packet and decoded.alternative_id is not None:
            alternative_id = decoded.member_packet.destination, decoded.alternative_id
            self._alternative_ids[decoded.member_packet.payload] = alternative_id
        reply = self.contacts.find_reply(gateway, packet, decoded)
        if copies := self._find_copies(decoded.plaintext):
            # This gateway is now responsible instead of those that handed the reply on.
            copies[:] = [*(c for c in copies if not c.recipient), self._create_copy(copies[0].reply, gateway)]
        elif reply and not self._is_repetition(reply, decoded):
            self._delivery_ids[reply.content] = decoded.delivery_id
            self._pending[reply.content] = [self._create_copy(reply, gateway)]
            self._context.scheduler.call_at(now_s + REPLY_TIMEOUT_S, self.check_deadlines)

    def record_transmitted_content(self, content: bytes) -> None:
        self._outcomes["forwarded"] += self._pending.pop(content, None) is not None
        if content in self._alternative_ids:
            self._alternative_times_s[self._alternative_ids[content]] = self._context.scheduler.now_s

    def record_decoded_content(self, content: bytes) -> None:
        """Record that a relay, or the handheld itself, decoded a gateway's transmission of `content`."""
        self._decoding_times_s[content] = self._context.scheduler.now_s

    def check_deadlines(self) -> None:
        for content, copies in list(self._pending.items()):
            outcome: str | None = "dropped"
            # A fault at a gateway that has never known the handheld excuses nothing.
            known = [c for c in copies if (c.gateway, c.reply.handheld) in self.contacts.mention_times_s]
            for copy_outcome in map(self._classify_copy, known or copies):
                if copy_outcome != "dropped" and (outcome := copy_outcome):
                    break
            if outcome:
                self._record_outcome(self._pending.pop(content)[0], outcome)

    def count_outcomes(self) -> dict[str, int]:
        return dict(self._outcomes + Counter(undecided=len(self._pending)))

    def _is_repetition(self, reply: Reply, decoded: ChannelPacket) -> bool:
        """Return whether the outcome of this very delivery has been recorded already."""
        return decoded.delivery_id is not None and decoded.delivery_id == self._delivery_ids.get(
            reply.content
        )

    def _create_copy(self, reply: Reply, gateway: str) -> _Copy:
        return _Copy(
            reply, gateway, self._context.scheduler.now_s, self._is_every_replica_lost(reply, gateway)
        )

    def _find_copies(self, plaintext: bytes) -> list[_Copy]:
        return next((copies for content, copies in self._pending.items() if content in plaintext), [])

    def _record_outcome(self, copy: _Copy, outcome: str) -> None:
        self._outcomes[outcome] += 1
        if outcome == "dropped":
            detail = f"dropped a reply for {copy.reply.handheld} that arrived at {copy.received_at_s:.2f} s"
            if copy.recipient:
                detail += f": it went to {copy.recipient} and reached no gateway again"
            self._context.record_violation("P5", copy.gateway, detail)

    def _classify_copy(self, copy: _Copy) -> str | None:
        """Return the outcome of a reply that no gateway has transmitted, or None if one still can."""
        reply, load, now_s = copy.reply, self.loads[copy.gateway], self._context.scheduler.now_s
        may_be_queued = not copy.recipient and load.queue_empty_at_s <= copy.received_at_s
        if now_s < reply.arrived_at_s + REPLY_TIMEOUT_S and (may_be_queued or copy.recipient):
            return None
        if cause := self._find_external_cause(copy):
            return cause
        if copy.recipient or not load.was_congested(copy.received_at_s, now_s):
            return "dropped"
        is_exempt = reply.is_from_member or load.had_room(copy.received_at_s, now_s)
        refusal_names = ["radio_unavailable"] + ([] if is_exempt else ["rate_limited"])
        if load.consume_loss(refusal_names, copy.received_at_s, reply.arrived_at_s + REPLY_TIMEOUT_S):
            return "congested"
        return None if may_be_queued and now_s < reply.arrived_at_s + BUSY_REPLY_TIMEOUT_S else "dropped"

    def _find_external_cause(self, copy: _Copy) -> str | None:
        reply, get_end_s = copy.reply, self._context.get_interruption_end_s
        # Another coordinator's reply to the same copy of a message for command is as good as this one.
        alternative_s = self._alternative_times_s.get(self._alternative_ids.get(reply.content), -math.inf)
        decoded_at_s = self._decoding_times_s.get(reply.content, -math.inf)
        if max(alternative_s, decoded_at_s) >= reply.arrived_at_s - REPLY_TIMEOUT_S:
            return "duplicate"
        if get_end_s(copy.gateway, "crash", "pause") > copy.received_at_s:
            return "gateway_down"
        next_node = copy.recipient or reply.server
        if next_node != copy.gateway and (
            get_end_s(copy.gateway, "uplink_outage") > copy.received_at_s
            or get_end_s(next_node, *_INTERRUPTIONS) >= copy.received_at_s - RECOVERY_S
        ):
            return "backbone_down"
        if copy.has_no_replica:
            return "no_replica"
        flood_end_s = self._flood_ends_s.get(reply.handheld, -math.inf)
        if reply.is_anonymous and flood_end_s >= reply.arrived_at_s - FLOOD_RECOVERY_S:
            return "targeted_flood"
        return "unreachable" if self._is_unreachable(copy) else None

    def _is_every_replica_lost(self, reply: Reply, gateway: str) -> bool:
        """Return whether the gateway lost its disk after the contact and no peer could supply a replica."""
        get_end_s = self._context.get_interruption_end_s
        # A member's reply needs only the handheld's own entry, which any of its packets restores.
        learned_at_s = self.contacts.mention_times_s.get((gateway, reply.handheld), math.inf)
        if not reply.is_from_member:
            learned_at_s = min(learned_at_s, reply.contacted_at_s)
        loss_s = get_end_s(gateway, "disk_loss")
        return loss_s >= learned_at_s and (
            get_end_s(gateway, "uplink_outage") >= loss_s - RECOVERY_S
            or all(get_end_s(name, *_INTERRUPTIONS) >= loss_s - RECOVERY_S for name in self.loads)
        )

    def _is_unreachable(self, copy: _Copy) -> bool:
        """Return whether the handheld lost its radio path to the gateway that it last spoke through."""
        reply, context = copy.reply, self._context
        start_s = max(reply.served_at_s, reply.arrived_at_s - REPLY_TIMEOUT_S)
        return not context.topology.has_path(reply.handheld, reply.server, start_s, context.scheduler.now_s)
