"""The reported state of a coordinator's replica of the incident log."""

from contextlib import AbstractContextManager
from enum import StrEnum
from typing import Any

from ridgemesh.core.errors import MalformedPacketError, StorageError


class ReplicaState(StrEnum):
    CATCHING_UP = "catching_up"
    CURRENT = "current"
    ALONE = "alone"  # No other coordinator answers, so the log may lack entries.


class ErrorRecorder(AbstractContextManager[Any]):
    """Suppresses and records a parse or storage error. A timeout or the next heartbeat retries the step."""

    last_error: str | None = None

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> bool:
        if is_expected := isinstance(error, (MalformedPacketError, StorageError)):
            self.last_error = str(error)
        return is_expected
