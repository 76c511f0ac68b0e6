"""Verifies the delivery proofs in other coordinators' entries of the incident log."""

from collections.abc import Sequence

from ridgemesh.crypto.bls import Statement, verify_batch
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.proof import get_share_signed_bytes, get_signed_bytes
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage


class ProofCompleter:
    """Restores the fields that `IncidentLog.append_outcome` omits from a proof."""

    def __init__(self, roster: Roster | None) -> None:
        # The messages that have a logged proof for whose key this node needs a newer roster.
        self.unverifiable_ids: set[bytes] = set()
        self._roster = roster

    def complete_proof(self, message: OutboxMessage, proof: StoredProof) -> StoredProof | None:
        """Return `proof` with the roster's key and the bytes that it must sign, if its signer is eligible."""
        roster, is_bls = self._roster, proof.scheme is ProofScheme.BLS12381
        if roster is None or not proof.signer or message.recipient not in (proof.signer, COMMAND_RECIPIENT):
            return None
        signer = roster.find_record(proof.signer)
        key = roster.find_proof_key(signer.short_address) if signer and is_bls else None
        if signer is None or (is_bls and key is None):
            self.unverifiable_ids.add(message.message_id)
            return None
        if message.recipient != signer.address and signer.role is not Role.COORDINATOR:
            return None
        public_key = (proof.public_key or key.public_key) if key else signer.public_key[KEY_BYTES:]
        if is_bls and not roster.has_proof_key(signer, public_key):
            return None
        signed_bytes = (get_share_signed_bytes if is_bls else get_signed_bytes)(message.message_id)
        return proof._replace(signed_bytes=signed_bytes, public_key=public_key)


def select_valid_proofs(proofs: Sequence[StoredProof]) -> set[StoredProof]:
    batch = [proof for proof in proofs if proof.scheme is ProofScheme.BLS12381 and not proof.cosigned]
    pairs = tuple((proof.signature, Statement(proof.public_key, proof.signed_bytes)) for proof in batch)
    valid_proofs = set(batch) if len(batch) > 1 and verify_batch(pairs) else set()
    return valid_proofs | {
        proof for proof in proofs if proof not in valid_proofs and proof.verify_signature()
    }
