"""The fixed blocks of short addresses that follow those of the founding roster.

An address encodes its role, so a relay forwards for a member without having its certificate. It also encodes
the copy of the authority that may issue it, so a restored backup does not reissue the original's addresses.
"""

from ridgemesh.crypto.roster import SIGNER_COUNT_MAX, Role

AUTHORITY_COPY_COUNT = 4
HANDHELD_BLOCK_SIZE = 256  # Block n belongs to copy n modulo `AUTHORITY_COPY_COUNT`.

ROLE_ADDRESSES = {
    Role.HANDHELD: range(1, 7424),
    Role.RELAY: range(7424, 7680),
    Role.GATEWAY: range(7680, 7808),
    Role.COORDINATOR: range(7808, 8000),
}


def get_block_role(short_address: int) -> Role | None:
    for role, addresses in ROLE_ADDRESSES.items():
        if short_address in addresses:
            return role
    return None


def list_issuable_addresses(role: Role, copy_index: int) -> list[int]:
    """Return the addresses of `role` that belong to the authority's copy `copy_index`, in ascending order."""
    addresses = ROLE_ADDRESSES[role]
    if role is Role.HANDHELD:
        return [
            item for item in addresses if item // HANDHELD_BLOCK_SIZE % AUTHORITY_COPY_COUNT == copy_index
        ]
    count = len(addresses) // AUTHORITY_COPY_COUNT
    return list(addresses[copy_index * count : (copy_index + 1) * count])


def compute_signer_id(short_address: int) -> int:
    """Return the id of a certified coordinator. Ids descend, because those of the founding roster ascend."""
    return SIGNER_COUNT_MAX - 1 - (short_address - ROLE_ADDRESSES[Role.COORDINATOR].start)


def compute_signer_address(signer_id: int) -> int:
    """Return the inverse of `compute_signer_id`, which may be outside the block of coordinators."""
    return ROLE_ADDRESSES[Role.COORDINATOR].start + SIGNER_COUNT_MAX - 1 - signer_id
