"""KISS framing, for both ends of a modem connection."""

from enum import IntEnum

_FEND = b"\xc0"
_FESC = b"\xdb"
_ESCAPED_FEND = b"\xdb\xdc"
_ESCAPED_FESC = b"\xdb\xdd"

SLOT_UNIT_S = 0.01
SIGNAL_UNITS_PER_DB = 4


class KissCommand(IntEnum):
    DATA = 0x00
    TRANSMIT_DELAY = 0x01
    PERSISTENCE = 0x02
    SLOT_TIME = 0x03
    FULL_DUPLEX = 0x05
    HARDWARE = 0x06
    READY = 0x0F
    SIGNAL_REPORT = 0x24
    FREQUENCY = 0x2F  # Our own extension: one byte, the number of a frequency.


def encode_kiss_frame(command: int, data: bytes) -> bytes:
    body = bytes([command]) + data
    return _FEND + body.replace(_FESC, _ESCAPED_FESC).replace(_FEND, _ESCAPED_FEND) + _FEND


def encode_signal_level(level_db: float) -> bytes:
    return round(level_db * SIGNAL_UNITS_PER_DB).to_bytes(signed=True)


class KissDecoder:
    """Splits a byte stream into frames. A frame with more than `data_bytes_max` of data is discarded."""

    def __init__(self, data_bytes_max: int) -> None:
        self._body_bytes_max = data_bytes_max + 1
        # None until the next delimiter: the stream began mid-frame, or the frame is too long.
        self._partial_body: bytes | None = None

    def decode_frames(self, data: bytes) -> list[tuple[int, bytes]]:
        """Return the (command, data) of each frame that `data` completes."""
        frames = []
        for index, part in enumerate(data.split(_FEND)):
            if index:
                body = (self._partial_body or b"").replace(_ESCAPED_FEND, _FEND).replace(_ESCAPED_FESC, _FESC)
                if 0 < len(body) <= self._body_bytes_max:
                    frames.append((body[0], body[1:]))
                self._partial_body = b""
            if self._partial_body is not None:
                is_too_long = len(self._partial_body) + len(part) > 2 * self._body_bytes_max
                self._partial_body = None if is_too_long else self._partial_body + part
        return frames
