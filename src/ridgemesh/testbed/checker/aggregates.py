"""Traces an aggregate proof on the radio back to the shares that coordinators sent over the backbone."""

from collections import defaultdict
from contextlib import suppress

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.bls import add_signatures
from ridgemesh.crypto.proof import SignedShare, parse_signed_share
from ridgemesh.radio.wire.proofs import AggregateProof, parse_aggregate_proof, xor_ids


class ShareIndex:
    def __init__(self) -> None:
        # By handheld and signer id, then by id prefix.
        self._shares: defaultdict[tuple[int, int], dict[bytes, SignedShare]] = defaultdict(dict)

    def record_packet(self, packet: Packet | None) -> None:
        """Record the member's `packet` that a gateway received from the backbone."""
        if packet and packet.kind is PacketKind.PROOF and (share := parse_signed_share(packet.payload)):
            self._shares[packet.destination, share.signer_id][share.id_prefix] = share

    def split_packet(self, packet: Packet) -> list[Packet]:
        """Return one packet for each recipient of the radio `packet`, to be judged as if sent by itself.

        They have the shares' backbone payloads only if the aggregate is exactly the sum of those shares.
        """
        proof = parse_aggregate_proof(packet)
        if proof is None:
            return [packet]
        payloads = self._find_payloads(proof) or [packet.payload] * len(proof.shares)
        return [
            packet._replace(destination=share.handheld, payload=payload)
            for share, payload in zip(proof.shares, payloads, strict=True)
        ]

    def _find_payloads(self, proof: AggregateProof) -> list[bytes]:
        for first_id in reversed(self._shares[proof.shares[0][:2]]):
            shares = [
                share
                for handheld, signer_id, id_difference in proof.shares
                if (share := self._shares[handheld, signer_id].get(xor_ids(first_id, id_difference)))
            ]
            signatures = [share.signature for share in shares]
            with suppress(ValueError):
                if len(shares) == len(proof.shares) and add_signatures(*signatures) == proof.signature:
                    return [share.encode() for share in shares]
        return []
