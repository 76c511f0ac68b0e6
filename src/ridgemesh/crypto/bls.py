"""BLS12-381 signatures in G1, which anyone can add up to one signature of the same size.

Each signature covers its signer's public key too (message augmentation), so no key can cancel another.
`py_arkworks_bls12381` is imported on first use: relays and idle nodes never load it.
"""

import hmac
from collections.abc import Iterable
from functools import reduce
from hashlib import sha256
from operator import add
from typing import TYPE_CHECKING, NamedTuple

from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.crypto.identity import Identity

if TYPE_CHECKING:
    from py_arkworks_bls12381 import G1Point, G2Point

BLS_PUBLIC_KEY_BYTES = 96
BLS_SIGNATURE_BYTES = 48

_CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_AUG_"
_KEY_DOMAIN = b"ridgemesh bls key 1"
_WEIGHT_BYTES = 16
_GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001


class Statement(NamedTuple):
    """What one share of a signature asserts."""

    public_key: bytes
    signed_bytes: bytes


class BlsKey:
    """The key pair that derives from the private key of `identity`."""

    def __init__(self, identity: Identity) -> None:
        from py_arkworks_bls12381 import G2Point, Scalar

        seed = hmac.digest(identity.private_key, _KEY_DOMAIN, "sha512")
        self._scalar = Scalar(1 + int.from_bytes(seed) % (_GROUP_ORDER - 1))
        self.public_key = (G2Point() * self._scalar).to_compressed_bytes()

    def sign(self, signed_bytes: bytes) -> bytes:
        point = _hash_statement(Statement(self.public_key, signed_bytes))
        return (point * self._scalar).to_compressed_bytes()


def is_valid_public_key(public_key: bytes) -> bool:
    try:
        _parse_public_key(public_key)
    except ValueError:
        return False
    return True


def add_signatures(*signatures: bytes) -> bytes:
    """Return the aggregate of `signatures`, or raise `ValueError` if one is not a point of G1."""
    from py_arkworks_bls12381 import G1Point

    return reduce(add, map(G1Point.from_compressed_bytes, signatures)).to_compressed_bytes()


def verify_aggregate(signature: bytes, statements: Iterable[Statement]) -> bool:
    """Return whether `signature` is the sum of one signature for each of `statements`, in any order."""
    return _verify_sorted_statements(signature, tuple(sorted(statements)))


@cache_in_simulation(256)
def verify_batch(pairs: tuple[tuple[bytes, Statement], ...]) -> bool:
    """Return whether each signature of `pairs` signs its statement, at half the cost of separate checks.

    Each gets a weight that depends on all of `pairs`, so that two invalid signatures cannot cancel.
    """
    from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

    try:
        signatures = [G1Point.from_compressed_bytes(signature) for signature, _ in pairs]
        public_keys = [_parse_public_key(statement.public_key) for _, statement in pairs]
    except ValueError:
        return False
    seed = sha256(repr(pairs).encode()).digest()
    digests = (sha256(seed + index.to_bytes(4)).digest() for index in range(len(pairs)))
    weights = [Scalar(int.from_bytes(digest[:_WEIGHT_BYTES])) for digest in digests]
    hashes = [_hash_statement(item) * weight for (_, item), weight in zip(pairs, weights, strict=True)]
    weighted_sum = G1Point.multiexp_unchecked(signatures, weights)
    return bool(GT.pairing_check([-weighted_sum, *hashes], [G2Point(), *public_keys]))


@cache_in_simulation(4096)
def _verify_sorted_statements(signature: bytes, statements: tuple[Statement, ...]) -> bool:
    from py_arkworks_bls12381 import GT, G1Point, G2Point

    try:
        point = G1Point.from_compressed_bytes(signature)
        public_keys = [_parse_public_key(item.public_key) for item in statements]
    except ValueError:
        return False
    return bool(statements) and GT.pairing_check(
        [-point, *map(_hash_statement, statements)], [G2Point(), *public_keys]
    )


@cache_in_simulation(8192)
def _parse_public_key(public_key: bytes) -> "G2Point":
    """Raise `ValueError` unless `public_key` is a finite point of the subgroup G2."""
    from py_arkworks_bls12381 import G2Point

    point = G2Point.from_compressed_bytes(public_key)
    if point == G2Point.identity():
        raise ValueError("public_key is the point at infinity")
    return point


@cache_in_simulation(4096)
def _hash_statement(statement: Statement) -> "G1Point":
    from py_arkworks_bls12381 import G1Point

    return G1Point.hash_to_curve(statement.public_key + statement.signed_bytes, _CIPHERSUITE)
