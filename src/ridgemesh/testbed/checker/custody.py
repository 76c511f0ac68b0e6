"""P4 and P5 for bundles, which a gateway may store and a handheld may accept for an absent member.

`LeakChecker` checks the outer packet. This module checks the origin of a bundle's own fields.
"""

from collections import defaultdict
from contextlib import suppress

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import CUSTODY_KINDS, NEARBY_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.custody.bundle import Bundle, is_bundle_valid, parse_bundle
from ridgemesh.custody.wire import Receipt, parse_custody_payload
from ridgemesh.testbed.checker.contacts import CONTACT_LIFETIME_S
from ridgemesh.testbed.checker.context import INTERRUPTIONS, CheckContext
from ridgemesh.testbed.checker.replies import QUEUED_REPLY_TIMEOUT_S, RECONNECTION_S


class CustodyChecker:
    def __init__(self, context: CheckContext) -> None:
        self._context = context
        self._roster = context.district.roster
        # What each gateway has decoded by radio: bundles with their depositors by key, and messages' ends.
        self._deposits: defaultdict[str, dict[bytes, tuple[Bundle, set[int]]]] = defaultdict(dict)
        self._conversations: set[tuple[str, int, int]] = set()
        self._mentions: set[tuple[int, int]] = set()  # Holder and absent member, on any gateway's radio.
        self._proof_keys: defaultdict[str, set[bytes]] = defaultdict(set)  # From the backbone, for deposits.
        self._forwarded_times_s: dict[tuple[str, bytes], float] = {}  # By gateway and key.
        self._transmitted_times_s: dict[bytes, float] = {}  # Of proofs, by id prefix.

    def record_radio_packet(self, gateway: str, packet: Packet) -> None:
        """Record a whole `packet` that `gateway` has decoded."""
        if self._roster.get_role(packet.source) is not Role.HANDHELD or packet.destination == NEARBY_ADDRESS:
            return
        with suppress(MalformedPacketError):
            if packet.kind is PacketKind.MESSAGE:
                self._conversations.add((gateway, packet.source, packet.destination))
            elif packet.kind is PacketKind.BUNDLE:
                bundle = parse_bundle(packet.payload)
                self._deposits[gateway].setdefault(bundle.key, (bundle, set()))[1].add(packet.source)
                self._mentions.add((packet.source, bundle.source))
            elif packet.kind is PacketKind.CUSTODY:
                payload = parse_custody_payload(packet.payload)
                reaches = [] if isinstance(payload, Receipt) else payload
                self._mentions.update((packet.source, reach.member) for reach in reaches)

    def record_uplink_packet(self, gateway: str, packet: Packet | None, is_outbound: bool) -> None:
        if packet is None or packet.kind is not PacketKind.BUNDLE:
            return
        context, now_s = self._context, self._context.scheduler.now_s
        with suppress(MalformedPacketError):
            bundle = parse_bundle(packet.payload)
            if is_outbound:
                self._forwarded_times_s[gateway, bundle.key] = now_s
                if packet.source == context.district.short_addresses[gateway]:
                    self._check_custody(gateway, bundle)
            elif packet.destination == context.district.short_addresses[gateway] and is_bundle_valid(
                bundle, self._roster
            ):
                self._record_proof(gateway, bundle, self._roster.get_role(packet.source))

    def check_transmission(self, gateway: str, packet: Packet) -> bool:
        """Check a transmitted `packet`. Return whether `gateway` itself created it from stored data."""
        roles = {self._roster.get_role(packet.source), self._roster.get_role(packet.destination)}
        is_downward = self._roster.get_role(packet.destination) is Role.HANDHELD and len(roles) > 1
        if packet.kind not in CUSTODY_KINDS or not is_downward:
            return False
        is_own = packet.source == self._context.district.short_addresses[gateway]
        if packet.kind is PacketKind.BUNDLE:
            bundle = parse_bundle(packet.payload)
            if bundle.is_proof:
                self._transmitted_times_s[bundle.id_prefix] = self._context.scheduler.now_s
            if (
                bundle.destination != packet.destination
                and (packet.destination, bundle.destination) not in self._mentions
            ):
                detail = f"transmitted a bundle for {bundle.destination}, "
                detail += f"which {packet.destination} never mentioned"
                self._context.record_violation("P4", gateway, detail)
            if is_own:
                self._check_custody(gateway, bundle)
        elif is_own and not self._is_answer(gateway, packet):
            detail = f"transmitted a custody packet that answers nothing of {packet.destination}"
            self._context.record_violation("P4", gateway, detail)
        return is_own

    def _check_custody(self, gateway: str, bundle: Bundle) -> None:
        if bundle.key not in self._deposits[gateway] and bundle.key not in self._proof_keys[gateway]:
            detail = "sent a bundle that is neither from its own radio side nor the proof of one"
            self._context.record_violation("P4", gateway, detail)

    def _is_answer(self, gateway: str, packet: Packet) -> bool:
        payload = parse_custody_payload(packet.payload)
        if isinstance(payload, Receipt):
            deposit = self._deposits[gateway].get(payload.key)
            return deposit is not None and packet.destination in deposit[1]
        return all((gateway, packet.destination, reach.member) in self._conversations for reach in payload)

    def _record_proof(self, gateway: str, proof: Bundle, role: Role | None) -> None:
        scheduler = self._context.scheduler
        for key, (message, depositors) in self._deposits[gateway].items():
            if proof.is_answer(message.source, message.destination, message.id_prefix, self._roster):
                self._proof_keys[gateway].add(proof.key)
                forwarded_s = self._forwarded_times_s.pop((gateway, key), None)
                if (
                    role is Role.COORDINATOR
                    and forwarded_s
                    and scheduler.now_s < forwarded_s + CONTACT_LIFETIME_S
                ):
                    arguments = gateway, proof, sorted(depositors), forwarded_s
                    scheduler.call_at(scheduler.now_s + QUEUED_REPLY_TIMEOUT_S, self._check_reply, *arguments)

    def _check_reply(self, gateway: str, proof: Bundle, depositors: list[int], forwarded_s: float) -> None:
        """Check a coordinator's proof of a deposit as a reply, with the same exemptions as any member's."""
        context, now_s = self._context, self._context.scheduler.now_s
        if self._transmitted_times_s.get(proof.id_prefix, -1) >= forwarded_s:
            return
        has_path = all(
            context.topology.has_path(name, gateway, forwarded_s, now_s)
            for name, address in context.district.short_addresses.items()
            if address in depositors
        )
        was_down = context.was_interrupted(gateway, forwarded_s - RECONNECTION_S, now_s, *INTERRUPTIONS)
        if has_path and not was_down and not context.was_hub_down(gateway, forwarded_s, now_s):
            detail = f"dropped the proof of a bundle that it forwarded at {forwarded_s:.2f} s"
            context.record_violation("P5", gateway, detail)
