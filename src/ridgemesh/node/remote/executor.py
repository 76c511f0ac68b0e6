"""The relay's or gateway's side of remote commands.

It has no clock, so a command must include a recent, random, single-use token of the target. New settings are
on trial until a second command confirms them, which proves that both directions still work.
"""

import math

from ridgemesh.core.errors import InputError, MalformedPacketError, StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.context import NodeContext
from ridgemesh.node.remote.messages import (
    TOKEN_BYTES,
    RemoteAction,
    RemoteCommand,
    RemoteOutcome,
    RemoteReply,
    compute_command_hash,
    parse_endpoints,
    sign_message,
    verify_command,
)
from ridgemesh.radio.clock import compute_time_scale

TRIAL_S = 900.0  # A restarted relay needs up to five minutes to join its tree or cell again.
TOKEN_LIFETIME_S = 300.0
RESTART_DELAY_S = 20.0  # Leaves time to transmit the reply.
STALE_REPLY_GAP_S = 10.0  # Rate-limits the only reply that a replayed command can cause.


class CommandExecutor:
    def __init__(self, context: NodeContext, now_s: float) -> None:
        self._context = context
        self._booted_s = self._stale_reply_allowed_s = now_s
        self._token, self._token_expiry_s = b"", -math.inf
        self._time_scale = compute_time_scale(context.radio_parameters)
        is_on_trial = context.control is not None and context.control.is_on_trial
        self.timer_s = now_s + TRIAL_S * self._time_scale if is_on_trial else math.inf

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s and self._context.control:
            self.timer_s = math.inf
            self._context.control.restart_node()

    def receive_command(self, data: bytes, now_s: float) -> bytes | None:
        """Return the reply, unless `data` is not from a coordinator that is still a member."""
        context = self._context
        assert context.membership is not None
        try:
            coordinator = context.membership.roster.get_member(parse_endpoints(data)[0])
            if coordinator is None or coordinator.role is not Role.COORDINATOR:
                return None
            command = verify_command(data, coordinator.public_key, context.identity.address)
        except MalformedPacketError:
            return None
        is_current = command.token == self._token and now_s < self._token_expiry_s
        if not is_current and now_s < self._stale_reply_allowed_s:
            return None
        if is_current or now_s >= self._token_expiry_s:
            self._token = context.random.randbytes(TOKEN_BYTES)
            self._token_expiry_s = now_s + TOKEN_LIFETIME_S * self._time_scale
        outcome, text = RemoteOutcome.STALE_TOKEN, ""
        try:
            if is_current:
                outcome = self._execute_command(command, now_s)
            else:
                self._stale_reply_allowed_s = now_s + STALE_REPLY_GAP_S * self._time_scale
        except (InputError, StorageError) as error:
            outcome, text = RemoteOutcome.REFUSED, str(error)
        fields = outcome, self._token, compute_command_hash(data), int(now_s - self._booted_s), text
        reply = RemoteReply(coordinator.short_address, context.membership.short_address, *fields)
        return sign_message(reply, context.identity, coordinator.address)

    def _execute_command(self, command: RemoteCommand, now_s: float) -> RemoteOutcome:
        control = self._context.control
        if control is None or command.action > max(RemoteAction):
            raise InputError(f"this node cannot perform action {command.action}")
        if command.action != RemoteAction.RESTART:
            if control.has_settings(command.settings):
                if control.is_on_trial:
                    control.commit_trial()
                    self.timer_s = math.inf
                return RemoteOutcome.APPLIED
            if command.action == RemoteAction.CONFIRM_SETTINGS:
                is_restart_due = self.timer_s < math.inf and not control.is_on_trial
                return RemoteOutcome.RESTARTING if is_restart_due else RemoteOutcome.REVERTED
            if control.is_on_trial:
                raise InputError("other settings are still on trial")
            control.prepare_trial(command.settings)
        self.timer_s = min(self.timer_s, now_s + RESTART_DELAY_S * self._time_scale)
        return RemoteOutcome.RESTARTING
