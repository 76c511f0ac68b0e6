"""What the status says about a coordinator's copy of the incident log."""

from contextlib import AbstractContextManager
from enum import StrEnum
from typing import Any

from ridgemesh.core.errors import MalformedPacketError, StorageError


class ReplicaState(StrEnum):
    CATCHING_UP = "catching_up"
    CURRENT = "current"
    ALONE = "alone"  # No other coordinator answers, so the log may lack entries.


class ErrorRecorder(AbstractContextManager[Any]):
    """Abandons a step that fails. A timeout or the next heartbeat repeats it."""

    last_error: str | None = None

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> bool:
        if is_expected := isinstance(error, (MalformedPacketError, StorageError)):
            self.last_error = str(error)
        return is_expected
