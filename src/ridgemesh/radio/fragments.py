"""Splitting of long packets where they enter the radio network, and reassembly where they leave it."""

import struct
from collections.abc import Iterable
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.radio.link.queue import PacketQueue, compute_digest
from ridgemesh.radio.wire.frame import Hop, needs_escape

_HEADER = struct.Struct(">B2sB")  # packet kind, transfer id, index and count - 1 in 4 bits each
_REASSEMBLY_BYTES = 1024  # The largest packet at the smallest MTU, or the first halves of six others.
_OUTSIDER_REPLY_KINDS = PacketKind.OUTSIDER_DATA, PacketKind.OUTSIDER_PROOF, PacketKind.LINK


class Fragment(NamedTuple):
    kind: PacketKind
    transfer_id: bytes
    fragment_index: int
    fragment_count: int
    data: bytes


def _compute_transfer_id(packet: Packet) -> bytes:
    if packet.kind is PacketKind.GROUP:  # Relays change both addresses in their copies.
        packet = packet._replace(source=0, destination=0)
    return compute_digest(packet, False)[:2]


def fragment_packet(packet: Packet, payload_bytes_max: int) -> list[Packet]:
    """Return `packet` if its payload fits `payload_bytes_max`, or else fragments of similar size."""
    if len(packet.payload) + needs_escape(packet) <= payload_bytes_max:
        return [packet]
    fragment_count = -(-len(packet.payload) // (payload_bytes_max - _HEADER.size))
    size_bytes = -(-len(packet.payload) // fragment_count)
    assert fragment_count <= 16
    transfer_id = _compute_transfer_id(packet)
    return [
        packet._replace(
            kind=PacketKind.FRAGMENT,
            payload=_HEADER.pack(packet.kind, transfer_id, index << 4 | fragment_count - 1)
            + packet.payload[index * size_bytes : (index + 1) * size_bytes],
        )
        for index in range(fragment_count)
    ]


def get_whole_kind(packet: Packet) -> int:
    """Return the kind of `packet`, or of the packet that it is a fragment of."""
    return packet.payload[0] if packet.kind is PacketKind.FRAGMENT and packet.payload else packet.kind


def split_fragment(packet: Packet) -> Fragment:
    try:
        kind, transfer_id, position = _HEADER.unpack_from(packet.payload)
        data = packet.payload[_HEADER.size :]
        return Fragment(PacketKind(kind), transfer_id, position >> 4, (position & 0x0F) + 1, data)
    except (struct.error, ValueError) as error:
        raise MalformedPacketError(f"invalid fragment header: {error}") from error


def list_outsider_packets(parts: Iterable[Packet]) -> list[Packet]:
    """Return the outsiders' packets that `parts`, which are for one handheld, contain in full."""
    transfers: dict[bytes, dict[int, bytes]] = {}
    packets = []
    for packet in parts:
        if packet.kind is PacketKind.FRAGMENT:
            fragment = split_fragment(packet)
            pieces = transfers.setdefault(fragment.transfer_id, {})
            pieces[fragment.fragment_index] = fragment.data
            if len(pieces) < fragment.fragment_count:
                continue
            packet = packet._replace(
                kind=fragment.kind, payload=b"".join(map(pieces.__getitem__, sorted(pieces)))
            )
        if packet.kind in _OUTSIDER_REPLY_KINDS:
            packets.append(packet)
    return packets


class Reassembler:
    """Evicts bulk fragments, and then the oldest. The sender's next attempt resends an evicted fragment."""

    def __init__(self, arena: Arena) -> None:
        self._fragments = PacketQueue(arena.allocate_region("radio_reassembly", _REASSEMBLY_BYTES))

    def add_fragment(self, packet: Packet) -> Packet | None:
        """Store `packet`, or return the whole packet if `packet` completes it.

        The stored fragments remain until `discard_transfer`, so a delivery that is refused can be
        repeated from the last fragment alone.
        """
        fragment = split_fragment(packet)
        parts = {}
        for entry in self._fragments.list_entries():
            stored = split_fragment(self._fragments.read_packet(entry))
            if entry.source == packet.source and stored.transfer_id == fragment.transfer_id:
                parts[stored.fragment_index] = stored.data
        is_stored = fragment.fragment_index in parts
        parts[fragment.fragment_index] = fragment.data
        if len(parts) >= fragment.fragment_count:
            payload = b"".join(parts[index] for index in sorted(parts))
            whole = packet._replace(kind=fragment.kind, payload=payload)
            if _compute_transfer_id(whole) == fragment.transfer_id:
                return whole
            self.discard_transfer(packet)
        elif not is_stored:
            while not self._fragments.has_capacity([packet]):
                evicted = max(self._fragments.list_entries(), key=lambda entry: entry.is_bulk)
                self._fragments.remove_entries([evicted])
            self._fragments.append_hop(Hop(packet, 0, False), now_s=0)
        return None

    def discard_transfer(self, packet: Packet) -> None:
        """Remove every stored fragment of the transfer to which the fragment `packet` belongs."""
        transfer_id = split_fragment(packet).transfer_id
        self._fragments.remove_entries(
            [
                entry
                for entry in self._fragments.list_entries()
                if split_fragment(self._fragments.read_packet(entry)).transfer_id == transfer_id
            ]
        )
