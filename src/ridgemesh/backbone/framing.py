"""HDLC framing of packets on a TCP stream."""

FLAG = b"\x7e"
ESCAPE = b"\x7d"
PACKET_BYTES_MIN = 20
# Stock LXMF sends packets of up to 515 bytes, and a member packet carries a 560-byte payload.
DEFAULT_PACKET_BYTES_MAX = 1024


def escape_bytes(data: bytes) -> bytes:
    return data.replace(ESCAPE, b"\x7d\x5d").replace(FLAG, b"\x7d\x5e")


def unescape_bytes(data: bytes) -> bytes:
    # A search for one byte is many times faster than one for two.
    return data.replace(b"\x7d\x5e", FLAG).replace(b"\x7d\x5d", ESCAPE) if 0x7D in data else data


def encode_frame(packet: bytes) -> bytes:
    return FLAG + escape_bytes(packet) + FLAG


class FrameSplitter:
    """Splits a stream into packets, retaining at most `2 * packet_bytes_max` bytes between calls."""

    def __init__(self, packet_bytes_max: int = DEFAULT_PACKET_BYTES_MAX) -> None:
        self._packet_bytes_max = packet_bytes_max
        self._partial_frame: bytes | None = None  # None: discard input up to the next flag.

    def reset(self) -> None:
        """Discard the partial frame. Call this for each new connection."""
        self._partial_frame = None

    def split_packets(self, data: bytes) -> list[bytes]:
        """Return the unescaped packets that `data` completes, omitting undersized and oversized ones."""
        frames = data.split(FLAG)
        if self._partial_frame is not None:
            frames[0] = self._partial_frame + frames[0]
        elif len(frames) == 1:
            return []
        else:
            frames[0] = b""
        remainder = frames.pop()
        self._partial_frame = remainder if len(remainder) <= 2 * self._packet_bytes_max else None
        return [
            packet
            for frame in frames
            if frame and PACKET_BYTES_MIN <= len(packet := unescape_bytes(frame)) <= self._packet_bytes_max
        ]
