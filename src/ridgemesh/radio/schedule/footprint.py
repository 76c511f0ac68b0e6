"""What a frame disturbs and what disturbs it, in a form that a gateway of another tree can test.

Each gateway numbers the relays that its tree hears, and translates its neighbors' footprints to those ids.
A level is one byte: a relay's id times 4, plus the class of a margin at that relay.
"""

from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.schedule.survey import (
    HANDHELD_LINK_COUNT,
    HANDHELD_LINK_COUNT_MAX,
    MARGIN_DB_MAX,
    RELAY_LINK_COUNT,
    Survey,
)

_UNKNOWN_ID = 63
_ALL_RELAYS = (2 << _UNKNOWN_ID) - 1
_CLASS_LIMITS_DB = (4, 8, 14)
_LEVEL_COUNT = HANDHELD_LINK_COUNT + 1
_FROM_HANDHELD_FLAG = 1
_TO_RELAY_FLAG = 2
_FOREIGN_FLAG = 4
_DIRECT_FLAG = 8
_DIRECT_HARMFUL_DB = 15  # Handhelds in range of each other almost always capture over a weaker relay.
FOOTPRINT_FORMAT = f"B{_LEVEL_COUNT}sBQ"


class Footprint(NamedTuple):
    flags: int
    sender_levels: (
        bytes  # A handheld at each relay that hears it, or a relay at itself; padded by repetition.
    )
    harmful_level: int  # The weakest handheld that breaks the frame at a receiving relay.
    harmful_relays: int  # A bit mask.

    @property
    def is_from_foreign_handheld(self) -> bool:
        return bool(self.flags & _FOREIGN_FLAG and self.flags & _FROM_HANDHELD_FLAG)

    def conflicts_with(self, other: "Footprint") -> bool:
        return self._breaks(other) or other._breaks(self)

    def _breaks(self, other: "Footprint") -> bool:
        if not self.flags & _FROM_HANDHELD_FLAG:
            return bool(other.harmful_relays >> self.sender_levels[0] // 4 & 1)
        if self.flags & _DIRECT_FLAG and not other.flags & _TO_RELAY_FLAG:
            # The other frame is for handhelds of the same cell, which may be nearby.
            return self.sender_levels[0] == other.sender_levels[0]
        weakest = other.harmful_level
        return bool(other.flags & _TO_RELAY_FLAG) and any(
            weakest <= level <= weakest | 3 for level in self.sender_levels
        )


class TreeFootprint(NamedTuple):
    """Bit masks of a tree's relays, and of those together with every relay that one of its nodes hears."""

    own_relays: int
    heard_relays: int

    def overlaps(self, other: "TreeFootprint") -> bool:
        return bool(self.own_relays & other.heard_relays or self.heard_relays & other.own_relays)

    def may_conflict_with(self, frame: Footprint) -> bool:
        senders = self.own_relays if frame.flags & _FROM_HANDHELD_FLAG else self.heard_relays
        return bool(
            frame.harmful_relays & self.own_relays
            or (frame.flags & _TO_RELAY_FLAG and self.heard_relays >> frame.harmful_level // 4 & 1)
            or any(senders >> level // 4 & 1 for level in frame.sender_levels)
        )


class RelayDirectory:
    """The ids of up to 63 relays. All further ones share an id, and so appear to conflict."""

    def __init__(self, arena: Arena, roster: Roster) -> None:
        self.roster = roster
        self.tree = TreeFootprint(0, 0)
        self._indexes = memoryview(arena.allocate_buffer("radio_relay_ids", 2 * _UNKNOWN_ID)).cast("H")
        self._id_count = 0
        self._used_mask = 0

    def list_indexes(self) -> list[int]:
        """Return each id's index among the roster's relays."""
        return self._indexes[: self._id_count].tolist()

    def get_id(self, relay: int) -> int:
        return self._assign_id(self.roster.get_relay_index(relay))

    def list_margins(self, survey: Survey) -> list[tuple[int, int]]:
        return [(self._assign_id(link // 32), link % 32) for link in survey.links]

    def compute_heard_mask(self, survey: Survey, margin_db_min: float) -> int:
        margins = self.list_margins(survey)
        if len(margins) == RELAY_LINK_COUNT and margins[-1][1] >= margin_db_min:
            return _ALL_RELAYS  # The survey is full, so it may omit such relays.
        return sum({1 << relay_id for relay_id, margin_db in margins if margin_db >= margin_db_min})

    def update_tree(self, surveys: Sequence[Survey]) -> None:
        """Compute `tree`, and release the ids that `surveys` no longer use."""
        own_relays = heard_relays = used_mask = 0
        for survey in surveys:
            heard_relays |= self.compute_heard_mask(survey, 0)
            used_mask |= sum({1 << relay_id for relay_id, _ in self.list_margins(survey)})
            if self.roster.get_role(survey.address) is not Role.HANDHELD:
                own_relays |= 1 << self.get_id(survey.address)
        self.tree = TreeFootprint(own_relays, own_relays | heard_relays)
        self._used_mask = own_relays | used_mask

    def _assign_id(self, index: int) -> int:
        indexes = self.list_indexes()
        if index in indexes:
            relay_id = indexes.index(index)
        else:
            lowest_unused_id = (~self._used_mask & self._used_mask + 1).bit_length() - 1
            relay_id = self._id_count if self._id_count < _UNKNOWN_ID else min(lowest_unused_id, _UNKNOWN_ID)
            if relay_id < _UNKNOWN_ID:
                self._indexes[relay_id] = index
                self._id_count = max(self._id_count, relay_id + 1)
        self._used_mask |= 1 << relay_id
        return relay_id


class IdTranslator:
    """Converts the relay ids of another gateway, whose directory holds `indexes`, to those of `directory`."""

    def __init__(self, indexes: Sequence[int], directory: RelayDirectory) -> None:
        own_ids = {index: relay_id for relay_id, index in enumerate(directory.list_indexes())}
        self._ids = {relay_id: own_ids[index] for relay_id, index in enumerate(indexes) if index in own_ids}

    def translate_mask(self, mask: int) -> int:
        if mask == _ALL_RELAYS:
            return mask
        return sum({1 << own_id for relay_id, own_id in self._ids.items() if mask >> relay_id & 1})

    def translate_footprint(self, footprint: Footprint) -> Footprint:
        return Footprint(
            footprint.flags | _FOREIGN_FLAG,
            bytes(map(self._translate_level, footprint.sender_levels)),
            self._translate_level(footprint.harmful_level),
            self.translate_mask(footprint.harmful_relays),
        )

    def _translate_level(self, level: int) -> int:
        return self._ids.get(level // 4, _UNKNOWN_ID) * 4 + level % 4


def _encode_level(relay_id: int, margin_db: float) -> int:
    return relay_id * 4 + bisect_right(_CLASS_LIMITS_DB, margin_db)


def compute_footprint(
    sender: Survey, receivers: Sequence[Survey], relays: RelayDirectory, capture_db: float
) -> Footprint:
    """Return the footprint of a frame between a node and its parent or children.

    A handheld's frame without `receivers` is for another handheld.
    """
    flags = harmful_level = harmful_relays = 0
    if relays.roster.get_role(sender.address) is Role.HANDHELD:
        flags = _FROM_HANDHELD_FLAG
        margins = [(relays.get_id(sender.parent), MARGIN_DB_MAX), *relays.list_margins(sender)]
        if not receivers:
            flags |= _DIRECT_FLAG
            harmful_relays = relays.compute_heard_mask(sender, _DIRECT_HARMFUL_DB)
            if sender.is_assumed or sender.parent_margin_db >= _DIRECT_HARMFUL_DB:
                harmful_relays |= 1 << margins[0][0]
    else:
        margins = [(relays.get_id(sender.address), MARGIN_DB_MAX)]
        harmful_relays = 1 << margins[0][0]
    for receiver in receivers:
        child = sender if sender.parent == receiver.address else receiver
        threshold_db = child.parent_margin_db - capture_db  # Margins are rounded, so equality is harmful.
        harmful_relays |= relays.compute_heard_mask(receiver, threshold_db)
        if receiver.parent and receiver.parent_margin_db >= threshold_db:
            harmful_relays |= 1 << relays.get_id(receiver.parent)
        if relays.roster.get_role(receiver.address) is not Role.HANDHELD:
            relay_id = relays.get_id(receiver.address)
            flags |= _TO_RELAY_FLAG
            harmful_level = _encode_level(relay_id, threshold_db)
            harmful_relays |= 1 << relay_id
        is_truncated = len(receiver.links) == HANDHELD_LINK_COUNT_MAX and not flags & _TO_RELAY_FLAG
        if receiver.is_assumed or (is_truncated and receiver.links[-1] % 32 >= threshold_db):
            harmful_relays |= relays.compute_heard_mask(
                sender, 0
            )  # The best guess at the relays that it omits.
    levels = bytes(_encode_level(*margin) for margin in margins)
    return Footprint(flags, (levels * _LEVEL_COUNT)[:_LEVEL_COUNT], harmful_level, harmful_relays)
