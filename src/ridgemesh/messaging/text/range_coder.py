"""Arithmetic coding in integers. Each step selects a part `[start, end)` of `FREQUENCY_TOTAL`."""

from collections.abc import Iterable

from ridgemesh.core.errors import MalformedPacketError

Interval = tuple[int, int]

FREQUENCY_TOTAL = 65535

_FLAG_FREQUENCY = FREQUENCY_TOTAL // 8
_WINDOW_BYTES = 5
_WIDTH_MIN = 1 << 8 * (_WINDOW_BYTES - 1)


def encode_intervals(intervals: Iterable[Interval]) -> bytes:
    """Return a base-256 fraction that lies in all the nested `intervals`, rounded to few digits."""
    low, width, size_bytes = 0, 1, 0
    for start, end in intervals:
        while width < _WIDTH_MIN:
            low, width, size_bytes = low << 8, width << 8, size_bytes + 1
        unit = width // FREQUENCY_TOTAL
        low, width = low + unit * start, unit * (end - start)
    omitted_bytes = max(n for n in range(min(_WINDOW_BYTES + 1, size_bytes)) if -low % 256**n < width)
    return (-(-low >> 8 * omitted_bytes)).to_bytes(size_bytes - omitted_bytes)


def get_flag_interval(is_set: bool) -> Interval:
    """Return the interval of a flag that is set with probability 1/8."""
    return (0, _FLAG_FREQUENCY) if is_set else (_FLAG_FREQUENCY, FREQUENCY_TOTAL)


def get_uniform_interval(value: int, value_count: int) -> Interval:
    frequency = FREQUENCY_TOTAL // value_count
    return value * frequency, (value + 1) * frequency


class RangeDecoder:
    def __init__(self, data: bytes) -> None:
        self._bytes = iter(data + bytes(_WINDOW_BYTES))
        self._offset = 0
        self._width = 1

    def peek_position(self) -> int:
        """Return a position in the next interval. Pass that interval to `consume_interval`."""
        while self._width < _WIDTH_MIN:
            byte = next(self._bytes, None)
            if byte is None:
                raise MalformedPacketError("compressed text is truncated")
            self._offset = self._offset << 8 | byte
            self._width <<= 8
        position = self._offset // (self._width // FREQUENCY_TOTAL)
        if position >= FREQUENCY_TOTAL:
            raise MalformedPacketError(f"compressed text selects the unused {position=}")
        return position

    def consume_interval(self, start: int, end: int) -> None:
        unit = self._width // FREQUENCY_TOTAL
        self._offset -= unit * start
        self._width = unit * (end - start)

    def read_flag(self) -> bool:
        is_set = self.peek_position() < _FLAG_FREQUENCY
        self.consume_interval(*get_flag_interval(is_set))
        return is_set

    def read_uniform_value(self, value_count: int) -> int:
        value = self.peek_position() // (FREQUENCY_TOTAL // value_count)
        if value >= value_count:
            raise MalformedPacketError(f"compressed text has {value=}, expected less than {value_count}")
        self.consume_interval(*get_uniform_interval(value, value_count))
        return value
