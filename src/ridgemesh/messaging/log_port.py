"""What the messaging layer requires of a coordinator's incident log."""

from collections.abc import Sequence
from typing import Protocol

from ridgemesh.messaging.delivery.records import MessageRecord
from ridgemesh.messaging.model import InboxMessage, OutboxMessage


class IncidentLogPort(Protocol):
    """Call each `append_*` method in the transaction that saves the change."""

    def append_submission(self, messages: Sequence[OutboxMessage], plaintext: bytes) -> None:
        """Log `messages`, which are copies of the record `plaintext`."""

    def append_outcome(self, message: OutboxMessage, is_carried: bool = False) -> None:
        """Log the final state of `message`."""

    def append_reception(
        self,
        message: InboxMessage,
        record: MessageRecord,
        plaintext: bytes,
        is_prompt: bool,
        carried_s: int = 0,
    ) -> None:
        """Log `message`, which was sent to `command` as the record `plaintext`."""

    def append_contact(self, address: bytes, heard_at_s: float, clock_offset_s: float) -> None:
        """Log that the handheld at `address` was heard. Call it before the store records that contact."""

    def request_replica(self, message_id: bytes) -> None:
        """Hold the next proof until another coordinator, if one is online, has saved this message."""

    def append_order(self, message_id: bytes, key: int, fix_key: int) -> None:
        """Log that the sender of a shared message has raised its order keys."""

    def is_archived(self, message: InboxMessage) -> bool:
        """Return whether `message` was received before and then archived, so that it must not be saved."""

    def find_plaintext(self, message_id: bytes) -> bytes:
        """Return the record of a shared outbox message, or no bytes."""
