"""The errors of the message database that its callers distinguish."""

from ridgemesh.core.errors import StorageError

DAMAGE_HINT = "; restart the node to recover it"


class ConstraintError(StorageError):
    """A row conflicts with the saved ones, so repeating the write cannot succeed."""


class DamagedRowError(StorageError):
    """A row fails its checksum, so nothing may be shown, sent or proven from it."""

    def __init__(self, row_id: int | str) -> None:
        super().__init__(f"message database failed: {row_id=} is damaged{DAMAGE_HINT}")
