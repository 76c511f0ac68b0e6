"""A relay that follows the statement. It needs a certificate only to grant a key or to obey a command."""

from contextlib import suppress

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.node.certificates.packets import Presentation, parse_certificate_payload
from ridgemesh.node.context import NodeContext
from ridgemesh.node.relay import RelayNode, RouterNode
from ridgemesh.node.remote.executor import CommandExecutor
from ridgemesh.node.remote.messages import MARKER


class CertifiedRouterNode(RouterNode):
    """What relays and gateways share: remote commands."""

    def __init__(self, context: NodeContext, now_s: float) -> None:
        self._executor = CommandExecutor(context, now_s)
        super().__init__(context, now_s)

    def _get_router_timer(self) -> float:
        return min(super()._get_router_timer(), self._executor.timer_s)

    def _handle_router_timer(self, now_s: float) -> None:
        self._executor.handle_timer(now_s)
        super()._handle_router_timer(now_s)

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        """A gateway sends the certificate of a coordinator ahead of its command."""
        if packet.kind is not PacketKind.CERTIFICATE:
            return super()._receive_packet(packet, now_s)
        with suppress(MalformedPacketError, StorageError):
            if isinstance(payload := parse_certificate_payload(packet.payload), Presentation):
                self.updater.store_certificate(payload.certificate, now_s)
        return True

    def _answer_probe(self, probe: bytes, now_s: float) -> None:
        if not probe.startswith(MARKER):
            super()._answer_probe(probe, now_s)
        elif reply := self._executor.receive_command(probe, now_s):
            self._send_health_packet(reply, now_s)


class CertifiedRelayNode(CertifiedRouterNode, RelayNode):
    pass
