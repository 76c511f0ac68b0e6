"""A proof as its holder stores and shows it, with all that a third party needs to verify it."""

from collections.abc import Mapping
from enum import StrEnum
from typing import Any, NamedTuple, NotRequired, TypedDict

from ridgemesh.crypto.bls import Statement, verify_aggregate
from ridgemesh.crypto.identity import KEY_BYTES, verify_signature
from ridgemesh.crypto.proof import get_share_signed_bytes, get_signed_bytes
from ridgemesh.crypto.roster import Member, Roster


class ProofScheme(StrEnum):
    ED25519 = "ed25519"
    BLS12381 = "bls12381"


class ProofFields(TypedDict):
    """The JSON form, for the API and the trace. Only a BLS proof has the last two fields."""

    signature: str
    signed_bytes: str
    public_key: str
    scheme: NotRequired[str]
    cosigned: NotRequired[list[dict[str, str]]]


class StoredProof(NamedTuple):
    signature: bytes
    signed_bytes: bytes
    public_key: bytes
    signer: bytes | None = None  # The address of the member that signed.
    scheme: ProofScheme = ProofScheme.ED25519
    cosigned: tuple[Statement, ...] = ()  # The other shares of an aggregate `signature`.

    def verify_signature(self) -> bool:
        if self.scheme is ProofScheme.ED25519:
            return verify_signature(self.public_key, self.signature, self.signed_bytes)
        return verify_aggregate(
            self.signature, [Statement(self.public_key, self.signed_bytes), *self.cosigned]
        )

    def is_signed_by(self, member: Member, roster: Roster) -> bool:
        """Return whether the signature is valid, and `roster` lists `public_key` for `member`."""
        if self.scheme is ProofScheme.ED25519:
            has_key = self.public_key == member.public_key[KEY_BYTES:]
        else:
            has_key = roster.has_proof_key(member, self.public_key)
        return has_key and self.verify_signature()

    def is_bound_to(self, message_id: bytes) -> bool:
        get_expected_bytes = (
            get_signed_bytes if self.scheme is ProofScheme.ED25519 else get_share_signed_bytes
        )
        return self.signed_bytes == get_expected_bytes(message_id)

    def format_fields(self) -> ProofFields:
        fields = ProofFields(
            signature=self.signature.hex(),
            signed_bytes=self.signed_bytes.hex(),
            public_key=self.public_key.hex(),
        )
        if self.scheme is not ProofScheme.ED25519:
            fields["scheme"] = self.scheme.value
            fields["cosigned"] = [
                {"public_key": public_key.hex(), "signed_bytes": signed_bytes.hex()}
                for public_key, signed_bytes in self.cosigned
            ]
        return fields


def parse_proof_fields(fields: Mapping[str, Any]) -> StoredProof:
    public_key, signed_bytes = _parse_statement(fields)
    return StoredProof(
        bytes.fromhex(fields["signature"]),
        signed_bytes,
        public_key,
        scheme=ProofScheme(fields.get("scheme", ProofScheme.ED25519)),
        cosigned=tuple(map(_parse_statement, fields.get("cosigned", ()))),
    )


def _parse_statement(fields: Mapping[str, Any]) -> Statement:
    return Statement(bytes.fromhex(fields["public_key"]), bytes.fromhex(fields["signed_bytes"]))
