"""Error types, distinguished by who erred."""

# After an `InputError` or a `StorageError`. Status 1 is reserved for a failed message or a broken promise.
ERROR_EXIT_CODE = 2


class InputError(ValueError):
    """A user's argument, file or configuration is invalid. The message names the value and the limit."""


class NotFoundError(InputError):
    """No stored object has the given id."""


class MalformedPacketError(ValueError):
    """Bytes from a peer failed parsing or authentication. They are dropped without a reply."""


class StorageError(OSError):
    """A durable write failed, so nothing that depends on it may be confirmed."""


class RestartRequiredError(Exception):
    """Stops a node for a remote command or a failed trial of settings. Its process then restarts."""
