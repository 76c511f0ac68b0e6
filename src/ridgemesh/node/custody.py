"""Which roles keep bundles, and in how many bytes."""

import os

from ridgemesh.crypto.roster import Role
from ridgemesh.custody.gateway import GATEWAY_STORE_BYTES
from ridgemesh.custody.store import HANDHELD_LIMITS


def is_custody_enabled() -> bool:
    """Return whether `RIDGEMESH_CUSTODY=1` selects forwarding, carrying and waiting.

    Handhelds without a route are then reached through other handhelds. It is off because it prolongs an
    overload and can then break P5 (journal/dead-zones.md). Set it for all nodes of a district.
    """
    return os.environ.get("RIDGEMESH_CUSTODY") == "1"


def get_custody_bytes(role: Role) -> int:
    """Return the size of the flash that a node with `role` needs for bundles, or 0."""
    sizes_bytes = {Role.HANDHELD: HANDHELD_LIMITS.size_bytes, Role.GATEWAY: GATEWAY_STORE_BYTES}
    return sizes_bytes.get(role, 0) * is_custody_enabled()
