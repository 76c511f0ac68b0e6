"""The bytes that a message and its proof occupy in frames, from the production encoders."""

from collections.abc import Iterator
from random import Random

from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.bls import BLS_SIGNATURE_BYTES
from ridgemesh.crypto.envelope import TAG_BYTES
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import TokenMode, encrypt_to_identity, omit_iv, truncate_mac
from ridgemesh.messaging.delivery.abbreviations import abbreviate_record
from ridgemesh.messaging.delivery.records import ENVELOPE_BYTES_MAX, MessageRecord, encode_record
from ridgemesh.messaging.lxmf.content import create_lxmf_messages
from ridgemesh.messaging.model import Content, Location
from ridgemesh.radio.wire.frame import Hop, encode_hop
from ridgemesh.radio.wire.proofs import AggregateProof, ProofShare, encode_aggregate_proof
from ridgemesh.testbed.scenario.district import create_district
from ridgemesh.testbed.scenario.model import Scenario, SendEvent
from ridgemesh.testbed.sim.scheduler import SIMULATED_UTC_ORIGIN_S


class MessageSizer:
    """Key lookups, fragment headers and fragment statuses are not counted, and no two proofs are merged.

    Each position counts as near the previous one.
    """

    def __init__(self, scenario: Scenario) -> None:
        self._roles = scenario.roles
        self._addresses = dict.fromkeys(scenario.roles, UPLINK_ADDRESS)
        self._addresses |= create_district(scenario).short_addresses
        self._random = Random(0)
        self._identity = generate_identity(self._random)

    def generate_item_sizes(
        self, event: SendEvent, hops: list[tuple[str, str]]
    ) -> Iterator[tuple[str, str, int]]:
        """Yield the transmitter, receiver and size of each frame item; proofs retrace `hops`."""
        for message, proof in self._generate_exchanges(event):
            is_upward = True
            for a, b in hops:
                is_upward &= self._roles[a] is not Role.GATEWAY
                relay = self._addresses[hops[0][1] if is_upward else hops[-1][0]]
                yield from self._measure_items(Hop(message, self._addresses[b], is_upward, relay), a, b)
                yield from self._measure_items(Hop(proof, self._addresses[a], not is_upward, relay), b, a)

    def _measure_items(self, hop: Hop, a: str, b: str) -> Iterator[tuple[str, str, int]]:
        packet, is_from_handheld = hop.packet, self._roles[a] is Role.HANDHELD
        for offset in range(0, len(packet.payload), ENVELOPE_BYTES_MAX):
            part = packet._replace(payload=packet.payload[offset : offset + ENVELOPE_BYTES_MAX])
            hop = hop._replace(packet=part, is_upward=hop.is_upward or is_from_handheld)
            yield a, b, len(encode_hop(hop, self._addresses[a], is_from_handheld, False))

    def _generate_exchanges(self, event: SendEvent) -> Iterator[tuple[Packet, Packet]]:
        content: Content = event.content if isinstance(event.content, str) else Location(**event.content)
        sender, recipient = self._addresses[event.sender], self._addresses[event.recipient]
        if Role.OUTSIDER not in (self._roles[event.sender], self._roles[event.recipient]):
            record = encode_record(MessageRecord(int(SIMULATED_UTC_ORIGIN_S), 0, event.is_emergency, content))
            references = [content] if isinstance(content, Location) else []
            record = abbreviate_record(record, SIMULATED_UTC_ORIGIN_S, references) or record
            proof_bytes, prover = BLS_SIGNATURE_BYTES, recipient
            if self._roles[event.recipient] is Role.COORDINATOR:
                proof = AggregateProof(bytes(BLS_SIGNATURE_BYTES), [ProofShare(sender, 0, b"")])
                proof_bytes, prover = len(encode_aggregate_proof(proof)), UPLINK_ADDRESS
            yield (
                Packet(PacketKind.MESSAGE, sender, recipient, bytes(TAG_BYTES) + record),
                Packet(PacketKind.PROOF, prover, sender, bytes(proof_bytes)),
            )
            return
        identity, random, mode = self._identity, self._random, TokenMode.AES_256
        prefix, signature = bytes(payloads.PREFIX_BYTES), bytes(SIGNATURE_BYTES)
        for message in create_lxmf_messages(
            identity, identity.address, content, SIMULATED_UTC_ORIGIN_S, random, None
        ):
            plaintext = message.encode_opportunistic()
            if self._roles[event.sender] is Role.OUTSIDER:
                body = truncate_mac(encrypt_to_identity(identity.public_key, plaintext, mode, random))
                yield (
                    payloads.create_inbound_packet(recipient, payloads.InboundData(body)),
                    payloads.create_outbound_packet(
                        recipient, payloads.OutboundProof(bytes(ADDRESS_BYTES), signature)
                    ),
                )
            else:
                body = omit_iv(encrypt_to_identity(identity.public_key, plaintext, mode, random))
                yield (
                    payloads.create_outbound_packet(sender, payloads.PrefixedData(prefix, body)),
                    payloads.create_inbound_packet(sender, payloads.InboundProof(prefix, signature)),
                )
