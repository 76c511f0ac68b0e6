"""The size of the bundle store for each role."""

from ridgemesh.crypto.roster import Role
from ridgemesh.custody.gateway import GATEWAY_STORE_BYTES
from ridgemesh.custody.store import HANDHELD_LIMITS


def get_custody_bytes(role: Role) -> int:
    """Return the size of the flash that a node with `role` needs for bundles, or 0."""
    sizes_bytes = {Role.HANDHELD: HANDHELD_LIMITS.size_bytes, Role.GATEWAY: GATEWAY_STORE_BYTES}
    return sizes_bytes.get(role, 0)
