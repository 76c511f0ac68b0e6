"""The `pyblst` signatures against an independent implementation, `py-arkworks-bls12381`."""

import hmac
from random import Random

import pytest
from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

from ridgemesh.crypto.bls import BlsKey, Statement, add_signatures, is_valid_public_key, verify_aggregate
from ridgemesh.crypto.identity import generate_identity

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_AUG_"
IDENTITIES = [generate_identity(Random(seed)) for seed in range(3)]
KEYS = list(map(BlsKey, IDENTITIES))
G1_INFINITY, G2_INFINITY = (group.identity().to_compressed_bytes() for group in (G1Point, G2Point))


def hash_statement(public_key, signed_bytes):
    return G1Point.hash_to_curve(public_key + signed_bytes, CIPHERSUITE)


def verify_with_arkworks(signature, statements):
    return GT.pairing_check(
        [-G1Point.from_compressed_bytes(signature), *(hash_statement(*item) for item in statements)],
        [G2Point(), *(G2Point.from_compressed_bytes(item.public_key) for item in statements)],
    )


def test_both_libraries_derive_the_same_key_and_signature():
    seed = hmac.digest(IDENTITIES[0].private_key, b"ridgemesh bls key 1", "sha512")
    scalar = Scalar(1 + int.from_bytes(seed) % int(-Scalar(1)))
    public_key = (G2Point() * scalar).to_compressed_bytes()
    signature = (hash_statement(public_key, b"text") * scalar).to_compressed_bytes()
    assert (public_key, signature) == (KEYS[0].public_key, KEYS[0].sign(b"text"))


@pytest.mark.parametrize("verify", [verify_aggregate, verify_with_arkworks])
@pytest.mark.parametrize("share_count", [1, 2, 5])
def test_aggregate_verifies_only_with_exactly_its_statements(verify, share_count):
    pairs = [(KEYS[index % 3], bytes([index])) for index in range(share_count)]
    signature = add_signatures(*(key.sign(data) for key, data in pairs))
    first, *others = (Statement(key.public_key, data) for key, data in pairs)
    assert verify(signature, [*others, first])
    assert not verify(signature, others)
    assert not verify(signature, [first, first, *others])
    assert not verify(signature, [first._replace(signed_bytes=b"other"), *others])
    assert not verify(signature, [first._replace(public_key=KEYS[1].public_key), *others])


def test_key_that_negates_another_forges_nothing():
    negated_key = (-G2Point.from_compressed_bytes(KEYS[0].public_key)).to_compressed_bytes()
    assert not verify_aggregate(
        G1_INFINITY, [Statement(key, b"a") for key in (KEYS[0].public_key, negated_key)]
    )


@pytest.mark.parametrize("public_key", [b"", bytes(96), G2_INFINITY, KEYS[0].public_key[:-1]])
def test_invalid_public_key_is_rejected(public_key):
    assert not is_valid_public_key(public_key)
    assert not verify_aggregate(G1_INFINITY, [Statement(public_key, b"a")])


# The point with x = 4 is on the curve, but outside the subgroup.
@pytest.mark.parametrize("signature", [b"", bytes(48), G1_INFINITY, b"\x80" + (4).to_bytes(47)])
def test_invalid_signature_is_rejected(signature):
    assert not verify_aggregate(signature, [Statement(KEYS[0].public_key, b"a")])
    assert not verify_aggregate(signature, [])
