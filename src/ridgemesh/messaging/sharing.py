"""Which messages belong to `command`: only those enter the incident log."""

from collections.abc import Iterable

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import COMMAND_RECIPIENT, is_position_report
from ridgemesh.messaging.store.conversations import has_private_message
from ridgemesh.messaging.store.messages import EncodedMessage


def is_message_shared(
    context: MessagingContext, recipient: bytes, message: EncodedMessage, is_private: bool | None
) -> bool:
    """A coordinator's message to a handheld is shared by default, unless it could be a private reply."""
    if recipient == COMMAND_RECIPIENT:
        if is_private:
            raise InputError("a message to command cannot be private; name one coordinator")
        return True
    member = context.find_member(recipient)
    if context.incident_log is None or member is None or is_position_report(message):
        return False
    if is_private is not None:
        return not is_private
    if member.role is not Role.HANDHELD:
        return False
    if has_private_message(context.store, recipient):
        raise InputError(
            f"{member.call_sign!r} has written to this coordinator privately, so choose who sees this: "
            "--shared (is_private false) for all coordinators, or --private (is_private true)"
        )
    return True


def is_group_shared(context: MessagingContext, members: Iterable[Member], is_callout: bool) -> bool:
    return context.incident_log is not None and (is_callout or any(m.role is Role.HANDHELD for m in members))
