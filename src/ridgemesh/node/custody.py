"""The size of the bundle store for each role. The imports are lazy, so that a role loads only its own."""

from ridgemesh.crypto.roster import Role


def get_custody_bytes(role: Role) -> int:
    """Return the size of the flash that a node with `role` needs for bundles, or 0."""
    if role is Role.HANDHELD:
        from ridgemesh.custody.store import HANDHELD_LIMITS

        return HANDHELD_LIMITS.size_bytes
    if role is Role.GATEWAY:
        from ridgemesh.custody.gateway import GATEWAY_STORE_BYTES

        return GATEWAY_STORE_BYTES
    return 0
