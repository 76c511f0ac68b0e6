"""Proofs for several handhelds with one parent. One is the destination, and the others overhear it."""

from collections.abc import Callable, Sequence

from ridgemesh.crypto.shared_proof import ProofOffer, list_further_senders
from ridgemesh.radio.link import LinkLayer
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.queue import EntryState


def list_further_receivers(packet: Packet) -> list[int]:
    """Return a handheld for each message that `packet` proves after the first."""
    return list_further_senders(packet.payload) if packet.kind is PacketKind.PROOF else []


def merge_proof(
    link: LinkLayer, proof: Packet, offers: Sequence[ProofOffer], get_parent: Callable[[int], int]
) -> bool:
    """Replace a waiting proof by the offer that covers both it and `proof`. Return False if there is none."""
    for entry in link.list_entries(EntryState.WAITING):
        if entry.kind == PacketKind.PROOF and not entry.is_upward:
            queued_payload = link.queue.read_packet(entry).payload
            for offer in offers:
                if queued_payload.startswith(offer.replaced_prefix):
                    # Either handheld can have moved since it sent its message.
                    has_same_parent = get_parent(entry.destination) == get_parent(proof.destination) != 0
                    shared_proof = proof._replace(payload=offer.payload)
                    return has_same_parent and link.replace_packet(entry, shared_proof)
    return False
