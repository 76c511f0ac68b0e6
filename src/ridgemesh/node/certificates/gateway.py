"""Adds admission by certificate, and lookups within an airtime budget, to the gateway."""

import math
from contextlib import suppress

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.core.errors import InputError, MalformedPacketError, StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import CUSTODY_KINDS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.certificate import CertificateError, parse_certificate
from ridgemesh.crypto.certificate_store import compute_fingerprint
from ridgemesh.crypto.identity import KEY_BYTES, verify_signature
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.custody.expiry import suspend_expiries
from ridgemesh.node.certificates.packets import (
    HINT_COUNT_MAX,
    CallSignLookup,
    CertificatePayload,
    CertificateVerdict,
    Distress,
    Lookup,
    Presentation,
    TeammateHint,
    encode_certificate_payload,
    encode_distress,
    parse_certificate_payload,
)
from ridgemesh.node.certificates.relay import CertifiedRouterNode
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext
from ridgemesh.node.gateway import GatewayNode
from ridgemesh.node.health.trace import TraceResult
from ridgemesh.node.names import resolve_address
from ridgemesh.node.remote.messages import MARKER, parse_endpoints
from ridgemesh.node.updates.messages import compute_payload_bytes_max
from ridgemesh.radio.fragments import fragment_packet
from ridgemesh.radio.wire.addresses import parse_addresses
from ridgemesh.radio.wire.frame import PACKET_OVERHEAD_BYTES_MAX

# Airtime budgets for the first transmission of each packet. They scale with the duty cycle.
CERTIFICATE_AIRTIME_SHARE = 0.1
VERDICT_AIRTIME_SHARE = 0.02
BURST_S = 100.0  # The token buckets hold the budget of this period.
# Per interval, a handheld gets one verdict for its packets and one for a presentation.
VERDICT_INTERVAL_S = 60.0
EXPIRED_PACKET_INTERVAL_S = 2.0  # The mean interval between packets, for all expired guests combined.

_ANSWER_GAP_S = 12.0  # Per certificate and cell. It is shorter than a handheld's first retry delay.
_MASK_ADDRESS_COUNT = 256  # Gives each handheld of an address block a distinct bit.


class CertifiedGatewayNode(CertifiedRouterNode, GatewayNode):
    def __init__(self, context: NodeContext, now_s: float) -> None:
        super().__init__(context, now_s)
        # When each token bucket is full again.
        self._certificate_refill_s = self._verdict_refill_s = -math.inf
        self._expired_refill_s = -math.inf
        self._answer_mask, self._answer_expiry_s = 0, -math.inf  # One bit per certificate and cell.
        self._verdict_mask = 0
        self._mask_expiry_s = -math.inf

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        roster = self.updater.roster
        if packet.kind is PacketKind.CERTIFICATE and packet.source != UPLINK_ADDRESS:
            role = roster.get_role(packet.source) if packet.destination == UPLINK_ADDRESS else None
            with suppress(MalformedPacketError, StorageError):
                payload = parse_certificate_payload(packet.payload)
                if role is Role.HANDHELD:
                    self._receive_payload(packet.source, payload, now_s)
                elif role in ROUTER_ROLES and isinstance(payload, Distress):
                    self._receive_distress(packet.source, payload, now_s)
            return True
        suspend_expiries(packet, roster)
        is_suspended = roster.is_expired(packet.source) and roster.get_member(packet.source)
        if is_suspended and not self._admit_expired_packet(packet, now_s):
            return True
        listed = parse_addresses(packet.payload) if packet.kind is PacketKind.ATTACH else ()
        for address in filter(self._is_unadmitted, sorted({packet.source, *listed})):
            verdict = CertificateVerdict(
                roster.certificates.get_fingerprint(address), roster.get_refusal(address)
            )
            self._send_verdict(address, verdict, False, packet.is_emergency, now_s)
        if self._is_unadmitted(packet.source):
            self._forward_unverifiable_emergency(packet, now_s)
            return True
        has_entry = self.boundary.admits_member_packets
        addresses = () if roster.certificates.is_empty else sorted({packet.source, *listed})
        arrivals = [address for address in addresses if not has_entry(address)]
        is_accepted = super()._receive_packet(packet, now_s)
        for member in filter(None, map(roster.get_member, filter(has_entry, arrivals))):
            self._hint_teammates(member, now_s)
        return is_accepted

    def _forward_unverifiable_emergency(self, packet: Packet, now_s: float) -> None:
        """Leave the check of the sender's certificate to the coordinators, if this disk cannot store it."""
        is_for_command = (packet.kind, packet.destination) == (PacketKind.MESSAGE, COMMAND_ADDRESS)
        if (
            is_for_command
            and packet.is_emergency
            and not self.updater.can_store_certificates
            and self.updater.roster.get_refusal(packet.source) is None
            and self._admit_expired_packet(packet, now_s)
        ):
            self.boundary.send_to_command(packet, now_s)

    def _admit_expired_packet(self, packet: Packet, now_s: float) -> bool:
        """After an emergency, an expired guest can also confirm messages, forward and write to command."""
        is_for_command = (
            packet.destination == COMMAND_ADDRESS
            or self._roster.get_role(packet.destination) is Role.COORDINATOR
        )
        is_allowed = packet.kind in (PacketKind.ATTACH, PacketKind.PROOF, *CUSTODY_KINDS) or (
            packet.kind is PacketKind.MESSAGE and (packet.is_emergency or is_for_command)
        )
        # Routine packets leave half of the burst to emergencies.
        burst_s = BURST_S if packet.is_emergency else BURST_S / 2
        if not is_allowed or self._expired_refill_s >= now_s + burst_s:
            return False
        self._expired_refill_s = max(self._expired_refill_s, now_s) + EXPIRED_PACKET_INTERVAL_S
        return True

    def _send_distress(self, distress: Distress, now_s: float) -> None:
        if self.radio.parent:
            super()._send_distress(distress, now_s)
        self._receive_distress(self._short_address, distress, now_s)

    def _receive_distress(self, router: int, distress: Distress, now_s: float) -> None:
        """Alert the coordinators, or if the guest was renewed, send its certificate to `router`."""
        roster = self.updater.roster
        certificate = roster.certificates.get_certificate(distress.guest)
        if certificate is None or not verify_signature(
            certificate.member.public_key[KEY_BYTES:], distress.signature, encode_distress(roster)
        ):
            return
        if not roster.get_key_recipient(distress.guest):
            if distress.encrypted_fix:
                content = distress.guest.to_bytes(2) + distress.encrypted_fix
                coordinators = roster.list_short_addresses(Role.COORDINATOR)
                self.boundary.channel.send_to_members(coordinators, MessageType.DISTRESS, content, now_s)
            self.updater.alerts.record_guest_emergency(distress.guest, router, now_s)
        elif router != self._short_address:
            self._answer_lookup(router, distress.guest, distress.fingerprint, now_s)

    def _hint_teammates(self, member: Member, now_s: float) -> None:
        """Notify `member` and its teammates of each other, since a handheld sends only to known teammates.

        A handheld already knows the founders, and usually the members with lower short addresses.
        """
        roster = self.updater.roster
        team = (
            [other.short_address for other in roster if other.team == member.team and not other.is_revoked]
            if member.team
            else []
        )
        unknown = [address for address in team if address > max(member.short_address, len(roster))]
        hints = {member.short_address: unknown}
        if member.short_address > len(roster):
            hints |= {address: [member.short_address] for address in team if address < member.short_address}
        for handheld, addresses in hints.items() if len(team) <= HINT_COUNT_MAX else ():
            if addresses and self.radio.has_route(handheld):
                self._send_notice(handheld, TeammateHint(tuple(addresses)), False, now_s)

    def answer_trace_request(self, coordinator: int, request: bytes, now_s: float) -> None:
        if not request.startswith(MARKER):
            super().answer_trace_request(coordinator, request, now_s)
            return
        _, target = parse_endpoints(request)
        if target == self._short_address and (reply := self._executor.receive_command(request, now_s)):
            self._forward_report(target, reply, now_s)
        elif self._roster.get_role(target) in ROUTER_ROLES and len(self.radio.list_route(target)) > 1:
            if data := self.updater.roster.certificates.read_data(coordinator):  # The relay may lack it.
                self._send_payload(target, Presentation(data), False, now_s)
            self.radio.send_packet(Packet(PacketKind.HEALTH, UPLINK_ADDRESS, target, request), now_s)

    def _forward_report(self, reporter: int, payload: bytes, now_s: float) -> None:
        if not payload.startswith(MARKER):
            super()._forward_report(reporter, payload, now_s)
            return
        with suppress(MalformedPacketError):
            self._send_trace_result(parse_endpoints(payload)[0], reporter, TraceResult.REPLY, payload, now_s)

    def _is_unadmitted(self, address: int) -> bool:
        roster = self.updater.roster
        return (
            address > len(roster)
            and roster.get_role(address) is Role.HANDHELD
            and not roster.get_member(address)
        )

    def _receive_payload(self, handheld: int, payload: CertificatePayload, now_s: float) -> None:
        roster = self.updater.roster
        match payload:
            case Presentation(data) if parse_certificate(data).member.short_address != handheld:
                if roster.get_member(handheld) and self.updater.store_certificate(data, now_s):
                    self.updates.push_certificate(data)  # `handheld` forwards a bundle of that member.
            case Presentation(data):
                self._receive_certificate(handheld, data, now_s)
            case Lookup(items) if roster.get_member(handheld):
                for address, fingerprint in items:
                    self._answer_lookup(handheld, address, fingerprint, now_s)
            case CallSignLookup(call_sign) if roster.get_member(handheld):
                member = None
                with suppress(InputError):
                    member = roster.find_member(resolve_address(call_sign, roster))
                if member:
                    self._answer_lookup(handheld, member.short_address, 0, now_s)
                else:
                    self._send_notice(handheld, payload, False, now_s)

    def _answer_lookup(self, handheld: int, address: int, fingerprint: int, now_s: float) -> None:
        roster = self.updater.roster
        member, data = roster.get_member(address), roster.certificates.read_data(address)
        is_new = compute_fingerprint(data) not in (0, fingerprint)
        # The other handhelds of a cell overhear an answer, so their concurrent lookups need none.
        if now_s >= self._answer_expiry_s:
            self._answer_mask, self._answer_expiry_s = 0, now_s + _ANSWER_GAP_S
        bit = 1 << hash((address, self.radio.find_last_relay(handheld))) % _MASK_ADDRESS_COUNT
        is_new &= not self._answer_mask & bit
        if (
            member
            and member.role in MEMBER_ENDPOINT_ROLES
            and is_new
            and self._certificate_refill_s < now_s + BURST_S
        ):
            cost_s = (
                self._send_payload(handheld, Presentation(data), False, now_s) / CERTIFICATE_AIRTIME_SHARE
            )
            self._certificate_refill_s = max(self._certificate_refill_s, now_s) + cost_s
            self._answer_mask |= bit

    def _receive_certificate(self, handheld: int, data: bytes, now_s: float) -> None:
        roster, is_new = self.updater.roster, False
        try:
            certificate = parse_certificate(data)
            is_new = self.updater.store_certificate(data, now_s)
            is_valid = roster.find_member(certificate.member.address) is not None
            refusal = None if is_valid else roster.check_certificate(certificate, roster.time_s)
        except CertificateError as error:
            refusal = error.refusal
        if is_new:
            self.updates.push_certificate(data)
        if is_new and refusal is None:
            attachment = Packet(PacketKind.ATTACH, handheld, UPLINK_ADDRESS, handheld.to_bytes(2))
            self.boundary.receive_radio_packet(attachment, now_s)
        self._send_verdict(
            handheld, CertificateVerdict(compute_fingerprint(data), refusal), True, False, now_s
        )

    def _send_verdict(
        self, handheld: int, verdict: CertificateVerdict, is_answer: bool, is_emergency: bool, now_s: float
    ) -> None:
        if now_s >= self._mask_expiry_s:
            self._verdict_mask, self._mask_expiry_s = 0, now_s + VERDICT_INTERVAL_S
        bit = 1 << handheld % _MASK_ADDRESS_COUNT * 2 + is_answer
        if not self._verdict_mask & bit and self._send_notice(handheld, verdict, is_emergency, now_s):
            self._verdict_mask |= bit

    def _send_notice(
        self, handheld: int, payload: CertificatePayload, is_emergency: bool, now_s: float
    ) -> bool:
        if self._verdict_refill_s >= now_s + BURST_S:
            return False
        cost_s = self._send_payload(handheld, payload, is_emergency, now_s) / VERDICT_AIRTIME_SHARE
        self._verdict_refill_s = max(self._verdict_refill_s, now_s) + cost_s
        return cost_s > 0

    def _send_payload(
        self, destination: int, payload: CertificatePayload, is_emergency: bool, now_s: float
    ) -> float:
        """Return the airtime of the packet divided by the duty cycle, or 0 if the radio has refused it."""
        data, parameters = encode_certificate_payload(payload), self.context.radio_parameters
        packet = Packet(PacketKind.CERTIFICATE, UPLINK_ADDRESS, destination, data, is_emergency)
        if not self.radio.send_packet(packet, now_s):
            return 0.0
        parts = fragment_packet(packet, compute_payload_bytes_max(parameters))
        airtime_s = sum(
            parameters.get_airtime_s(len(part.payload) + PACKET_OVERHEAD_BYTES_MAX) for part in parts
        )
        return airtime_s * 100 / parameters.duty_cycle_percent
