"""The revocations before an early key, in pages, if they are too many for its grant.

A page has the revoked short addresses in ascending order. Like the list of a grant, it is vouched for by a
holder of that key. Its tag also covers the request and the requester's roster, from which the list starts.
"""

import hmac
import struct
from collections.abc import Sequence

from ridgemesh.core.errors import MalformedPacketError

_TAG_BYTES = 8
_ADDRESS_BYTES = 2


def _append_page_tag(district_key: bytes, context: bytes, body: bytes) -> bytes:
    return (
        body + hmac.digest(district_key, b"ridgemesh revocations 1" + context + body, "sha256")[:_TAG_BYTES]
    )


def encode_page(district_key: bytes, context: bytes, addresses: Sequence[int], size_bytes_max: int) -> bytes:
    """Return the first of the sorted `addresses` that do not fit, or else 0, and then those that do."""
    count = (size_bytes_max - _TAG_BYTES) // _ADDRESS_BYTES - 1
    values = addresses[count] if count < len(addresses) else 0, *addresses[:count]
    return _append_page_tag(district_key, context, struct.pack(f">{len(values)}H", *values))


def parse_page(district_key: bytes, context: bytes, payload: bytes) -> tuple[int, list[int]]:
    """Return the lowest address of the next page, or 0 after the last page, and the addresses of this one."""
    body = payload[:-_TAG_BYTES]
    if not body or not hmac.compare_digest(payload, _append_page_tag(district_key, context, body)):
        raise MalformedPacketError("page of revocations does not answer the current request")
    next_address, *addresses = struct.unpack(f">{len(body) // _ADDRESS_BYTES}H", body)
    return next_address, addresses
