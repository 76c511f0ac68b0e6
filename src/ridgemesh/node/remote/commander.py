"""The coordinator's side of remote commands. Each is retried until the target confirms the result."""

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext
from ridgemesh.node.remote.executor import RESTART_DELAY_S, TRIAL_S
from ridgemesh.node.remote.messages import (
    SETTINGS_BYTES_MAX,
    TOKEN_BYTES,
    RemoteAction,
    RemoteCommand,
    RemoteOutcome,
    compute_command_hash,
    parse_endpoints,
    sign_message,
    verify_reply,
)

RETRY_INTERVAL_S = 45.0
ANSWER_TIMEOUT_S = 300.0  # Shorter than a trial, so that a command whose reply was lost is not tried twice.
CONFIRMATION_TIMEOUT_S = TRIAL_S + 600.0  # By then, the target has reverted the settings and rejoined.
PENDING_COUNT_MAX = 3  # Bounds the airtime of one coordinator's commands.

_OPERATION_COUNT_MAX = 64


@dataclass(slots=True)
class _Operation:
    target: Member
    settings: str
    started_s: float
    due_s: float
    deadline_s: float
    state: str = "pending"  # Then restarting; finally done, reverted, refused or no_answer.
    text: str = ""
    token: bytes = b""
    first_token_s: float = math.inf  # When a command that the target could execute was first sent.
    sent_hashes: set[bytes] = field(default_factory=set)  # The commands that await a reply.


class RemoteCommander:
    """`send_command(data, now_s)` sends the command to every gateway. The one with a route forwards it."""

    def __init__(self, context: NodeContext, send_command: Callable[[bytes, float], None]) -> None:
        assert context.membership is not None
        self._context, self._membership = context, context.membership
        self._send_command = send_command
        self._operations: OrderedDict[int, _Operation] = OrderedDict()  # By target.

    @property
    def timer_s(self) -> float:
        return min((operation.due_s for operation in self._operations.values()), default=math.inf)

    def start_command(self, address: bytes, settings: str, now_s: float) -> None:
        """Restart the relay or gateway at `address`, with `settings` unless that TOML is empty."""
        target = self._membership.roster.find_member(address)
        if target is None or target.role not in ROUTER_ROLES:
            raise InputError("the target of a command must be a relay or gateway in the roster")
        if len(settings.encode()) > SETTINGS_BYTES_MAX:
            raise InputError(
                f"the settings have {len(settings.encode())} bytes, exceeding {SETTINGS_BYTES_MAX}"
            )
        pending = [item.target for item in self._operations.values() if item.due_s < math.inf]
        if target in pending or len(pending) >= PENDING_COUNT_MAX:
            raise InputError(f"wait for the commands to {', '.join(member.call_sign for member in pending)}")
        operation = _Operation(target, settings, now_s, now_s, now_s + ANSWER_TIMEOUT_S)
        insert_bounded(self._operations, target.short_address, operation, _OPERATION_COUNT_MAX)

    def handle_timer(self, now_s: float) -> None:
        for operation in self._operations.values():
            if operation.deadline_s <= now_s and operation.due_s <= now_s:
                operation.state, operation.due_s = "no_answer", math.inf
            elif operation.due_s <= now_s:
                self._send_attempt(operation, now_s)

    def receive_reply(self, data: bytes, now_s: float) -> None:
        """May raise `MalformedPacketError`."""
        operation = self._operations.get(parse_endpoints(data)[1])
        if operation is None or operation.due_s == math.inf:
            return
        reply = verify_reply(data, operation.target.public_key, self._context.identity.address)
        if reply.command_hash not in operation.sent_hashes:
            return
        operation.sent_hashes.clear()
        operation.token, operation.text = reply.token, reply.text
        has_restarted = reply.uptime_s < now_s - operation.first_token_s
        if reply.outcome == RemoteOutcome.APPLIED or (has_restarted and not operation.settings):
            operation.state, operation.due_s = "done", math.inf
        elif reply.outcome in (RemoteOutcome.REVERTED, RemoteOutcome.REFUSED):
            operation.state, operation.due_s = RemoteOutcome(reply.outcome).name.lower(), math.inf
        elif reply.outcome == RemoteOutcome.RESTARTING:
            if operation.state == "pending":
                operation.state, operation.deadline_s = "restarting", now_s + CONFIRMATION_TIMEOUT_S
            operation.token, operation.due_s = b"", now_s + 2 * RESTART_DELAY_S
        else:
            self._send_attempt(operation, now_s)

    def list_commands(self, now_s: float) -> list[dict[str, Any]]:
        """Return the latest command to each target, the newest first."""
        return [
            {
                "call_sign": operation.target.call_sign,
                "settings": operation.settings,
                "state": operation.state,
                "error": operation.text or None,
                "age_s": round(now_s - operation.started_s),
            }
            for operation in reversed(self._operations.values())
        ]

    def _send_attempt(self, operation: _Operation, now_s: float) -> None:
        """Without a token, a random one makes the command unique, so that no replayed reply matches it."""
        action = RemoteAction.RESTART
        if operation.settings:
            action = (
                RemoteAction.TRY_SETTINGS if operation.state == "pending" else RemoteAction.CONFIRM_SETTINGS
            )
        if operation.token:
            operation.first_token_s = min(operation.first_token_s, now_s)
        token = operation.token or self._context.random.randbytes(TOKEN_BYTES)
        target = operation.target
        command = RemoteCommand(
            self._membership.short_address, target.short_address, action, token, operation.settings
        )
        data = sign_message(command, self._context.identity, target.address)
        operation.sent_hashes.add(compute_command_hash(data))
        operation.due_s = now_s + RETRY_INTERVAL_S
        self._send_command(data, now_s)
