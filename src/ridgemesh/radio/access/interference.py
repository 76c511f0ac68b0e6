"""Which relays a frame in a gateway's tree needs silent, from relay reports and handheld footprints."""

from collections.abc import Iterable
from functools import reduce
from operator import or_
from typing import NamedTuple

from ridgemesh.radio.access.calendar import Footprint
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.routing.locations import LocationTable
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.location import DISTURBED_BY_HANDHELD, DISTURBS_HANDHELD, RELAY_ID_COUNT
from ridgemesh.radio.wire.routing_items import LINK_CLASS_COUNT, LINK_CLASS_STEP_DB, RelayReport

REPORT_COUNT_MAX = 24

_RELAY_GUARD_DB = 6.0  # Covers the fading of two links, and interference that adds up.
_HANDHELD_MARGIN_DB = 9.0  # Assumed for a handheld's link to its own relay.


class _Links(NamedTuple):
    """The margin class of each relay in range is in two bit planes."""

    address: int
    parent_margin_db: int
    heard_mask: int
    high_mask: int
    low_mask: int


def create_mask(relay_ids: Iterable[int]) -> int:
    return reduce(or_, (1 << relay_id % RELAY_ID_COUNT for relay_id in relay_ids), 0)


class InterferenceModel:
    """A relay without a report (see REPORT_COUNT_MAX) is assumed to hear what its peer does."""

    def __init__(self, context: RadioContext, locations: LocationTable) -> None:
        self._context = context
        self._locations = locations
        self._links = AddressTable(context.arena, "radio_links", REPORT_COUNT_MAX, "BQQQ", _Links)

    def store_report(self, relay: int, report: RelayReport) -> None:
        planes = (
            create_mask(link for link in report.links if link // RELAY_ID_COUNT & bit) for bit in (2, 1)
        )
        self._links.remove_record(relay)
        self._links.put_record(_Links(relay, report.parent_margin_db, create_mask(report.links), *planes))

    def compute_heard_mask(self, relays: Iterable[int]) -> int:
        return reduce(or_, (links.heard_mask for links in map(self._links.get_record, relays) if links), 0)

    def _find_harmful_relays(self, receiver: int, sender: int, margin_db: float) -> int:
        """Return the mask of the relays that break a frame that reaches `receiver` with `margin_db`."""
        own_mask = 1 << self._context.get_relay_id(receiver)
        if (links := self._links.get_record(receiver) or self._links.get_record(sender)) is None:
            return own_mask
        threshold_db = margin_db - self._context.parameters.capture_db - _RELAY_GUARD_DB
        link_class = min(max(round(threshold_db / LINK_CLASS_STEP_DB), 0), LINK_CLASS_COUNT - 1)
        _, _, heard_mask, high_mask, low_mask = links
        return own_mask | (heard_mask, high_mask | low_mask, high_mask, high_mask & low_mask)[link_class]

    def _get_parent_margin_db(self, relay: int) -> int:
        links = self._links.get_record(relay)
        return links.parent_margin_db if links else 0

    def _read_footprint(self, handheld: int, relay: int, flag: int) -> int:
        footprint = self._locations.get_footprint(handheld)
        if footprint is None:
            return self._find_harmful_relays(relay, relay, _HANDHELD_MARGIN_DB)
        return create_mask(entry for entry in footprint if entry & flag)

    def create_handheld_footprint(self, handheld: int, relay: int) -> Footprint:
        relay_id = self._context.get_relay_id(relay)
        exposed_mask = 1 << relay_id | self._read_footprint(handheld, relay, DISTURBED_BY_HANDHELD)
        return Footprint(
            relay_id, True, self._find_harmful_relays(relay, relay, _HANDHELD_MARGIN_DB), exposed_mask
        )

    def create_relay_footprint(self, relay: int, parent: int | None, children: Iterable[int]) -> Footprint:
        """Return the footprint of a frame from `relay` to `parent`, if it is given, and `children`."""
        context = self._context
        relay_id = context.get_relay_id(relay)
        harmful_mask, exposed_mask = 1 << relay_id, 0
        for receiver in [*children, parent] if parent else children:
            if context.is_handheld(receiver):
                harmful_mask |= self._read_footprint(receiver, relay, DISTURBS_HANDHELD)
            else:
                margin_db = self._get_parent_margin_db(relay if receiver == parent else receiver)
                harmful_mask |= self._find_harmful_relays(receiver, relay, margin_db)
                exposed_mask |= 1 << context.get_relay_id(receiver)
        return Footprint(relay_id, False, harmful_mask, exposed_mask)
