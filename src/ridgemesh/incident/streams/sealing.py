"""Records and checkpoints as a gateway stores them: signed by their author, and encrypted for `command`.

Decrypting a record requires only the roster, and any current coordinator can derive every earlier key
generation. The signature prevents a revoked coordinator, which knows those keys, from impersonating another.
"""

import hmac
import zlib
from collections.abc import Sequence
from functools import lru_cache

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import msgpack

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.command_key import unwrap_command_seeds
from ridgemesh.crypto.identity import Identity, verify_signature
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.gateway.log_store.datagrams import decode_message
from ridgemesh.gateway.log_store.parts import PART_DATA_BYTES_MAX, RecordPart
from ridgemesh.incident.streams.stream_log import StreamEntry

BODY_BYTES_MAX = PART_DATA_BYTES_MAX - SIGNATURE_BYTES - 16 - 3  # For all entries of a single-part record.
CHECKPOINT_BYTES_MAX = 2**26  # Also limits the decompressed size.

_RECORD_DOMAIN = b"ridgemesh log record 1"
_CHECKPOINT_DOMAIN = b"ridgemesh log checkpoint 1"
_GENERATION_BYTES = 2
_BODIES_DECODER = msgpack.Decoder(list[bytes])


class OutdatedRosterError(Exception):
    """The author or the key generation of a record requires a newer roster."""


class Sealer:
    def __init__(self, identity: Identity, short_address: int, roster: Roster) -> None:
        self._identity, self._short_address, self._roster = identity, short_address, roster
        self._get_ciphers = lru_cache(1)(self._derive_ciphers)

    @property
    def has_key(self) -> bool:
        return bool(self._get_ciphers(self._roster.get_fingerprint()))

    def seal_record(self, stream_id: bytes, first_sequence: int, bodies: Sequence[bytes]) -> list[bytes]:
        """Return the encoded parts of a record of up to 255 `bodies`. This requires `has_key`."""
        generation = len(self._get_ciphers(self._roster.get_fingerprint())) - 1
        header = RecordPart(stream_id, first_sequence, len(bodies), generation, 0, 0, b"")
        data = self._seal_bytes(_RECORD_DOMAIN + header.encode(), generation, msgpack.encode(bodies))
        offsets = range(0, len(data), PART_DATA_BYTES_MAX)
        return [
            RecordPart(*header[:4], index, len(offsets), data[offset : offset + PART_DATA_BYTES_MAX]).encode()
            for index, offset in enumerate(offsets)
        ]

    def open_record(self, parts: Sequence[RecordPart]) -> list[StreamEntry]:
        """Decrypt all `parts` of one record. May raise `MalformedPacketError` or `OutdatedRosterError`."""
        header = parts[0]._replace(part_index=0, part_count=0, data=b"")
        data = self._open_bytes(
            _RECORD_DOMAIN + header.encode(),
            header.key_generation,
            header.stream_id[:ADDRESS_BYTES],
            b"".join(part.data for part in sorted(parts)),
        )
        bodies = decode_message(_BODIES_DECODER, data)[: header.entry_count]
        return [StreamEntry(header.stream_id, *item) for item in enumerate(bodies, header.first_sequence)]

    def seal_checkpoint(self, checkpoint_id: int, bodies: Sequence[bytes]) -> bytes:
        generation = len(self._get_ciphers(self._roster.get_fingerprint())) - 1
        header = self._identity.address + generation.to_bytes(_GENERATION_BYTES)
        context = _CHECKPOINT_DOMAIN + header + checkpoint_id.to_bytes(8)
        return header + self._seal_bytes(context, generation, zlib.compress(msgpack.encode(bodies)))

    def open_checkpoint(self, checkpoint_id: int, data: bytes) -> list[bytes]:
        """May raise the errors of `open_record`."""
        header = data[: ADDRESS_BYTES + _GENERATION_BYTES]
        context = _CHECKPOINT_DOMAIN + header + checkpoint_id.to_bytes(8)
        generation, author = int.from_bytes(header[ADDRESS_BYTES:]), header[:ADDRESS_BYTES]
        compressed = self._open_bytes(context, generation, author, data[len(header) :])
        try:
            plaintext = zlib.decompressobj().decompress(compressed, CHECKPOINT_BYTES_MAX)
        except zlib.error as error:
            raise MalformedPacketError(f"{checkpoint_id=} cannot be decompressed: {error}") from error
        return decode_message(_BODIES_DECODER, plaintext)

    def _seal_bytes(self, context: bytes, generation: int, plaintext: bytes) -> bytes:
        cipher = self._get_ciphers(self._roster.get_fingerprint())[generation]
        return cipher.encrypt(self._identity.sign(context + plaintext) + plaintext, [context])

    def _open_bytes(self, context: bytes, generation: int, author_address: bytes, data: bytes) -> bytes:
        ciphers = self._get_ciphers(self._roster.get_fingerprint())
        if generation >= len(ciphers):
            raise OutdatedRosterError(f"the roster grants no key of {generation=}")
        try:
            signed = ciphers[generation].decrypt(data, [context])
        except (InvalidTag, ValueError) as error:
            raise MalformedPacketError(f"sealed data of {len(data)} bytes failed authentication") from error
        if (author := self._roster.find_record(author_address)) is None:
            raise OutdatedRosterError(f"the roster lacks the author {author_address.hex()}")
        signature, plaintext = signed[:SIGNATURE_BYTES], signed[SIGNATURE_BYTES:]
        if author.role is not Role.COORDINATOR or not verify_signature(
            author.public_key, signature, context + plaintext
        ):
            raise MalformedPacketError(f"sealed data is not signed by coordinator {author_address.hex()}")
        return plaintext

    def _derive_ciphers(self, roster_fingerprint: bytes) -> list[AESSIV]:
        """Return a cipher for each generation. `roster_fingerprint` is only the cache key."""
        roster = self._roster
        seeds = unwrap_command_seeds(
            self._identity, self._short_address, roster.authority_public_key, roster.list_command_keys()
        )
        return [AESSIV(hmac.digest(seed, b"ridgemesh log key 1", "sha256")) for seed in seeds][::-1]
