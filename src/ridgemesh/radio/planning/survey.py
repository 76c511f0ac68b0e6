"""The planner's input: the levels at which relays heard other radios."""

from collections.abc import Mapping
from typing import NamedTuple

Levels = Mapping[int, Mapping[int, float]]


class Survey(NamedTuple):
    """Keys are short addresses, and levels are margins in dB. "Relay" includes gateways."""

    roots: frozenset[int]  # The gateways that have an uplink.
    relay_levels_db: Levels  # By the receiving relay, then by the sending relay. Every relay is a key.
    handheld_levels_db: Levels  # By handheld, then by relay. Each level is taken for both directions.

    def list_links(self, relay: int) -> dict[int, float]:
        """Return the level of the worse direction to each relay with which `relay` has a two-way link."""
        return {
            peer: min(level_db, self.relay_levels_db[peer][relay])
            for peer, level_db in sorted(self.relay_levels_db[relay].items())
            if relay in self.relay_levels_db.get(peer, ())
        }
