"""Backbone load as framed bytes: strangers' announces, bursts and floods.

The body of every generated packet contains a marker, by which the promise checker recognizes it on the radio.
"""

from collections.abc import Callable, Iterator
from functools import lru_cache
from hashlib import sha256
from itertools import chain, count, islice
from random import Random

from ridgemesh.backbone.announce import assemble_announce, encode_app_data
from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.packet import (
    HASH_BYTES,
    HEADER_1_BYTES,
    HEADER_2_BYTES,
    HOP_COUNT_MAX,
    MTU_BYTES,
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    DestinationType,
    PacketType,
)
from ridgemesh.core.sizes import ADDRESS_BYTES, PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.identity import KEY_BYTES, compute_address, generate_identity
from ridgemesh.testbed.scenario.schema import FloodKind

HUB_TRANSPORT_ID = sha256(b"ridgemesh testbed hub").digest()[:ADDRESS_BYTES]
MARKER_BYTES = 8
FLOOD_PACKET_BYTES_MIN = 50

_BLOCK_SIZE = 100
_STRANGER_EMISSION_TIME_S = 1_700_000_000
_FORGED_EMISSION_TIME_S = 4_000_000_000  # Newer than any genuine announce.


def compute_marker(target_address: bytes | None) -> bytes:
    """Return the marker of load that is addressed to `target_address`, or to strangers if that is None."""
    return sha256(b"ridgemesh load marker" + (target_address or b"")).digest()[:MARKER_BYTES]


@lru_cache(maxsize=1000)
def _create_announce_block(block_index: int) -> list[bytes]:
    """Sign `_BLOCK_SIZE` announces. They do not depend on the seed, so runs in one process share them."""
    random = Random(f"strangers/{block_index}")
    # Any 32 bytes are an X25519 public key, so one signing key yields many addresses at a third of the cost.
    signer = generate_identity(random)
    marker = compute_marker(None)
    frames = []
    for index in range(block_index * _BLOCK_SIZE, (block_index + 1) * _BLOCK_SIZE):
        public_key = marker + random.randbytes(KEY_BYTES - MARKER_BYTES) + signer.public_key[KEY_BYTES:]
        announce = assemble_announce(
            public_key, _STRANGER_EMISSION_TIME_S, b"", encode_app_data(f"stranger {index}")
        )
        packet = announce._replace(signature=signer.sign(announce.signed_bytes)).to_packet(1 + index % 8)
        frames.append(encode_frame(packet._replace(transport_id=HUB_TRANSPORT_ID).encode()))
    return frames


def generate_announces(first_index: int, stranger_count: int) -> Iterator[bytes]:
    """Yield a validly signed announce, as a hub relays it, of each stranger from `first_index` on."""
    block_index, offset = divmod(first_index, _BLOCK_SIZE)
    frames = chain.from_iterable(map(_create_announce_block, count(block_index)))
    return islice(frames, offset, offset + stranger_count)


def generate_flood(
    kind: FloodKind,
    random: Random,
    target_public_key: bytes | None = None,
    get_announce: Callable[[bytes], BackbonePacket | None] = lambda address: None,
) -> Iterator[bytes]:
    """Yield flood packets without end, addressed to `target_public_key`'s address or to random hashes.

    `get_announce` returns an address's latest genuine announce, if there is one to replay.
    """
    target = compute_address(target_public_key) if target_public_key else None
    marker = compute_marker(target)

    def create_body(bytes_min: int, bytes_max: int | None = None) -> bytes:
        return marker + random.randbytes(random.randint(bytes_min, bytes_max or bytes_min) - MARKER_BYTES)

    def create_packet(index: int, address: bytes) -> BackbonePacket:
        transport_id = HUB_TRANSPORT_ID if index % 2 else None
        if kind == "data":
            body = create_body(FLOOD_PACKET_BYTES_MIN - HEADER_1_BYTES, MTU_BYTES - HEADER_2_BYTES)
            return BackbonePacket(PacketType.DATA, address, body, transport_id=transport_id)
        if kind == "link_request":
            return BackbonePacket(
                PacketType.LINK_REQUEST, address, create_body(PUBLIC_KEY_BYTES), transport_id=transport_id
            )
        if kind == "proof":
            return BackbonePacket(
                PacketType.PROOF, address, create_body(SIGNATURE_BYTES + index % 2 * HASH_BYTES)
            )
        if kind == "path_request":
            body = address + HUB_TRANSPORT_ID + create_body(ADDRESS_BYTES)
            return BackbonePacket(PacketType.DATA, PATH_REQUEST_ADDRESS, body, DestinationType.PLAIN)
        packet = None if index % 2 else get_announce(address)
        if packet is None:
            public_key = target_public_key or random.randbytes(PUBLIC_KEY_BYTES)
            packet = assemble_announce(
                public_key, _FORGED_EMISSION_TIME_S, create_body(SIGNATURE_BYTES)
            ).to_packet()
        hop_count = random.randrange(1, HOP_COUNT_MAX)
        return packet._replace(destination=address, hop_count=hop_count, transport_id=HUB_TRANSPORT_ID)

    for index in count():
        if kind == "garbage":
            yield random.randbytes(HEADER_2_BYTES) + create_body(
                FLOOD_PACKET_BYTES_MIN - HEADER_2_BYTES, MTU_BYTES - HEADER_2_BYTES
            )
        else:
            yield encode_frame(create_packet(index, target or random.randbytes(ADDRESS_BYTES)).encode())
