"""Proofs and other replies that wait until the network accepts them."""

import math

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.envelope import Label
from ridgemesh.crypto.roster import Member
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.records import Record, encode_record
from ridgemesh.messaging.network import POLL_INTERVAL_S

_REPLY_COUNT_MAX = 256
_REPLY_LIFETIME_S = 60.0


def create_record_packet(
    context: MessagingContext, recipient: Member, record: Record, is_emergency: bool
) -> Packet:
    key = context.get_pairwise_keys(recipient.address).send_key
    envelope = key.encrypt_envelope(encode_record(record), Label.PROMPT)
    return Packet(PacketKind.MESSAGE, context.short_address, recipient.short_address, envelope, is_emergency)


class ReplyQueue:
    """A reply that does not fit, or that expires, is dropped: its recipient's retry causes another."""

    def __init__(self, context: MessagingContext) -> None:
        self.timer_s = math.inf
        self._context = context
        self._deadlines_s: dict[Packet, float] = {}

    def send_reply(self, packet: Packet, now_s: float) -> None:
        if not self._context.offer_packet(packet, now_s) and len(self._deadlines_s) < _REPLY_COUNT_MAX:
            self._deadlines_s[packet] = now_s + _REPLY_LIFETIME_S
            self.timer_s = min(self.timer_s, now_s + POLL_INTERVAL_S)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s:
            self._deadlines_s = {
                packet: deadline_s
                for packet, deadline_s in self._deadlines_s.items()
                if now_s < deadline_s and not self._context.offer_packet(packet, now_s)
            }
            self.timer_s = now_s + POLL_INTERVAL_S if self._deadlines_s else math.inf
