"""The planner's input: the levels at which relays heard other radios."""

from collections.abc import Mapping
from random import Random
from typing import NamedTuple

Levels = Mapping[int, Mapping[int, float]]

_CELL_LEVEL_DB, _CELL_LEVEL_MIN_DB = 18.0, 8.0
_MAST_GAIN_DB, _SPREAD_DB = 9.0, 6.0


class Survey(NamedTuple):
    """Keys are short addresses, and levels are margins in dB. "Relay" includes gateways."""

    roots: frozenset[int]  # The gateways that have an uplink.
    relay_levels_db: Levels  # By the receiving relay, then by the sending relay. Every relay is a key.
    handheld_levels_db: Levels  # By handheld, then by relay. Each level is taken for both directions.
    failed_links: frozenset[frozenset[int]] = frozenset()  # They count as the weakest possible.
    utilizations: Mapping[int, float] = {}  # As running cells have measured them.
    first_frequency_relays: frozenset[int] = frozenset()  # They serve a handheld that cannot retune.
    cells: Mapping[int, int] = {}  # The relay of each handheld whose levels are only estimates.

    def list_links(self, relay: int) -> dict[int, float]:
        """Return the level of the worse direction to each relay with which `relay` has a two-way link."""
        return {
            peer: 0
            if {relay, peer} in self.failed_links
            else min(level_db, self.relay_levels_db[peer][relay])
            for peer, level_db in sorted(self.relay_levels_db[relay].items())
            if relay in self.relay_levels_db.get(peer, ())
        }


def number_handhelds(handheld_counts: Mapping[int, int]) -> dict[int, int]:
    """Return the relay of each handheld of `estimate_handheld_levels`."""
    relays = (relay for relay, count in sorted(handheld_counts.items()) for _ in range(count))
    return {-number: relay for number, relay in enumerate(relays, 1)}


def estimate_handheld_levels(relay_levels_db: Levels, handheld_counts: Mapping[int, int]) -> Levels:
    """Draw levels for `handheld_counts[relay]` handhelds in each cell. Their keys are negative.

    They serve only to estimate interference, since they do not predict a choice of cell.
    A handheld hears the neighbors of its relay as that relay does, less a mast's gain, and with a spread.
    """
    handhelds = []
    for relay, count in sorted(handheld_counts.items()):
        random = Random(relay)  # A change of one count then leaves all other draws as they were.
        for _ in range(count):
            own_db = max(random.gauss(_CELL_LEVEL_DB, _SPREAD_DB), _CELL_LEVEL_MIN_DB)
            levels_db = {
                peer: min(level_db, own_db)
                for peer, peer_db in sorted(relay_levels_db[relay].items())
                if (level_db := random.gauss(peer_db - _MAST_GAIN_DB, _SPREAD_DB)) >= 0
            }
            handhelds.append(levels_db | {relay: own_db})
    return dict(zip(number_handhelds(handheld_counts), handhelds, strict=True))
