"""LXMF messages, their location telemetry and their proof-of-work stamps."""

import math
import struct
from collections.abc import Mapping
from hashlib import sha256
from itertools import count
from typing import Any, NamedTuple

from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from ridgemesh.backbone.serialization import pack_value, repack_value, unpack_value
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.identity import Identity, verify_signature

# The content limit of one 500-byte packet, for a message with no title, fields or stamp.
OPPORTUNISTIC_CONTENT_BYTES_MAX = 287
STAMP_BYTES = 32
STAMP_OVERHEAD_BYTES = STAMP_BYTES + 2
STAMP_COST_MAX = 16
FIELD_TELEMETRY = 0x02
ATTACHMENT_FIELDS = (0x05, 0x06, 0x07)  # files, image, audio

_PAYLOAD_OFFSET = 2 * ADDRESS_BYTES + SIGNATURE_BYTES
_WORK_BLOCK_ROUND_COUNT = 3000
_SENSOR_TIME = 1
_SENSOR_LOCATION = 2
# Format and scale of latitude, longitude, altitude, speed, bearing and accuracy.
_LOCATION_FORMATS = ((">i", 1e6), (">i", 1e6), (">i", 100), (">I", 100), (">i", 100), (">H", 100))
_ACCURACY_MAX_M = 655.35


class LxmfMessage(NamedTuple):
    """A message. `payload` is the signed encoding of the timestamp, title, content and fields."""

    destination: bytes
    source: bytes
    signature: bytes
    payload: bytes
    timestamp_s: float
    title: bytes
    content: bytes
    fields: Mapping[Any, Any]
    stamp: bytes | None = None

    @property
    def message_id(self) -> bytes:
        return sha256(self.destination + self.source + self.payload).digest()

    @property
    def signed_bytes(self) -> bytes:
        return self.destination + self.source + self.payload + self.message_id

    def is_signed_by(self, public_key: bytes) -> bool:
        return verify_signature(public_key, self.signature, self.signed_bytes)

    def encode_direct(self) -> bytes:
        """Return the plaintext of a link packet."""
        return self.destination + self.encode_opportunistic()

    def encode_opportunistic(self) -> bytes:
        """Return the plaintext of a single DATA packet, which omits the destination."""
        if self.stamp is None:
            return self.source + self.signature + self.payload
        return self.source + self.signature + pack_value([*unpack_value(self.payload), self.stamp])


class Telemetry(NamedTuple):
    """A position fix. Angles are in degrees and `fix_time_s` is Unix time."""

    latitude: float
    longitude: float
    altitude_m: float = 0
    speed: float = 0
    bearing: float = 0
    accuracy_m: float = 0
    fix_time_s: int = 0


def create_message(
    identity: Identity,
    destination: bytes,
    timestamp_s: float,
    content: bytes,
    title: bytes = b"",
    fields: Mapping[Any, Any] | None = None,
) -> LxmfMessage:
    """Sign a message. Equal arguments give the same message id, so keep `timestamp_s` across retries."""
    fields = dict(fields or {})
    payload = pack_value([timestamp_s, title, content, fields])
    message = LxmfMessage(destination, identity.address, b"", payload, timestamp_s, title, content, fields)
    return message._replace(signature=identity.sign(message.signed_bytes))


def parse_message(data: bytes) -> LxmfMessage:
    """Parse a message without verifying its signature, or raise `MalformedPacketError`.

    For an opportunistic message, `data` is the packet's destination followed by its plaintext.
    """
    payload = data[_PAYLOAD_OFFSET:]
    match unpack_value(payload):
        case [
            int() | float() as timestamp_s,
            bytes() | str() as title,
            bytes() | str() as content,
            dict() | None as fields,
            *trailer,
        ] if math.isfinite(timestamp_s):
            return LxmfMessage(
                data[:ADDRESS_BYTES],
                data[ADDRESS_BYTES : 2 * ADDRESS_BYTES],
                data[2 * ADDRESS_BYTES : _PAYLOAD_OFFSET],
                repack_value([timestamp_s, title, content, fields]) if trailer else payload,
                timestamp_s,
                title.encode() if isinstance(title, str) else title,
                content.encode() if isinstance(content, str) else content,
                fields or {},
                trailer[0] if trailer and isinstance(trailer[0], bytes) else None,
            )
    raise MalformedPacketError(f"LXMF payload of {len(payload)} bytes is not [time, title, content, fields]")


def encode_telemetry(telemetry: Telemetry) -> dict[int, bytes]:
    """Return the message fields that carry `telemetry`. The accuracy saturates at 655.35 m."""
    *values, fix_time_s = telemetry._replace(accuracy_m=min(telemetry.accuracy_m, _ACCURACY_MAX_M))
    try:
        location = [
            struct.pack(value_format, round(value * scale))
            for value, (value_format, scale) in zip(values, _LOCATION_FORMATS, strict=True)
        ]
    except (struct.error, ValueError, OverflowError) as error:
        raise InputError(f"{telemetry} has a value outside the range of LXMF telemetry") from error
    sensors = {_SENSOR_TIME: fix_time_s, _SENSOR_LOCATION: [*location, fix_time_s]}
    return {FIELD_TELEMETRY: pack_value(sensors)}


def parse_telemetry(fields: Mapping[Any, Any]) -> Telemetry | None:
    """Return the position in a message's `fields`, or None if they hold no valid one."""
    try:
        location = unpack_value(fields[FIELD_TELEMETRY])[_SENSOR_LOCATION]
        values = [
            struct.unpack(value_format, location[index])[0] / scale
            for index, (value_format, scale) in enumerate(_LOCATION_FORMATS)
        ]
        telemetry = Telemetry._make([*values, int(location[len(values)])])
    except (LookupError, TypeError, ValueError, OverflowError, struct.error):
        return None
    is_valid = abs(telemetry.latitude) <= 90 and abs(telemetry.longitude) <= 180
    return telemetry if is_valid and 0 <= telemetry.fix_time_s < 2**32 else None


def generate_stamp(message_id: bytes, stamp_cost: int) -> bytes:
    """Find a stamp in about `2 ** stamp_cost` hashes. Attach it with `message._replace(stamp=...)`."""
    if stamp_cost > STAMP_COST_MAX:
        raise InputError(f"recipient requires stamp cost {stamp_cost}, exceeding {STAMP_COST_MAX}")
    work_block_hash = sha256(_derive_work_block(message_id))
    candidates = (index.to_bytes(STAMP_BYTES) for index in count())
    return next(stamp for stamp in candidates if _meets_cost(work_block_hash.copy(), stamp, stamp_cost))


def _meets_cost(work_block_hash: Any, stamp: bytes, stamp_cost: int) -> bool:
    work_block_hash.update(stamp)
    return int.from_bytes(work_block_hash.digest()) <= 1 << (256 - stamp_cost)


def _derive_work_block(message_id: bytes) -> bytes:
    return b"".join(
        HKDF(SHA256(), 256, sha256(message_id + pack_value(index)).digest(), b"").derive(message_id)
        for index in range(_WORK_BLOCK_ROUND_COUNT)
    )
