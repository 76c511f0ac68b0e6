"""Contact cards: a public key, call sign, role and team, signed by that key."""

import re
from base64 import b32decode, b32encode

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import SIGNATURE_BYTES, Identity, verify_signature
from ridgemesh.crypto.roster import create_member, encode_addition, parse_addition
from ridgemesh.provisioning.spreadsheet import RosterRow, create_row

# Upper case and base32 fit a QR code's alphanumeric mode. The final period delimits a card inside other text.
CARD_PREFIX = "RIDGEMESH-CARD-1:"

_CARD_PATTERN = re.compile(rf"{CARD_PREFIX}([A-Z2-7]+)\.")


def create_card(identity: Identity, row: RosterRow) -> str:
    body = encode_addition(create_member(0, identity.public_key, row.role, row.call_sign, row.team))
    encoded = b32encode(body + identity.sign(CARD_PREFIX.encode() + body)).decode()
    return f"{CARD_PREFIX}{encoded.rstrip('=')}."


def parse_card(text: str) -> tuple[RosterRow, bytes]:
    """Return the row and public key of the one card in `text`, which may be wrapped or quoted as in mail."""
    cards = set(_CARD_PATTERN.findall(re.sub(r"[\s>]", "", text).upper()))
    if len(cards) != 1:
        raise InputError(
            f"found {len(cards)} contact cards, expected one: {CARD_PREFIX} up to a final period"
        )
    (encoded,) = cards
    try:
        data = b32decode(encoded + "=" * (-len(encoded) % 8))
        body, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
        member = parse_addition(body, 0)
        if not verify_signature(member.public_key, signature, CARD_PREFIX.encode() + body):
            raise InputError("its signature is invalid")
    except ValueError as error:
        raise InputError(f"contact card is incomplete or was altered: {error}") from error
    return create_row(member.call_sign, member.role.name, member.team), member.public_key
