"""What a frame disturbs and what disturbs it, in a form that a gateway of another tree can test.

Relays are named by their index in the roster modulo 64, so two that share one can only appear to conflict
more than they do. A level is one byte: such an index times 4, plus the class of a margin at that relay.
"""

from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.schedule.survey import HANDHELD_LINK_COUNT, MARGIN_DB_MAX, RELAY_LINK_COUNT, Survey

_INDEX_MODULUS = 64
_ALL_RELAYS = (1 << _INDEX_MODULUS) - 1
_CLASS_LIMITS_DB = (4, 8, 14)
_LEVEL_COUNT = HANDHELD_LINK_COUNT + 1
_FROM_HANDHELD_FLAG = 1
_TO_RELAY_FLAG = 2
FOOTPRINT_FORMAT = f"B{_LEVEL_COUNT}sBQ"


class Footprint(NamedTuple):
    flags: int
    sender_levels: (
        bytes  # A handheld at each relay that hears it, or a relay at itself; padded by repetition.
    )
    harmful_level: int  # The weakest handheld that breaks the frame at a receiving relay.
    harmful_relays: int  # A bit mask.

    def conflicts_with(self, other: "Footprint") -> bool:
        return self._breaks(other) or other._breaks(self)

    def _breaks(self, other: "Footprint") -> bool:
        if not self.flags & _FROM_HANDHELD_FLAG:
            return bool(other.harmful_relays >> self.sender_levels[0] // 4 & 1)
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


def _get_index(relay: int, roster: Roster) -> int:
    return roster.get_relay_index(relay) % _INDEX_MODULUS


def _list_margins(survey: Survey) -> list[tuple[int, int]]:
    return [(link // 32 % _INDEX_MODULUS, link % 32) for link in survey.links]


def _encode_level(index: int, margin_db: float) -> int:
    return index * 4 + bisect_right(_CLASS_LIMITS_DB, margin_db)


def _compute_heard_mask(survey: Survey, margin_db_min: float) -> int:
    if len(survey.links) == RELAY_LINK_COUNT and survey.links[-1] % 32 >= margin_db_min:
        return _ALL_RELAYS  # The survey is full, so it may omit such relays.
    return sum({1 << index for index, margin_db in _list_margins(survey) if margin_db >= margin_db_min})


def compute_footprint(
    sender: Survey, receivers: Sequence[Survey], roster: Roster, capture_db: float
) -> Footprint:
    """Return the footprint of a frame between a node and its parent or children."""
    flags = harmful_level = harmful_relays = 0
    if roster.get_role(sender.address) is Role.HANDHELD:
        flags = _FROM_HANDHELD_FLAG
        margins = [(_get_index(sender.parent, roster), MARGIN_DB_MAX), *_list_margins(sender)]
    else:
        margins = [(_get_index(sender.address, roster), MARGIN_DB_MAX)]
        harmful_relays = 1 << margins[0][0]
    for receiver in receivers:
        child = sender if sender.parent == receiver.address else receiver
        threshold_db = child.parent_margin_db - capture_db  # Margins are rounded, so equality is harmful.
        harmful_relays |= _compute_heard_mask(receiver, threshold_db)
        if receiver.parent and receiver.parent_margin_db >= threshold_db:
            harmful_relays |= 1 << _get_index(receiver.parent, roster)
        if roster.get_role(receiver.address) is not Role.HANDHELD:
            index = _get_index(receiver.address, roster)
            flags |= _TO_RELAY_FLAG
            harmful_level = _encode_level(index, threshold_db)
            harmful_relays |= 1 << index
        elif len(receiver.links) == HANDHELD_LINK_COUNT and receiver.links[-1] % 32 >= threshold_db:
            harmful_relays |= _compute_heard_mask(sender, 0)  # The best guess at the relays that it omits.
    levels = bytes(_encode_level(*margin) for margin in margins)
    return Footprint(flags, (levels * _LEVEL_COUNT)[:_LEVEL_COUNT], harmful_level, harmful_relays)


def compute_tree_footprint(surveys: Sequence[Survey], roster: Roster) -> TreeFootprint:
    own_relays = heard_relays = 0
    for survey in surveys:
        heard_relays |= _compute_heard_mask(survey, 0)
        if roster.get_role(survey.address) is not Role.HANDHELD:
            own_relays |= 1 << _get_index(survey.address, roster)
    return TreeFootprint(own_relays, own_relays | heard_relays)
