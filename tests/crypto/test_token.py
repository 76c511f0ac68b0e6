import hmac
from random import Random

import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from hypothesis import given, settings, strategies

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.token import TokenMode, decrypt_token, decrypt_with_identity, encrypt_to_identity

RECIPIENT = generate_identity(Random(1))
OTHER_IDENTITY = generate_identity(Random(2))


@settings(derandomize=True, deadline=None, database=None)
@given(strategies.binary(max_size=400), strategies.sampled_from(TokenMode))
def test_round_trip_reports_mode(plaintext, mode):
    body = encrypt_to_identity(RECIPIENT.public_key, plaintext, mode, Random(3))
    assert len(body) == 80 + 16 * (len(plaintext) // 16 + 1)
    assert decrypt_with_identity(RECIPIENT, body) == (plaintext, mode)


@pytest.mark.parametrize("mode", TokenMode)
def test_altered_or_truncated_body_is_rejected(mode):
    body = encrypt_to_identity(RECIPIENT.public_key, b"text", mode, Random(3))
    for index, value in enumerate(body):
        for invalid_body in body[:index], bytes(index), body[:index] + bytes([value ^ 1]) + body[index + 1 :]:
            with pytest.raises(MalformedPacketError):
                decrypt_with_identity(RECIPIENT, invalid_body)
    with pytest.raises(MalformedPacketError):
        decrypt_with_identity(OTHER_IDENTITY, body)


def test_ratchet_replaces_identity_key():
    ratchet = OTHER_IDENTITY.public_key[:32]
    body = encrypt_to_identity(RECIPIENT.public_key, b"text", TokenMode.AES_256, Random(3), ratchet)
    assert decrypt_with_identity(RECIPIENT, body, [OTHER_IDENTITY.exchange_key])[0] == b"text"
    with pytest.raises(MalformedPacketError):
        decrypt_with_identity(RECIPIENT, body)


def test_ciphertext_depends_only_on_random_argument():
    bodies = [encrypt_to_identity(RECIPIENT.public_key, b"", TokenMode.AES_128, Random(s)) for s in (3, 3, 4)]
    assert bodies[0] == bodies[1] != bodies[2]


def create_token(key, padded):
    encryptor = Cipher(algorithms.AES(key[32:]), modes.CBC(bytes(16))).encryptor()
    content = bytes(16) + encryptor.update(padded)
    return content + hmac.digest(key[:32], content, "sha256")


@pytest.mark.parametrize("size_bytes", [0, 5, 15, 16])
def test_padding_of_zeros_and_a_final_length_is_accepted(size_bytes):
    key, plaintext, pad_bytes = bytes(range(64)), b"x" * size_bytes, 16 - size_bytes % 16
    assert decrypt_token(key, create_token(key, plaintext + pad_bytes.to_bytes(pad_bytes))) == plaintext


@pytest.mark.parametrize("pad_bytes", [0, 17])
def test_authentic_token_with_impossible_padding_length_is_rejected(pad_bytes):
    with pytest.raises(MalformedPacketError, match="padding"):
        decrypt_token(bytes(64), create_token(bytes(64), pad_bytes.to_bytes(32)))
