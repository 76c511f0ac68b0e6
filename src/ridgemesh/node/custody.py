"""The size of the flash in which each role keeps bundles. The other roles keep none."""

from ridgemesh.crypto.roster import Role
from ridgemesh.custody.gateway import GATEWAY_STORE_BYTES
from ridgemesh.custody.store import HANDHELD_LIMITS

_SIZES_BYTES = {Role.HANDHELD: HANDHELD_LIMITS.size_bytes, Role.GATEWAY: GATEWAY_STORE_BYTES}


def get_custody_bytes(role: Role) -> int:
    return _SIZES_BYTES.get(role, 0)
