"""Everything that the checker knows about the format of members' backbone packets."""

from typing import NamedTuple

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.backbone.member_codec import (
    CLOCK_TICKS_PER_S,
    BodyType,
    DistrictCodec,
    decrypt_message,
    derive_pairwise_key,
)
from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.core.radio_packet import Packet
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.gateway.peers.messages import (
    MEMBER_KINDS,
    DeliveryFlag,
    DeliveryResult,
    parse_delivery,
    parse_result,
)
from ridgemesh.testbed.scenario.district import ScenarioDistrict

_KEY_EPOCH_COUNT = 3  # A run that replaces the district key more often gets false violations.


class ChannelPacket(NamedTuple):
    plaintext: bytes  # The checker searches it for the radio payloads that a gateway hands on or returns.
    member_packet: Packet | None = None  # A message or proof, with its final destination.
    is_tagged: bool = False  # False for an outsider's packet, whose `plaintext` is its body.
    # Shared by the replies to a message for command, of which one is needed.
    alternative_id: int | None = None
    delivery_id: int | None = None  # Shared by a sender's repetitions on the backbone, but not by a retry.
    result: DeliveryResult | None = None
    origin: int = 0  # The sender of a message that is neither a delivery nor its result.
    session_id: int = 0  # Of the boot in which the sender stamped `member_packet`.
    sender_clock_s: float = 0  # In that stamp.

    @property
    def is_radio_message(self) -> bool:
        return self.plaintext[:1] == bytes([MessageType.RADIO])


class MemberChannelDecoder:
    def __init__(self, district: ScenarioDistrict) -> None:
        self._roster = district.roster
        self._identities = {identity.address: identity for identity in district.identities.values()}
        self._codec = DistrictCodec(
            [derive_district_key(district.authority, epoch) for epoch in range(_KEY_EPOCH_COUNT)]
        )
        self._decode_cached_body = cache_in_simulation(2048)(self._decode_body)  # Both ends see a packet.

    def decode_packet(self, packet: BackbonePacket) -> ChannelPacket:
        return self._decode_cached_body(packet.destination, packet.body)

    def _decode_body(self, destination: bytes, body: bytes) -> ChannelPacket:
        decoded = self._codec.decode_body(destination, body)
        if decoded is None:
            return ChannelPacket(body)
        stamp, ciphertext = decoded
        origin, recipient = self._roster.get_member(stamp.origin), self._identities.get(destination)
        if not (ciphertext and origin and recipient):
            return ChannelPacket(b"", is_tagged=True)
        key = derive_pairwise_key(recipient, origin.public_key)
        plaintext = decrypt_message(key, destination, stamp, ciphertext)
        if stamp.body_type == BodyType.MESSAGE and plaintext[:1] == bytes([MessageType.DELIVERY]):
            delivery = parse_delivery(plaintext[1:])
            if delivery.packet.kind in MEMBER_KINDS:
                alternative_id = delivery.delivery_id if delivery.flags & DeliveryFlag.ALTERNATIVE else None
                return ChannelPacket(
                    plaintext,
                    delivery.packet,
                    True,
                    alternative_id,
                    delivery.delivery_id,
                    session_id=stamp.session_id,
                    sender_clock_s=stamp.clock_ticks / CLOCK_TICKS_PER_S,
                )
            return ChannelPacket(plaintext, is_tagged=True, delivery_id=delivery.delivery_id)
        if stamp.body_type == BodyType.MESSAGE and plaintext[:1] == bytes([MessageType.DELIVERY_RESULT]):
            return ChannelPacket(plaintext, is_tagged=True, result=parse_result(plaintext[1:]))
        return ChannelPacket(plaintext, is_tagged=True, origin=stamp.origin)
