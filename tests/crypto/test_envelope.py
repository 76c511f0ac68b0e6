from random import Random

import pytest

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.envelope import TAG_BYTES, EnvelopeCipher
from ridgemesh.crypto.identity import generate_identity

SENDER, RECIPIENT, THIRD_PARTY = (generate_identity(Random(seed)) for seed in range(3))
SENDER_CIPHER = EnvelopeCipher(SENDER, RECIPIENT.public_key)
RECIPIENT_CIPHER = EnvelopeCipher(RECIPIENT, SENDER.public_key)
ENVELOPE = SENDER_CIPHER.encrypt_envelope(b"subject found")


def test_only_the_recipient_decrypts():
    assert RECIPIENT_CIPHER.decrypt_envelope(ENVELOPE) == b"subject found"
    assert b"found" not in ENVELOPE
    for cipher in SENDER_CIPHER, EnvelopeCipher(THIRD_PARTY, SENDER.public_key):
        with pytest.raises(MalformedPacketError):
            cipher.decrypt_envelope(ENVELOPE)


def test_every_bit_flip_and_truncation_is_rejected():
    flipped = [
        (int.from_bytes(ENVELOPE) ^ 1 << bit).to_bytes(len(ENVELOPE)) for bit in range(8 * len(ENVELOPE))
    ]
    for envelope in flipped + [ENVELOPE[:size] for size in range(len(ENVELOPE))]:
        with pytest.raises(MalformedPacketError):
            RECIPIENT_CIPHER.decrypt_envelope(envelope)


def test_plaintexts_with_a_common_prefix_use_different_keystreams():
    envelopes = [SENDER_CIPHER.encrypt_envelope(bytes(16) + bytes([suffix])) for suffix in range(256)]
    assert len({envelope[TAG_BYTES:-1] for envelope in envelopes}) == 256
