"""A relay's downward routes: the child through which each handheld is reached."""

from ridgemesh.core.arena import Arena
from ridgemesh.radio.tables import AddressTable

_CAPACITY = 608
_ADDRESS_MASK = 0x1FFF
_UNREPORTED_FLAG = 0x8000  # The parent has not been told of the route.
_FAILED_FLAG = 0x4000  # The latest delivery failed, so the handheld may have moved.
_DETACHED_FLAG = 0x2000  # The handheld was reported elsewhere. The route serves only packets under way.


class RouteTable:
    """When the table is full, the route that was confirmed longest ago is replaced."""

    def __init__(self, arena: Arena) -> None:
        self._table = AddressTable(arena, "radio_routes", _CAPACITY, "H")

    def get_next_hop(self, destination: int) -> int:
        """Return the child that last led to `destination`, or 0."""
        return self._get_value(destination) & _ADDRESS_MASK

    def is_attached(self, destination: int) -> bool:
        value = self._get_value(destination)
        return value != 0 and not value & _DETACHED_FLAG

    def is_detached(self, destination: int) -> bool:
        return bool(self._get_value(destination) & _DETACHED_FLAG)

    def is_confirmed_child(self, destination: int) -> bool:
        return self._get_value(destination) & ~_UNREPORTED_FLAG == destination != 0

    def add_route(self, destination: int, next_hop: int, needs_report: bool) -> None:
        flags = _UNREPORTED_FLAG if needs_report else self._get_value(destination) & _UNREPORTED_FLAG
        self._table.remove_record(destination)
        self._table.put_record((destination, next_hop | flags))

    def list_attached(self) -> list[tuple[int, int]]:
        """Return each attached handheld with its next hop."""
        return [
            (address, value & _ADDRESS_MASK) for address, value in self._table if not value & _DETACHED_FLAG
        ]

    def list_unreported(self) -> list[int]:
        return [destination for destination, value in self._table if value & _UNREPORTED_FLAG]

    def mark_reported(self, destination: int) -> None:
        self._change_flags(destination, cleared=_UNREPORTED_FLAG)

    def mark_all_unreported(self) -> None:
        for destination, value in self._table:
            if not value & _DETACHED_FLAG:
                self._change_flags(destination, added=_UNREPORTED_FLAG)

    def mark_failed(self, destination: int) -> None:
        self._change_flags(destination, added=_FAILED_FLAG)

    def mark_detached(self, destination: int) -> None:
        self._change_flags(destination, added=_DETACHED_FLAG, cleared=_UNREPORTED_FLAG)

    def detach_subtree(self, child: int) -> None:
        for destination, value in self._table:
            if value & (_ADDRESS_MASK | _DETACHED_FLAG) == child:
                self.mark_detached(destination)

    def _change_flags(self, destination: int, added: int = 0, cleared: int = 0) -> None:
        if value := self._get_value(destination):
            self._table.put_record((destination, value & ~cleared | added))

    def _get_value(self, destination: int) -> int:
        record = self._table.get_record(destination)
        return 0 if record is None else int(record[1])
