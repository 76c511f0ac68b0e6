"""Surveys: which relays a node hears and how well. Links are symmetric, so they also hear the node."""

import math
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import Any, NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Roster
from ridgemesh.radio.beacon import DEPTH_MAX, encode_addresses, parse_addresses
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.tables import AddressTable

HANDHELD_LINK_COUNT = 3
HANDHELD_LINK_COUNT_MAX = 8  # Those after the first 3 are listed only if they can break the parent's frames.
RELAY_LINK_COUNT = 18
MARGIN_DB_MAX = 31
TREE_RELAY_COUNT = 12

_TREE_HANDHELD_COUNT = 164
_EXTENSION_COUNT = 20
_HEADER = struct.Struct(">HHBB")  # node, parent, parent's margin, link count
_LINK_LIFETIME_S = 3600  # A link of under 3 dB loses most frames but still interferes.
_MARGIN_CHANGE_DB = 3
_STATE_MASK = 0xC0


class ReportState(IntEnum):
    """Whether the parent has a stored survey. It shares a byte with the margin."""

    REPORTED = 0
    DEFERRED = 0x40  # The parent knows only the path.
    DUE = 0x80
    PATH_DUE = 0xC0  # It becomes DEFERRED.


class Survey(NamedTuple):
    """Each of `links` is a relay's index in the roster times 32, plus its margin in dB."""

    address: int
    parent: int
    parent_margin_db: int
    links: tuple[int, ...]

    @property
    def is_assumed(self) -> bool:
        """Whether another node made it up, for lack of the real one."""
        return self.parent != 0 and not (self.parent_margin_db or self.links)


def create_assumed_survey(address: int, parent: int) -> Survey:
    return Survey(address, parent, 0, ())


def encode_survey(survey: Survey) -> bytes:
    return _HEADER.pack(*survey[:3], len(survey.links)) + encode_addresses(survey.links)


def encode_surveys(surveys: Iterable[Survey]) -> bytes:
    """The assumed surveys of one parent share a record, with address 0 and the children as its links."""
    records = []
    children = defaultdict(list)
    for survey in surveys:
        if survey.is_assumed:
            children[survey.parent].append(survey.address)
        else:
            records.append(survey)
    records += (Survey(0, parent, 0, tuple(addresses)) for parent, addresses in children.items())
    return b"".join(map(encode_survey, records))


def parse_surveys(payload: bytes) -> Iterator[Survey]:
    while len(payload) >= _HEADER.size:
        address, parent, margin_db, link_count = _HEADER.unpack_from(payload)
        end = _HEADER.size + 2 * link_count
        links = parse_addresses(payload[_HEADER.size : end])
        if address:
            yield Survey(address, parent, min(margin_db, MARGIN_DB_MAX), links)
        else:
            yield from (create_assumed_survey(child, parent) for child in links)
        payload = payload[end:]


def create_survey_packet(sender: int, parent: int, payload: bytes) -> Packet:
    return Packet(PacketKind.SURVEY, sender, parent, payload)


class SignalLog:
    """The margins of the relays that this node has heard."""

    def __init__(self, arena: Arena, roster: Roster, link_count: int, capture_db: float) -> None:
        self._table = AddressTable(arena, "radio_signals", RELAY_LINK_COUNT + 2, "Bf")
        self._roster = roster
        self._link_count = link_count
        self._capture_db = capture_db
        self._listed_margin_db = 0  # A weaker relay would not have entered the latest survey.
        self.has_changed = False

    def record_signal(self, relay: int, margin_db: float, now_s: float) -> None:
        record = self._table.get_record(relay)
        if record is None or not -_MARGIN_CHANGE_DB < record[1] - margin_db < _MARGIN_CHANGE_DB:
            margin = min(max(round(margin_db), 0), MARGIN_DB_MAX)
            self.has_changed |= margin >= self._listed_margin_db and (record is None or margin != record[1])
            self._table.put_record((relay, margin, now_s))
        elif now_s - record[2] > _LINK_LIFETIME_S / 8:
            self._table.put_record((relay, record[1], now_s))

    def take_survey(self, own_address: int, parent: int, now_s: float) -> Survey | None:
        """Return the node's survey, or None if the modem has reported no signal of `parent`."""
        margins = {
            relay: margin for relay, margin, heard_s in self._table if now_s - heard_s < _LINK_LIFETIME_S
        }
        if parent and parent not in margins:
            return None
        parent_margin_db = margins.pop(parent, 0)
        harmful_db = math.ceil(parent_margin_db - self._capture_db)
        harmful_count = min(sum(margin >= harmful_db for margin in margins.values()), HANDHELD_LINK_COUNT_MAX)
        relays = sorted(margins, key=margins.__getitem__, reverse=True)[
            : max(self._link_count, harmful_count)
        ]
        self.has_changed = False
        self._listed_margin_db = margins[relays[-1]] + 1 if len(relays) >= self._link_count else 0
        if len(relays) < HANDHELD_LINK_COUNT_MAX:
            self._listed_margin_db = min(self._listed_margin_db, harmful_db)
        links = tuple(self._roster.get_relay_index(relay) % 2048 * 32 + margins[relay] for relay in relays)
        return Survey(own_address, parent, parent_margin_db, links)


class SurveyTable:
    """The surveys of a relay's subtree. When it is full, the one that was stored longest ago is replaced."""

    def __init__(self, own_address: int, arena: Arena) -> None:
        self._own_address = own_address
        self._relays = AddressTable(
            arena, "radio_relay_surveys", TREE_RELAY_COUNT, f"HB{2 * RELAY_LINK_COUNT}s"
        )
        self._handhelds = AddressTable(
            arena, "radio_handheld_surveys", _TREE_HANDHELD_COUNT, f"HB{2 * HANDHELD_LINK_COUNT}s"
        )
        extension_format = f"{2 * (HANDHELD_LINK_COUNT_MAX - HANDHELD_LINK_COUNT)}s"
        self._extensions = AddressTable(arena, "radio_survey_extensions", _EXTENSION_COUNT, extension_format)

    @property
    def is_empty(self) -> bool:
        return not (self._relays or self._handhelds)

    def get_survey(self, address: int) -> Survey | None:
        record = self._get_record(address)
        return None if record is None else self._decode_record(record)

    def put_survey(
        self, survey: Survey, is_handheld: bool, state: ReportState = ReportState.REPORTED
    ) -> None:
        self.remove_survey(survey.address)
        if self._relays.is_full and not is_handheld:
            departed = [record[0] for record in self._relays if not self.get_path(record[0])]
            if departed:
                self._relays.remove_record(departed[0])
        # An evicted relay would cut off its subtree, so a further one keeps only its strongest links.
        table = self._handhelds if is_handheld or self._relays.is_full else self._relays
        flags = survey.parent_margin_db | state
        table.put_record((survey.address, survey.parent, flags, encode_addresses(survey.links)))
        if table is self._handhelds and (extension := survey.links[HANDHELD_LINK_COUNT:]):
            self._extensions.put_record((survey.address, encode_addresses(extension)))

    def is_deferred(self, address: int) -> bool:
        record = self._get_record(address)
        return record is not None and record[2] & _STATE_MASK == ReportState.DEFERRED

    def remove_survey(self, address: int) -> None:
        self._relays.remove_record(address)
        self._handhelds.remove_record(address)
        self._extensions.remove_record(address)

    def list_handheld_parents(self) -> list[tuple[int, int]]:
        return [(record[0], record[1]) for record in self._handhelds]

    def list_surveys(self, state: ReportState | None = None) -> list[Survey]:
        records = (record for table in (self._relays, self._handhelds) for record in table)
        return [
            self._decode_record(record)
            for record in records
            if state is None or record[2] & _STATE_MASK == state
        ]

    def get_path(self, address: int) -> list[int]:
        """Return the nodes from this relay down to `address`, or an empty list if a survey is missing."""
        path = [address]
        while path[0] != self._own_address:
            record = self._get_record(path[0])
            if record is None or len(path) > DEPTH_MAX + 1:
                return []
            path.insert(0, record[1])
        return path

    def _decode_record(self, record: tuple[Any, ...]) -> Survey:
        address, parent, flags, links = record
        if extension := self._extensions.get_record(address):
            links += extension[1]
        return Survey(address, parent, flags & ~_STATE_MASK, tuple(filter(None, parse_addresses(links))))

    def _get_record(self, address: int) -> tuple[Any, ...] | None:
        return self._relays.get_record(address) or self._handhelds.get_record(address)
