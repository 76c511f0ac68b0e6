"""Checks the recipient that a node's configuration names against the roster."""

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Roster
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.names import normalize_name, resolve_address


def check_report_recipient(config: NodeConfig, roster: Roster) -> None:
    """Raise `InputError` unless `config.report_to` can receive messages. Any outsider's address can."""
    # `command` needs no coordinator yet, because one can be added later.
    if config.report_to is None or normalize_name(config.report_to) == "command":
        return
    try:
        member = roster.find_record(resolve_address(config.report_to, roster))
    except InputError as error:
        raise InputError(f"position.report_to: {error}") from error
    if member and (member.is_revoked or member.role not in MEMBER_ENDPOINT_ROLES):
        reason = "revoked" if member.is_revoked else f"a {member.role.name.lower()}"
        raise InputError(f"position.report_to: {member.call_sign!r} is {reason} and receives no messages")
