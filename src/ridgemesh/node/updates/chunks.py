"""Splits a certificate across update frames, which reach a neighbor that lacks the district key."""

import struct

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.certificate import CERTIFICATE_BYTES_MAX, parse_certificate
from ridgemesh.crypto.register import PARTIAL_CERTIFICATES, Register

_CHUNK_HEADER = struct.Struct(">HH")  # offset, size of the certificate
_OWNER_BYTES = 2


def encode_certificate_chunk(data: bytes, offset: int, size_bytes_max: int) -> bytes:
    """Return no bytes if `data` ends before `offset`."""
    part = data[offset : offset + size_bytes_max - _CHUNK_HEADER.size]
    return part and _CHUNK_HEADER.pack(offset, len(data)) + part


class CertificateAssembler:
    """Reassembles certificates on disk. Owners that map to the same slot evict each other."""

    def __init__(self, register: Register) -> None:
        self._register = register

    def count_bytes(self, owner: int) -> int:
        return len(self._read_prefix(owner))

    def add_chunk(self, owner: int, chunk: bytes) -> bytes:
        """Return the unverified certificate of `owner` if `chunk` completes it."""
        offset, size_bytes = _CHUNK_HEADER.unpack(chunk[: _CHUNK_HEADER.size].ljust(_CHUNK_HEADER.size))
        prefix = self._read_prefix(owner)[:offset]
        data = prefix + chunk[_CHUNK_HEADER.size :]
        if not len(prefix) == offset < len(data) <= size_bytes <= CERTIFICATE_BYTES_MAX:
            raise MalformedPacketError(
                f"chunk with {offset=} and {size_bytes=} does not continue a certificate"
            )
        self._write_prefix(owner, data if len(data) < size_bytes else b"")
        if len(data) < size_bytes:
            return b""
        if parse_certificate(data).member.short_address != owner:
            raise MalformedPacketError(f"the chunks are not the certificate of short address {owner}")
        return data

    def _read_prefix(self, owner: int) -> bytes:
        slot = self._register.read_slot(PARTIAL_CERTIFICATES, owner % PARTIAL_CERTIFICATES.item_count)
        return slot[_OWNER_BYTES:] if slot.startswith(owner.to_bytes(_OWNER_BYTES)) else b""

    def _write_prefix(self, owner: int, prefix: bytes) -> None:
        index = owner % PARTIAL_CERTIFICATES.item_count
        self._register.write_slot(PARTIAL_CERTIFICATES, index, owner.to_bytes(_OWNER_BYTES) + prefix)
