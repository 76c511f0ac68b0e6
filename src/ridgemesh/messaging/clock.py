"""What the messaging layer requires of its host."""

from typing import Protocol


class HostPort(Protocol):
    def get_boot_id(self) -> str:
        """Return a value that changes whenever the origin of `get_uptime_s` does."""

    def get_uptime_s(self) -> float:
        """Return a monotonic time that continues while this process is stopped."""

    def get_free_bytes(self) -> float:
        """Return by how much the message database can grow."""
