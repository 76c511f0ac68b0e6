"""Contact cards: a public key, call sign, role and team, signed by that key.

The card of a handheld or coordinator has format 2, which starts with its BLS public key.
"""

import re
from base64 import b32decode, b32encode

from ridgemesh.core.errors import InputError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.bls import BLS_PUBLIC_KEY_BYTES, BlsKey, is_valid_public_key
from ridgemesh.crypto.identity import Identity, verify_signature
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, create_member
from ridgemesh.crypto.roster_changes import encode_addition, parse_addition
from ridgemesh.provisioning.members import PendingMember
from ridgemesh.provisioning.spreadsheet import RosterRow, create_row

# Upper case and base32 fit a QR code's alphanumeric mode. The final period delimits a card inside other text.
CARD_PREFIX = "RIDGEMESH-CARD-"

_CARD_PATTERN = re.compile(rf"({CARD_PREFIX}([12]):)([A-Z2-7]+)\.")


def create_card(identity: Identity, row: RosterRow) -> str:
    proof_key = BlsKey(identity).public_key if row.role in MEMBER_ENDPOINT_ROLES else b""
    header = f"{CARD_PREFIX}{2 if proof_key else 1}:"
    body = proof_key + encode_addition(
        create_member(0, identity.public_key, row.role, row.call_sign, row.team)
    )
    encoded = b32encode(body + identity.sign(header.encode() + body)).decode()
    return f"{header}{encoded.rstrip('=')}."


def parse_card(text: str) -> PendingMember:
    """Return the owner of the one card in `text`, which may be wrapped or quoted as in mail."""
    cards = set(_CARD_PATTERN.findall(re.sub(r"[\s>]", "", text).upper()))
    if len(cards) != 1:
        raise InputError(
            f"found {len(cards)} contact cards, expected one: {CARD_PREFIX}1: or -2: up to a final period"
        )
    ((header, version, encoded),) = cards
    try:
        data = b32decode(encoded + "=" * (-len(encoded) % 8))
        body, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
        proof_key = body[:BLS_PUBLIC_KEY_BYTES] if version == "2" else b""
        member = parse_addition(body[len(proof_key) :], 0)
        if not verify_signature(member.public_key, signature, header.encode() + body):
            raise InputError("its signature is invalid")
        if proof_key and not is_valid_public_key(proof_key):
            raise InputError("its BLS public key is invalid")
    except ValueError as error:
        raise InputError(f"contact card is incomplete or was altered: {error}") from error
    return PendingMember(
        create_row(member.call_sign, member.role.name, member.team), member.public_key, proof_key
    )
