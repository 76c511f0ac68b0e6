"""Adds remote commands to routers. A relay needs a certificate only for a key grant or a command."""

from contextlib import suppress

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.node.certificates.packets import (
    Distress,
    Presentation,
    encode_certificate_payload,
    parse_certificate_payload,
)
from ridgemesh.node.context import NodeContext
from ridgemesh.node.relay import RelayNode, RouterNode
from ridgemesh.node.remote.executor import CommandExecutor
from ridgemesh.node.remote.messages import MARKER
from ridgemesh.radio.clock import compute_time_scale

DISTRESS_GAP_S = 20.0  # Rate-limits a router's reports, which any past member can trigger.


class CertifiedRouterNode(RouterNode):
    """The handling of remote commands and of expired guests' emergencies, for relays and gateways."""

    def __init__(self, context: NodeContext, now_s: float) -> None:
        self._executor = CommandExecutor(context, now_s)
        super().__init__(context, now_s)
        self._radio_updates.report_distress = self._report_distress
        self._distress_allowed_s = now_s

    def _report_distress(self, guest: int, signature: bytes, encrypted_fix: bytes, now_s: float) -> None:
        """Forward the report unverified, because only a gateway has every certificate."""
        if now_s >= self._distress_allowed_s:
            self._distress_allowed_s = now_s + DISTRESS_GAP_S * compute_time_scale(
                self.context.radio_parameters
            )
            fingerprint = self.updater.roster.certificates.get_fingerprint(guest)
            self._send_distress(Distress(guest, fingerprint, signature, encrypted_fix), now_s)

    def _send_distress(self, distress: Distress, now_s: float) -> None:
        payload = encode_certificate_payload(distress)
        if self.radio.has_uplink:
            self.radio.send_packet(
                Packet(PacketKind.CERTIFICATE, self._short_address, UPLINK_ADDRESS, payload), now_s
            )

    def _get_router_timer(self) -> float:
        return min(super()._get_router_timer(), self._executor.timer_s)

    def _handle_router_timer(self, now_s: float) -> None:
        self._executor.handle_timer(now_s)
        super()._handle_router_timer(now_s)

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        """Store a certificate from a gateway: a coordinator's before its command, or a guest's renewal."""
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
