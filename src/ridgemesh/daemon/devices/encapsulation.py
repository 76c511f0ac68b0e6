"""Frame wrappers for TNCs that demand a minimum length or an AX.25 header."""

from ridgemesh.node.modem_settings import ModemSettings

_AX25_DESTINATION = "RIDGE"
_AX25_UNNUMBERED_INFORMATION = b"\x03\xf0"  # Control field, then the protocol id for no layer 3.
_AX25_COMMAND_FLAG = 0x80
_AX25_RESERVED_BITS = 0x60
_AX25_LAST_ADDRESS_FLAG = 0x01


class Encapsulation:
    """Passes frames unchanged."""

    overhead_bytes_max = 0

    def wrap_frame(self, frame: bytes) -> bytes:
        return frame

    def unwrap_frame(self, data: bytes) -> bytes:
        """Return the frame in `data`. The frame's own tag rejects other users' traffic."""
        return data


class _Padding(Encapsulation):
    """Prefixes a count and that many zeros."""

    def __init__(self, min_frame_bytes: int) -> None:
        self.overhead_bytes_max = self._min_frame_bytes = min_frame_bytes

    def wrap_frame(self, frame: bytes) -> bytes:
        padding_bytes = max(0, self._min_frame_bytes - 1 - len(frame))
        return bytes([padding_bytes]) + bytes(padding_bytes) + frame

    def unwrap_frame(self, data: bytes) -> bytes:
        return data[1 + data[0] :] if data else data


def _encode_ax25_address(address: str, flags: int) -> bytes:
    call_sign, _, ssid = address.partition("-")
    characters = bytes(code << 1 for code in call_sign.ljust(6).encode())
    return characters + bytes([_AX25_RESERVED_BITS | int(ssid or 0) << 1 | flags])


class _Ax25(Encapsulation):
    def __init__(self, source: str) -> None:
        self._header = (
            _encode_ax25_address(_AX25_DESTINATION, _AX25_COMMAND_FLAG)
            + _encode_ax25_address(source, _AX25_LAST_ADDRESS_FLAG)
            + _AX25_UNNUMBERED_INFORMATION
        )
        self.overhead_bytes_max = len(self._header)

    def wrap_frame(self, frame: bytes) -> bytes:
        return self._header + frame

    def unwrap_frame(self, data: bytes) -> bytes:
        return data[len(self._header) :]


def create_encapsulation(settings: ModemSettings) -> Encapsulation:
    if settings.ax25_source:
        return _Ax25(settings.ax25_source)
    return _Padding(settings.min_frame_bytes) if settings.min_frame_bytes else Encapsulation()
