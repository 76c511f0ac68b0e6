"""Downward routes: the relay at which each handheld was last heard, and the tree of relays below this one."""

from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.addresses import ADDRESS_BITS, ADDRESS_MASK
from ridgemesh.radio.wire.routing_items import DEPTH_MAX

HANDHELD_COUNT_MAX = 600
RELAY_COUNT_MAX = 64

_FORMER_PARENT_FLAG = 1 << ADDRESS_BITS


class Presence(IntEnum):
    """The values between the first two count the frames that failed since the handheld was last heard."""

    PRESENT = 0
    UNREACHABLE = 5
    DEPARTED = 6  # It has been heard outside this subtree since.


class HandheldRecord(NamedTuple):
    address: int
    packed_relay: int

    @property
    def relay(self) -> int:
        return self.packed_relay & ADDRESS_MASK

    @property
    def presence(self) -> int:
        return self.packed_relay >> ADDRESS_BITS

    @property
    def is_present(self) -> bool:
        return self.presence < Presence.UNREACHABLE


class _TreeLink(NamedTuple):
    address: int
    parent: int


class HandheldRouteTable:
    """When full, it forgets the handheld that was heard least recently."""

    def __init__(self, context: RadioContext) -> None:
        self._records = AddressTable(
            context.arena, "radio_handheld_routes", HANDHELD_COUNT_MAX, "H", HandheldRecord
        )
        self.get_record = self._records.get_record

    def __iter__(self) -> Iterator[HandheldRecord]:
        return iter(self._records)

    def __len__(self) -> int:
        return len(self._records)

    def count_present_handhelds(self) -> int:
        return sum(packed_relay >> ADDRESS_BITS != Presence.DEPARTED for _, packed_relay in self._records)

    def set_relay(self, handheld: int, relay: int) -> None:
        self._records.remove_record(handheld)
        self._records.put_record(HandheldRecord(handheld, relay))

    def set_presence(self, handheld: int, presence: int) -> None:
        if record := self._records.get_record(handheld):
            self._records.put_record(HandheldRecord(handheld, presence << ADDRESS_BITS | record.relay))


class RelayTree:
    """The parent of each relay below this one. A relay whose chain of parents ends elsewhere has left."""

    def __init__(self, context: RadioContext) -> None:
        self._own_address, self._is_relay = context.own_address, context.is_relay
        self._roster = context.roster
        self._links = AddressTable(context.arena, "radio_tree", RELAY_COUNT_MAX, "H", _TreeLink)

    def set_parent(self, relay: int, parent: int) -> None:
        if relay != self._own_address and self._is_relay(relay):
            self._links.remove_record(relay)
            self._links.put_record(_TreeLink(relay, parent))

    def attach_branch(self, relay: int, child: int) -> None:
        """Put the highest known ancestor of `relay` below `child`, until a report names its parent.

        A gateway that has left is probably a root again, so the search ends below it.
        """
        for _ in range(DEPTH_MAX):
            if relay == child:
                return
            parent = self.get_parent(relay)
            if parent == child or (parent and self._roster.get_role(parent) is not Role.GATEWAY):
                relay = parent
        self.set_parent(relay, child)

    def get_parent(self, relay: int) -> int:
        link = self._links.get_record(relay)
        return link.parent if link and not link.parent & _FORMER_PARENT_FLAG else 0

    def set_former_parent(self, relay: int, parent: int) -> None:
        """Remove `relay` from the tree, and remember that it was below `parent`."""
        self.set_parent(relay, parent | _FORMER_PARENT_FLAG)

    def get_former_parent(self, relay: int) -> int:
        link = self._links.get_record(relay)
        return link.parent & ADDRESS_MASK if link and link.parent & _FORMER_PARENT_FLAG else 0

    def list_branch(self, relay: int) -> list[int]:
        """Return `relay` and its known ancestors, even if they are not below this node."""
        branch = [relay]
        while len(branch) <= DEPTH_MAX and (parent := self.get_parent(branch[-1])):
            branch.append(parent)
        return branch

    def remove_relay(self, relay: int) -> None:
        self._links.remove_record(relay)

    def list_children(self, parent: int) -> list[int]:
        return [link.address for link in self._links if link.parent == parent]

    def list_relays(self) -> list[int]:
        """Return the relays below this one, each after its parent."""
        links, relays = list(self._links), [self._own_address]
        for parent in relays:
            relays += [link.address for link in links if link.parent == parent]
        return relays[1:]

    def find_path(self, relay: int) -> list[int]:
        """Return the relays from this one to `relay`, both included, or nothing if it is not below."""
        path = [relay]
        while path[-1] != self._own_address:
            if len(path) > DEPTH_MAX or not (parent := self.get_parent(path[-1])):
                return []
            path.append(parent)
        return path[::-1]
