"""The authority's cumulative statement: the key epoch, revocations, and the key of `command`.

It also has the coordinators' certificates, which every handheld needs for their broadcasts. Its entries form
an append-only list. The signed head has the newest entries and the hash of the last page, and each page has
the hash of the previous one. Pages are immutable, so a node fetches only the missing ones, newest first, and
verifies each on arrival.
"""

import struct
from collections.abc import Iterable, Sequence
from hashlib import sha256
from typing import NamedTuple

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.identity import KEY_BYTES, Identity, verify_signature
from ridgemesh.crypto.key_chain import KEY_EPOCH_MAX
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Roster

FORMAT_VERSION = 1
NUMBER_MAX = 0xFFFF
PAGE_COUNT_MAX = 4096
PAGE_HASH_BYTES = 16
PAGE_BYTES_MAX = 72  # With its index, it fits a frame of the smallest MTU.

_DOMAIN = b"ridgemesh statement 1"
_PAGE_DOMAIN = b"ridgemesh statement page 1"
# format version, number, key epoch, number of the last merge, Unix time, page count, hash of the last page
_HEADER = struct.Struct(f">BHHHIH{PAGE_HASH_BYTES}s")
_HEAD_ENTRY_BYTES_MAX = 28  # Seven revocations, with which the head fits one frame of the default MTU.
HEAD_BYTES_MAX = _HEADER.size + _HEAD_ENTRY_BYTES_MAX + SIGNATURE_BYTES
_PART_BYTES = PAGE_BYTES_MAX - PAGE_HASH_BYTES - 3
_TYPE_SHIFT = 13  # The type of an entry shares two bytes with its first field.


class Revocation(NamedTuple):
    """Voids each certificate and delegation of `short_address` from before `key_epoch`."""

    short_address: int
    key_epoch: int


class CommandKey(NamedTuple):
    generation: int
    issued_at_s: int
    public_key: bytes


class CommandGrant(NamedTuple):
    short_address: int
    generation: int
    masked_seed: bytes


class CertificatePart(NamedTuple):
    """Concatenated, the parts of one certificate are its size, its bytes, and zero padding."""

    short_address: int
    part_index: int
    data: bytes


Entry = Revocation | CommandKey | CommandGrant | CertificatePart
_ENTRY_TYPES: tuple[type[Entry], ...] = Revocation, CommandKey, CommandGrant, CertificatePart
_ENTRY_LAYOUTS = (
    struct.Struct(">HH"),
    struct.Struct(f">HI{KEY_BYTES}s"),
    struct.Struct(">HH16s"),
    struct.Struct(f">HB{_PART_BYTES}s"),
)


class Page(NamedTuple):
    previous_hash: bytes
    entries: tuple[Entry, ...]


class StatementHead(NamedTuple):
    """The fields of a head, and its signed `data`."""

    number: int
    key_epoch: int
    merge_number: int
    issued_at_s: int  # A guest that has expired by this time does not get the key of `key_epoch`.
    page_count: int
    page_hash: bytes
    entries: tuple[Entry, ...]
    data: bytes


def compute_page_hash(page: bytes) -> bytes:
    return sha256(_PAGE_DOMAIN + page).digest()[:PAGE_HASH_BYTES]


def encode_entry(entry: Entry) -> bytes:
    index = _ENTRY_TYPES.index(type(entry))
    return _ENTRY_LAYOUTS[index].pack(index << _TYPE_SHIFT | entry[0], *entry[1:])


def parse_entries(data: bytes) -> tuple[Entry, ...]:
    entries, offset = [], 0
    while offset < len(data):
        index = data[offset] >> _TYPE_SHIFT - 8
        if index >= len(_ENTRY_TYPES) or offset + _ENTRY_LAYOUTS[index].size > len(data):
            raise MalformedPacketError(f"statement has an unknown or truncated entry of type {index}")
        first_field, *fields = _ENTRY_LAYOUTS[index].unpack_from(data, offset)
        entry = _ENTRY_TYPES[index]._make((first_field - (index << _TYPE_SHIFT), *fields))
        if entry[0] > MEMBER_COUNT_MAX:
            raise MalformedPacketError(f"statement has the entry {entry}, which is out of range")
        entries.append(entry)
        offset += _ENTRY_LAYOUTS[index].size
    return tuple(entries)


def split_certificate(short_address: int, data: bytes) -> list[Entry]:
    data = len(data).to_bytes(2) + data
    parts = (data[offset : offset + _PART_BYTES] for offset in range(0, len(data), _PART_BYTES))
    return [
        CertificatePart(short_address, index, part.ljust(_PART_BYTES, b"\0"))
        for index, part in enumerate(parts)
    ]


def join_certificates(entries: Iterable[Entry]) -> dict[int, bytes]:
    """Return the unverified certificates in `entries`, by short address."""
    joined: dict[int, bytes] = {}
    for entry in entries:
        if isinstance(entry, CertificatePart):
            prefix = joined.get(entry.short_address, b"") if entry.part_index else b""
            joined[entry.short_address] = prefix + entry.data
    return {address: data[2 : 2 + int.from_bytes(data[:2])] for address, data in joined.items()}


def parse_page(data: bytes) -> Page:
    if not PAGE_HASH_BYTES < len(data) <= PAGE_BYTES_MAX:
        raise MalformedPacketError(f"page has {len(data)} bytes, expected at most {PAGE_BYTES_MAX}")
    return Page(data[:PAGE_HASH_BYTES], parse_entries(data[PAGE_HASH_BYTES:]))


def _encode_signed_bytes(founding: Roster, body: bytes) -> bytes:
    """Bind `body` to the founding roster, which defines the short addresses."""
    return _DOMAIN + founding.get_signature(founding.number) + body


def verify_statement(data: bytes, founding: Roster) -> StatementHead:
    body, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
    if len(body) < _HEADER.size or len(data) > HEAD_BYTES_MAX or body[0] != FORMAT_VERSION:
        raise MalformedPacketError(f"{len(data)} bytes are not a statement of format {FORMAT_VERSION}")
    if not verify_signature(founding.authority_public_key, signature, _encode_signed_bytes(founding, body)):
        raise MalformedPacketError(
            "statement is corrupt, or this district's authority has not signed it for this roster"
        )
    statement = StatementHead._make(
        (*_HEADER.unpack_from(body)[1:], parse_entries(body[_HEADER.size :]), data)
    )
    if statement.page_count > PAGE_COUNT_MAX or statement.key_epoch > KEY_EPOCH_MAX:
        raise MalformedPacketError(f"statement has {statement.page_count=} and {statement.key_epoch=}")
    return statement


def sign_statement(
    authority: Identity,
    founding: Roster,
    previous: StatementHead | None,
    new_entries: Sequence[Entry],
    *,
    number: int,
    key_epoch: int,
    merge_number: int,
    issued_at_s: int,
) -> tuple[bytes, list[bytes]]:
    """Return the head that appends `new_entries` to `previous`, and the new pages, oldest first."""
    page_count, page_hash = previous[4:6] if previous else (0, bytes(PAGE_HASH_BYTES))
    entries = list(map(encode_entry, [*(previous.entries if previous else ()), *new_entries]))
    pages = []
    while sum(map(len, entries)) > _HEAD_ENTRY_BYTES_MAX:
        page = page_hash
        while entries and len(page) + len(entries[0]) <= PAGE_BYTES_MAX:
            page += entries.pop(0)
        pages.append(page)
        page_count, page_hash = page_count + 1, compute_page_hash(page)
    if number > NUMBER_MAX or key_epoch > KEY_EPOCH_MAX or page_count > PAGE_COUNT_MAX:
        raise InputError(
            f"a district is limited to {NUMBER_MAX} statements, {KEY_EPOCH_MAX} key replacements and "
            f"{PAGE_COUNT_MAX} pages of revocations, but {number=}, {key_epoch=} and {page_count=}"
        )
    fields = number, key_epoch, merge_number, issued_at_s, page_count, page_hash
    body = _HEADER.pack(FORMAT_VERSION, *fields) + b"".join(entries)
    return body + authority.sign(_encode_signed_bytes(founding, body)), pages
