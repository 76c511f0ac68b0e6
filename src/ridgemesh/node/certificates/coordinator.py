"""Adds remote commands, and the suspension of a guest's expiry during an SOS, to the coordinator."""

from collections import OrderedDict
from contextlib import suppress
from dataclasses import asdict
from typing import Any

from ridgemesh.backbone.member_channel import Message, MessageType
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import StorageError
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.delivery.command_keys import CommandKeys
from ridgemesh.messaging.model import FIX_AGE_S_MAX, InboxMessage, Location, MessageEvent
from ridgemesh.node.certificates.distress import decrypt_fix
from ridgemesh.node.context import NodeContext
from ridgemesh.node.coordinator import CoordinatorNode
from ridgemesh.node.health.trace import TRACE_RESULT, TraceResult
from ridgemesh.node.remote.commander import RemoteCommander
from ridgemesh.node.updates.alerts import ENTRY_COUNT_MAX


class CertifiedCoordinatorNode(CoordinatorNode):
    def __init__(self, context: NodeContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self._commander = RemoteCommander(context, self._send_command)
        self._command_keys = CommandKeys(self.messenger.context)
        # By call sign: the location in the last distress frame, its age then, and the time of reception.
        self._guest_fixes: OrderedDict[str, tuple[Location, int, float]] = OrderedDict()
        if not self.updater.roster.certificates.is_empty:
            with suppress(StorageError):
                for alert in SosService(self.messenger).list_active_alerts():
                    self._suspend_expiry(alert.sender)

    def take_events(self) -> list[MessageEvent]:
        """Also suspend the expiry for emergencies that arrive through another coordinator's log."""
        events = super().take_events()
        for event in events:
            if isinstance(event.message, InboxMessage) and event.message.is_emergency:
                self._suspend_expiry(event.message.sender)
        return events

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = super().get_status(now_s)
        for alert in status["membership"]["alerts"]:
            if alert["kind"] == "guest_emergency" and (fix := self._guest_fixes.get(alert["call_sign"])):
                location, fix_age_s, received_s = fix
                fix_age_s = min(fix_age_s + round(now_s - received_s), FIX_AGE_S_MAX)
                alert |= {"location": asdict(location), "fix_age_s": fix_age_s}
        return status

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

    def _store_guest_fix(self, content: bytes, now_s: float) -> None:
        certificate = self.updater.roster.certificates.get_certificate(int.from_bytes(content[:2]))
        if certificate and (fix := decrypt_fix(self._command_keys, certificate.member, content[2:])):
            insert_bounded(self._guest_fixes, certificate.member.call_sign, (*fix, now_s), ENTRY_COUNT_MAX)

    def _send_command(self, data: bytes, now_s: float) -> None:
        self._channel.send_to_members(self._list_gateways(), MessageType.TRACE, data, now_s)

    def _receive_message(self, message: Message, now_s: float) -> None:
        is_trace = message.message_type == MessageType.TRACE
        if is_trace and TRACE_RESULT.unpack_from(message.content)[1] == TraceResult.REPLY:
            self._commander.receive_reply(message.content[TRACE_RESULT.size :], now_s)
        elif message.message_type == MessageType.DISTRESS:
            self._store_guest_fix(message.content, now_s)
        else:
            super()._receive_message(message, now_s)
