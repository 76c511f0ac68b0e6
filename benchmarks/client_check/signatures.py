"""Key derivation and proof verification that share no code, and no BLS library, with the product."""

import hmac
from functools import cache, reduce
from operator import mul

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_AUG_"
GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
G2_GENERATOR = BlstP2Element.uncompress(
    bytes.fromhex(
        "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
    )
)


def derive_public_keys(private_key):
    """Return the Ed25519 and BLS public keys of the 64-byte `private_key`, in hexadecimal."""
    scalar = 1 + int.from_bytes(hmac.digest(private_key, b"ridgemesh bls key 1", "sha512")) % (
        GROUP_ORDER - 1
    )
    ed25519_key = Ed25519PrivateKey.from_private_bytes(private_key[32:]).public_key().public_bytes_raw()
    return [ed25519_key.hex(), G2_GENERATOR.scalar_mul(scalar).compress().hex()]


def verify_proof(proof):
    shares = [proof, *proof.get("cosigned", [])]
    statements = tuple((bytes.fromhex(s["public_key"]), bytes.fromhex(s["signed_bytes"])) for s in shares)
    return verify_signature(bytes.fromhex(proof["signature"]), statements, proof.get("scheme") == "bls12381")


@cache
def verify_signature(signature, statements, is_bls):
    try:
        if is_bls:
            factors = [
                miller_loop(
                    BlstP1Element.hash_to_group(key + data, CIPHERSUITE), BlstP2Element.uncompress(key)
                )
                for key, data in statements
            ]
            return final_verify(
                miller_loop(BlstP1Element.uncompress(signature), G2_GENERATOR), reduce(mul, factors)
            )
        ((key, data),) = statements
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except (InvalidSignature, ValueError):
        return False
    return True
