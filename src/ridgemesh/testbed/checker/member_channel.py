"""Everything that the checker knows about the format of members' backbone packets."""

from typing import NamedTuple

from ridgemesh.backbone.member_packet import CONTROL_SOURCE, MemberPacketCodec
from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.testbed.district import District, create_random


class ChannelPacket(NamedTuple):
    plaintext: bytes  # The checker searches it for the radio payloads that a gateway hands on or returns.
    member_packet: Packet | None = None  # A message or proof, with its final destination.
    is_tagged: bool = False  # False for an outsider's packet, whose `plaintext` is its body.


class MemberChannelDecoder:
    def __init__(self, district: District) -> None:
        self._short_addresses = {member.address: member.short_address for member in district.roster}
        self._codec = MemberPacketCodec(district.district_key, 0, create_random(0, "checker"))
        self._codec.set_district_keys([district.district_key, derive_district_key(district.authority, 1)])

    def decode_packet(self, packet: BackbonePacket) -> ChannelPacket:
        decoded = self._codec.decode_body(packet.destination, packet.body)
        if decoded is None:
            return ChannelPacket(packet.body)
        content, destination = decoded[0], self._short_addresses.get(packet.destination)
        if destination is None or content.source == CONTROL_SOURCE:
            return ChannelPacket(packet.body, is_tagged=True)
        kind = PacketKind.PROOF if content.is_proof else PacketKind.MESSAGE
        return ChannelPacket(packet.body, Packet(kind, content.source, destination, content.payload), True)
