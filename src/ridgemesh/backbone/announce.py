"""Announces: signed statements that bind an address to its public key."""

from hashlib import sha256
from typing import NamedTuple

from ridgemesh.backbone.packet import BackbonePacket, Context, DestinationType, PacketType
from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.identity import (
    DELIVERY_NAME_HASH,
    KEY_BYTES,
    NAME_HASH_BYTES,
    Identity,
    compute_address,
    verify_signature,
)

NONCE_BYTES = 5
EMISSION_TIME_BYTES = 5

_BLOB_OFFSET = PUBLIC_KEY_BYTES + NAME_HASH_BYTES
_RATCHET_OFFSET = _BLOB_OFFSET + NONCE_BYTES + EMISSION_TIME_BYTES


class Announce(NamedTuple):
    address: bytes
    public_key: bytes
    name_hash: bytes
    blob: bytes  # nonce, emission time
    ratchet: bytes | None
    signature: bytes
    app_data: bytes

    @property
    def emission_time_s(self) -> int:
        return int.from_bytes(self.blob[NONCE_BYTES:])

    @property
    def signed_bytes(self) -> bytes:
        return self.address + self._encode_prefix() + self.app_data

    def is_valid(self) -> bool:
        return self.address == compute_address(self.public_key, self.name_hash) and verify_signature(
            self.public_key, self.signature, self.signed_bytes
        )

    def to_packet(self, hop_count: int = 0, is_path_response: bool = False) -> BackbonePacket:
        """Return the packet. A hub installs the path of a path response but does not rebroadcast it."""
        return BackbonePacket(
            PacketType.ANNOUNCE,
            self.address,
            self._encode_prefix() + self.signature + self.app_data,
            context=Context.PATH_RESPONSE if is_path_response else Context.NONE,
            hop_count=hop_count,
            has_ratchet=self.ratchet is not None,
        )

    def _encode_prefix(self) -> bytes:
        return self.public_key + self.name_hash + self.blob + (self.ratchet or b"")


class AppData(NamedTuple):
    """What an LXMF destination announces about itself."""

    display_name: str | None = None
    stamp_cost: int | None = None


def assemble_announce(
    public_key: bytes,
    emission_time_s: int,
    signature: bytes,
    app_data: bytes = b"",
    ratchet: bytes | None = None,
) -> Announce:
    """Rebuild the result of `create_announce` from its parts, without verifying `signature`.

    The nonce is derived from the other fields, so that it need not cross the radio.
    """
    emission_time = emission_time_s.to_bytes(EMISSION_TIME_BYTES)
    blob = sha256(public_key + emission_time + app_data).digest()[:NONCE_BYTES] + emission_time
    address = compute_address(public_key)
    return Announce(address, public_key, DELIVERY_NAME_HASH, blob, ratchet, signature, app_data)


def create_announce(
    identity: Identity, emission_time_s: int, app_data: bytes = b"", ratchet: bytes | None = None
) -> Announce:
    announce = assemble_announce(identity.public_key, emission_time_s, b"", app_data, ratchet)
    return announce._replace(signature=identity.sign(announce.signed_bytes))


def parse_announce(packet: BackbonePacket) -> Announce:
    """Parse `packet` and verify its address and signature, or raise `MalformedPacketError`."""
    body = packet.body
    signature_offset = _RATCHET_OFFSET + (KEY_BYTES if packet.has_ratchet else 0)
    app_data_offset = signature_offset + SIGNATURE_BYTES
    announce = Announce(
        packet.destination,
        body[:PUBLIC_KEY_BYTES],
        body[PUBLIC_KEY_BYTES:_BLOB_OFFSET],
        body[_BLOB_OFFSET:_RATCHET_OFFSET],
        body[_RATCHET_OFFSET:signature_offset] or None,
        body[signature_offset:app_data_offset],
        body[app_data_offset:],
    )
    if (
        packet.packet_type != PacketType.ANNOUNCE
        or packet.destination_type != DestinationType.SINGLE
        or not announce.is_valid()
    ):
        raise MalformedPacketError(f"announce for {packet.destination.hex()} failed verification")
    return announce


def encode_app_data(display_name: str | None, stamp_cost: int | None = None) -> bytes:
    if display_name is None and stamp_cost is None:
        return b""
    return pack_value([None if display_name is None else display_name.encode(), stamp_cost])


def parse_app_data(app_data: bytes) -> AppData:
    """Decode an array or a bare UTF-8 name. A missing or invalid element becomes None."""
    if not app_data:
        return AppData()
    if app_data[0] & 0xF0 != 0x90 and app_data[0] != 0xDC:
        return AppData(app_data.decode(errors="replace"))
    try:
        elements: list[object] = unpack_value(app_data)
    except MalformedPacketError:
        return AppData()
    name, stamp_cost = [*elements, None, None][:2]
    return AppData(
        name.decode(errors="replace") if isinstance(name, bytes) else None,
        stamp_cost if type(stamp_cost) is int and 0 < stamp_cost < 256 else None,
    )
