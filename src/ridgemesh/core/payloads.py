"""Payloads that a handheld and its gateway exchange: control, outsiders' packets and links.

A handheld sends them to `UPLINK_ADDRESS` and receives them from it. docs/internals/lxmf.md has the layouts.
"""

from contextlib import suppress
from enum import IntEnum
from typing import Any, NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.sizes import ADDRESS_BYTES, PUBLIC_KEY_BYTES, SIGNATURE_BYTES

COMMAND_ADDRESS = 0x1FFF  # As a destination, every coordinator. No roster assigns this short address.
PREFIX_BYTES = 4  # Names an address, packet hash or link id that the receiver already holds.


class RefusalReason(IntEnum):
    TABLE_FULL = 0
    QUOTA_EXCEEDED = 1
    STORAGE_FAILED = 2
    UNKNOWN_PREFIX = 3
    ROUTE_LOST = 4  # The backbone may have lost the packet or its proof. `prefix` is of its hash or link id.


class AnnounceRequest(NamedTuple):
    """To a handheld: answer with `sign_announce`. `attempt` only makes retries differ."""

    attempt: int


class AnnounceReply(NamedTuple):
    """From a handheld: the parts of its announce that the roster lacks."""

    emitted_s: int
    signature: bytes
    instance_id: bytes = b""  # Only in the first of each boot. It distinguishes two copies of one handheld.


class PathRequest(NamedTuple):
    """From a handheld: fetch the public key of `address`. The handheld retries."""

    address: bytes


class SenderLookup(PathRequest):
    """From a handheld: it only verifies a message from `address`, so the entry can end with the answer."""


class PathResponse(NamedTuple):
    """To a handheld: a stranger's key, which `compute_address` binds to the requested address."""

    public_key: bytes


class PathAnnounce(NamedTuple):
    """To a handheld: a whole announce, so that a gateway cannot forge its ratchet or app_data.

    `suffix` is the part of the announce body that follows the name hash.
    """

    has_ratchet: int
    public_key: bytes
    suffix: bytes


class Refusal(NamedTuple):
    """To a handheld: its packet for the address or link id that starts with `prefix` was not forwarded."""

    reason: int
    retry_after_s: int
    prefix: bytes


class OutboundData(NamedTuple):
    """From an endpoint: the body of a single DATA packet (flags 0, context 0) for `address`."""

    address: bytes
    body: bytes


class CompactData(NamedTuple):
    """From a handheld: an `OutboundData` after `omit_iv`. The IV's key is the authority's public key."""

    address: bytes
    body: bytes


class PrefixedData(NamedTuple):
    """From a handheld: a `CompactData` for the only whitelisted remote address with `prefix`."""

    prefix: bytes
    body: bytes


class InboundData(NamedTuple):
    """To a handheld: the body of a single DATA packet for its own address, after `truncate_mac`."""

    body: bytes


class OutboundProof(NamedTuple):
    """From a handheld: its signature of the packet whose hash starts with the 16 bytes `truncated_hash`."""

    truncated_hash: bytes
    signature: bytes


class InboundProof(NamedTuple):
    """To a handheld: an unverified signature of its packet whose hash starts with `hash_prefix`."""

    hash_prefix: bytes
    signature: bytes


class OutboundLinkRequest(NamedTuple):
    """From a handheld: the body of a link request for `address`."""

    address: bytes
    body: bytes


class InboundLinkRequest(NamedTuple):
    """To a handheld: the body of a link request for its own address."""

    body: bytes


class LinkAccept(NamedTuple):
    """From a handheld: the body of the link proof that answers an `InboundLinkRequest`."""

    link_id: bytes
    body: bytes


class LinkData(NamedTuple):
    """In either direction: a DATA packet of a link. The gateway sends and answers all keepalives."""

    link_prefix: bytes
    context: int
    body: bytes


class LinkProof(NamedTuple):
    """In either direction: a PROOF packet of a link. Context 0xFF answers an `OutboundLinkRequest`."""

    link_prefix: bytes
    context: int
    body: bytes


Payload = (
    AnnounceRequest
    | AnnounceReply
    | PathRequest
    | PathResponse
    | PathAnnounce
    | Refusal
    | OutboundData
    | CompactData
    | PrefixedData
    | InboundData
    | OutboundProof
    | InboundProof
    | OutboundLinkRequest
    | InboundLinkRequest
    | LinkAccept
    | LinkData
    | LinkProof
)


class _Field(NamedTuple):
    size_bytes: int | None  # None extends to the end of the payload.
    is_integer: bool = False


class _Layout(NamedTuple):
    kind: PacketKind
    is_outbound: bool | None  # None applies to both directions.
    type_code: bytes  # Empty where kind and direction identify the type.
    fields: tuple[_Field, ...]


_UINT8, _UINT16, _UINT32 = (_Field(size_bytes, True) for size_bytes in (1, 2, 4))
_ADDRESS, _PREFIX, _SIGNATURE, _BODY = map(_Field, (ADDRESS_BYTES, PREFIX_BYTES, SIGNATURE_BYTES, None))
_LAYOUTS: dict[type[Payload], _Layout] = {
    AnnounceRequest: _Layout(PacketKind.GATEWAY_CONTROL, False, b"\0", (_UINT8,)),
    AnnounceReply: _Layout(PacketKind.GATEWAY_CONTROL, True, b"\0", (_UINT32, _SIGNATURE, _BODY)),
    PathRequest: _Layout(PacketKind.GATEWAY_CONTROL, True, b"\1", (_ADDRESS,)),
    SenderLookup: _Layout(PacketKind.GATEWAY_CONTROL, True, b"\3", (_ADDRESS,)),
    PathResponse: _Layout(PacketKind.GATEWAY_CONTROL, False, b"\1", (_Field(PUBLIC_KEY_BYTES),)),
    Refusal: _Layout(PacketKind.GATEWAY_CONTROL, False, b"\2", (_UINT8, _UINT16, _PREFIX)),
    PathAnnounce: _Layout(
        PacketKind.GATEWAY_CONTROL, False, b"\x10", (_UINT8, _Field(PUBLIC_KEY_BYTES), _BODY)
    ),
    OutboundData: _Layout(PacketKind.OUTSIDER_DATA, True, b"\0", (_ADDRESS, _BODY)),
    PrefixedData: _Layout(PacketKind.OUTSIDER_DATA, True, b"\1", (_PREFIX, _BODY)),
    CompactData: _Layout(PacketKind.OUTSIDER_DATA, True, b"\2", (_ADDRESS, _BODY)),
    InboundData: _Layout(PacketKind.OUTSIDER_DATA, False, b"", (_BODY,)),
    OutboundProof: _Layout(PacketKind.OUTSIDER_PROOF, True, b"", (_ADDRESS, _SIGNATURE)),
    InboundProof: _Layout(PacketKind.OUTSIDER_PROOF, False, b"", (_PREFIX, _SIGNATURE)),
    OutboundLinkRequest: _Layout(PacketKind.LINK, True, b"\0", (_ADDRESS, _BODY)),
    InboundLinkRequest: _Layout(PacketKind.LINK, False, b"\0", (_BODY,)),
    LinkAccept: _Layout(PacketKind.LINK, True, b"\1", (_ADDRESS, _BODY)),
    LinkData: _Layout(PacketKind.LINK, None, b"\2", (_PREFIX, _UINT8, _BODY)),
    LinkProof: _Layout(PacketKind.LINK, None, b"\3", (_PREFIX, _UINT8, _BODY)),
}


def create_outbound_packet(source: int, payload: Payload, is_emergency: bool = False) -> Packet:
    """Return the packet that carries `payload` from the handheld `source` to its gateway."""
    layout = _LAYOUTS[type(payload)]
    assert layout.is_outbound is not False, f"a handheld cannot send {type(payload).__name__}"
    return Packet(layout.kind, source, UPLINK_ADDRESS, _encode_payload(layout, payload), is_emergency)


def create_inbound_packet(destination: int, payload: Payload, is_emergency: bool = False) -> Packet:
    """Return the packet that carries `payload` from a gateway to the handheld `destination`."""
    layout = _LAYOUTS[type(payload)]
    assert layout.is_outbound is not True, f"a gateway cannot send {type(payload).__name__}"
    return Packet(layout.kind, UPLINK_ADDRESS, destination, _encode_payload(layout, payload), is_emergency)


def parse_payload(packet: Packet) -> Payload:
    """Decode a GATEWAY_CONTROL, OUTSIDER_DATA, OUTSIDER_PROOF or LINK packet of either direction."""
    is_outbound = packet.destination == UPLINK_ADDRESS
    for payload_type, layout in _LAYOUTS.items():
        if (
            layout.kind == packet.kind
            and layout.is_outbound in (None, is_outbound)
            and packet.payload.startswith(layout.type_code)
        ):
            return payload_type(*_parse_fields(layout, packet.payload))
    raise MalformedPacketError(f"unknown type {packet.payload[:1].hex()!r} for packet kind {packet.kind}")


def _encode_payload(layout: _Layout, values: tuple[Any, ...]) -> bytes:
    parts = [layout.type_code]
    for field, value in zip(layout.fields, values, strict=True):
        parts.append(value.to_bytes(field.size_bytes) if field.is_integer else value)
        assert field.size_bytes in (None, len(parts[-1])), f"{value!r} does not have {field.size_bytes} bytes"
    return b"".join(parts)


def _parse_fields(layout: _Layout, data: bytes) -> list[Any]:
    values: list[Any] = []
    offset = len(layout.type_code)
    for field in layout.fields:
        end = max(offset, len(data)) if field.size_bytes is None else offset + field.size_bytes
        values.append(int.from_bytes(data[offset:end]) if field.is_integer else data[offset:end])
        offset = end
    if offset != len(data):
        raise MalformedPacketError(f"{layout.kind.name} payload has {len(data)} bytes, expected {offset}")
    return values


def is_outsider_contact(packet: Packet) -> bool:
    """Return whether a handheld's `packet` is a message or a link request for an outsider."""
    with suppress(MalformedPacketError):
        if packet.kind is PacketKind.LINK:
            return isinstance(parse_payload(packet), OutboundLinkRequest)
    return packet.kind is PacketKind.OUTSIDER_DATA
