"""A coordinator that answers an expired guest's SOS, and sends remote commands."""

from contextlib import suppress
from typing import Any

from ridgemesh.backbone.member_channel import Message, MessageType
from ridgemesh.core.errors import StorageError
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import InboxMessage, MessageEvent
from ridgemesh.node.context import NodeContext
from ridgemesh.node.coordinator import CoordinatorNode
from ridgemesh.node.health.trace import TRACE_RESULT, TraceResult
from ridgemesh.node.remote.commander import RemoteCommander


class CertifiedCoordinatorNode(CoordinatorNode):
    def __init__(self, context: NodeContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self._commander = RemoteCommander(context, self._send_command)
        if not self.updater.roster.certificates.is_empty:
            with suppress(StorageError):
                for alert in SosService(self.messenger).list_active_alerts():
                    self._suspend_expiry(alert.sender)

    def take_events(self) -> list[MessageEvent]:
        """An emergency can also arrive in the log of another coordinator."""
        events = super().take_events()
        for event in events:
            if isinstance(event.message, InboxMessage) and event.message.is_emergency:
                self._suspend_expiry(event.message.sender)
        return events

    def start_command(self, address: bytes, settings: str, now_s: float) -> None:
        self._commander.start_command(address, settings, now_s)

    def list_commands(self, now_s: float) -> list[dict[str, Any]]:
        return self._commander.list_commands(now_s)

    def get_timer(self) -> float:
        return min(super().get_timer(), self._commander.timer_s)

    def handle_timer(self, now_s: float) -> None:
        self._commander.handle_timer(now_s)
        super().handle_timer(now_s)

    def _suspend_expiry(self, address: bytes) -> None:
        with suppress(StorageError):
            if member := self.updater.roster.find_record(address):
                self.updater.roster.suspend_expiry(member.short_address)

    def _send_command(self, data: bytes, now_s: float) -> None:
        self._channel.send_to_members(self._list_gateways(), MessageType.TRACE, data, now_s)

    def _receive_message(self, message: Message, now_s: float) -> None:
        is_trace = message.message_type == MessageType.TRACE
        if is_trace and TRACE_RESULT.unpack_from(message.content)[1] == TraceResult.REPLY:
            self._commander.receive_reply(message.content[TRACE_RESULT.size :], now_s)
        else:
            super()._receive_message(message, now_s)
