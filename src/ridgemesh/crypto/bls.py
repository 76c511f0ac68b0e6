"""BLS12-381 signatures in G1, which anyone can add up to one signature of the same size.

Each signature covers its signer's public key too (message augmentation), so no key can cancel another.
`pyblst` is imported on first use: relays and idle nodes never load it.
"""

import hmac
from collections.abc import Iterable
from functools import reduce
from operator import add, mul
from typing import Any, NamedTuple

from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.crypto.identity import Identity

BLS_PUBLIC_KEY_BYTES = 96
BLS_SIGNATURE_BYTES = 48

_CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_AUG_"
_KEY_DOMAIN = b"ridgemesh bls key 1"
_GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
_G2_GENERATOR = bytes.fromhex(
    "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
    "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
)
_INFINITY_FLAG = 0x40


class Statement(NamedTuple):
    """What one share of a signature asserts."""

    public_key: bytes
    signed_bytes: bytes


class BlsKey:
    """The key pair that derives from the private key of `identity`."""

    def __init__(self, identity: Identity) -> None:
        seed = hmac.digest(identity.private_key, _KEY_DOMAIN, "sha512")
        self._scalar = 1 + int.from_bytes(seed) % (_GROUP_ORDER - 1)
        self.public_key: bytes = _parse_public_key(_G2_GENERATOR).scalar_mul(self._scalar).compress()

    def sign(self, signed_bytes: bytes) -> bytes:
        point = _hash_statement(Statement(self.public_key, signed_bytes))
        return bytes(point.scalar_mul(self._scalar).compress())


def is_valid_public_key(public_key: bytes) -> bool:
    try:
        _parse_public_key(public_key)
    except ValueError:
        return False
    return True


def add_signatures(*signatures: bytes) -> bytes:
    """Return the aggregate of `signatures`, or raise `ValueError` if one is not a point of G1."""
    from pyblst import BlstP1Element

    return bytes(reduce(add, map(BlstP1Element.uncompress, signatures)).compress())


def verify_aggregate(signature: bytes, statements: Iterable[Statement]) -> bool:
    """Return whether `signature` is the sum of one signature for each of `statements`, in any order."""
    return _verify_sorted_statements(signature, tuple(sorted(statements)))


@cache_in_simulation(4096)
def _verify_sorted_statements(signature: bytes, statements: tuple[Statement, ...]) -> bool:
    from pyblst import BlstP1Element, final_verify, miller_loop

    try:
        actual = miller_loop(BlstP1Element.uncompress(signature), _parse_public_key(_G2_GENERATOR))
        factors = [
            miller_loop(_hash_statement(item), _parse_public_key(item.public_key)) for item in statements
        ]
    except ValueError:
        return False
    return bool(factors and final_verify(actual, reduce(mul, factors)))


def _parse_public_key(public_key: bytes) -> Any:
    """Raise `ValueError` unless `public_key` is a finite point of the subgroup G2."""
    from pyblst import BlstP2Element

    point = BlstP2Element.uncompress(public_key)
    if public_key[0] & _INFINITY_FLAG:
        raise ValueError("public_key is the point at infinity")
    return point


def _hash_statement(statement: Statement) -> Any:
    from pyblst import BlstP1Element

    return BlstP1Element.hash_to_group(statement.public_key + statement.signed_bytes, _CIPHERSUITE)
