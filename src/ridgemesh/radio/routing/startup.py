"""How long the first announces of a district that has just started are spread."""

from ridgemesh.crypto.roster import Role, Roster

_ANNOUNCE_INTERVAL_S = 5.0  # In one tree. At a higher rate, its relays collide and the backlog grows.
_PROMPT_HANDHELD_COUNT = 120  # So many in one tree can announce with their first updates.


def compute_announce_delay_max_s(roster: Roster) -> float:
    """Return how long a handheld's first announce may follow its first update."""
    handheld_count = len(roster.list_short_addresses(Role.HANDHELD))
    tree_size = handheld_count / max(len(roster.list_short_addresses(Role.GATEWAY)), 1)
    return _ANNOUNCE_INTERVAL_S * max(tree_size - _PROMPT_HANDHELD_COUNT, 0)
