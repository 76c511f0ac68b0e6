"""The `py-arkworks-bls12381` signatures against an independent implementation, `pyblst`."""

import hmac
from functools import reduce
from operator import mul
from random import Random

import pytest
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

from ridgemesh.crypto.bls import BlsKey, Statement, add_signatures, is_valid_public_key, verify_aggregate
from ridgemesh.crypto.identity import generate_identity

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_AUG_"
IDENTITIES = [generate_identity(Random(seed)) for seed in range(3)]
KEYS = list(map(BlsKey, IDENTITIES))
G1_INFINITY, G2_INFINITY = (b"\xc0".ljust(size, b"\0") for size in (48, 96))
GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
G2_GENERATOR = BlstP2Element.uncompress(
    bytes.fromhex(
        "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
    )
)


def hash_statement(public_key, signed_bytes):
    return BlstP1Element.hash_to_group(public_key + signed_bytes, CIPHERSUITE)


def verify_with_blst(signature, statements):
    factors = [
        miller_loop(hash_statement(*item), BlstP2Element.uncompress(item.public_key)) for item in statements
    ]
    actual = miller_loop(BlstP1Element.uncompress(signature), G2_GENERATOR)
    return bool(factors) and final_verify(actual, reduce(mul, factors))


def test_both_libraries_derive_the_same_key_and_signature():
    seed = hmac.digest(IDENTITIES[0].private_key, b"ridgemesh bls key 1", "sha512")
    scalar = 1 + int.from_bytes(seed) % (GROUP_ORDER - 1)
    public_key = G2_GENERATOR.scalar_mul(scalar).compress()
    signature = hash_statement(public_key, b"text").scalar_mul(scalar).compress()
    assert (public_key, signature) == (KEYS[0].public_key, KEYS[0].sign(b"text"))


@pytest.mark.parametrize("verify", [verify_aggregate, verify_with_blst])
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
    negated_key = (-BlstP2Element.uncompress(KEYS[0].public_key)).compress()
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
