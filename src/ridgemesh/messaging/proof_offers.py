"""A coordinator's offers to replace a proof that still waits at a gateway by a shared one."""

from typing import NamedTuple

from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.shared_proof import (
    SHARED_MESSAGE_COUNT_MAX,
    ProofOffer,
    SavedMessage,
    create_shared_proof,
    encode_offers,
)

_HISTORY_LIFETIME_S = 120.0  # An older proof has almost always left the gateway's queue.


class _History(NamedTuple):
    """`messages` are newest first, and `proofs[i]` covers the first i + 1 of them."""

    messages: list[SavedMessage]
    proofs: list[bytes]
    expiry_s: float


class ProofOfferer:
    """It cannot know which form of the previous proof the gateway queued, so it extends every form."""

    def __init__(self, identity: Identity) -> None:
        self._identity = identity
        self._histories: dict[int, _History] = {}  # By the senders' parent.

    def append_offers(self, plain_proof: bytes, message: SavedMessage, parent: int, now_s: float) -> bytes:
        """Return the backbone payload for `message`, whose sender is attached to the router `parent`."""
        self._histories = {key: value for key, value in self._histories.items() if value.expiry_s > now_s}
        history = self._histories.get(parent, _History([], [], now_s))
        if message in history.messages:
            return plain_proof
        messages = [message, *history.messages][:SHARED_MESSAGE_COUNT_MAX]
        shared_proofs = [
            create_shared_proof(self._identity, messages[:count]) for count in range(2, len(messages) + 1)
        ]
        self._histories[parent] = _History(
            messages, [plain_proof, *shared_proofs], now_s + _HISTORY_LIFETIME_S
        )
        return encode_offers(plain_proof, map(ProofOffer, history.proofs, shared_proofs))
