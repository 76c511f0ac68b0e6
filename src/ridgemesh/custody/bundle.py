"""A self-contained envelope or proof, which any member may store for a day but cannot read or forge."""

import struct
from hashlib import blake2s
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import SINGLE_COPY_DOMAIN, get_signed_bytes
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Role, Roster

BUNDLE_KEY_BYTES = 8
BUNDLE_ID_BYTES = 8
BUNDLE_BYTES_MAX = 550  # `PAYLOAD_BYTES_MAX` minus the header of a peer packet.
LIFETIME_S_MAX = 2 * 86_400

_HEADER = struct.Struct(f">BHHH{BUNDLE_ID_BYTES}s")  # flags, source, destination, lifetime in minutes, id
_EMERGENCY_FLAG, _PROOF_FLAG, _LIVE_FLAG = 1, 2, 4
_PROOF_BODY_BYTES = 32 - BUNDLE_ID_BYTES + SIGNATURE_BYTES

BODY_BYTES_MAX = BUNDLE_BYTES_MAX - _HEADER.size


class Bundle(NamedTuple):
    """The `body` of a proof is the rest of the message id, and the Ed25519 signature of `source`."""

    source: int
    destination: int
    id_prefix: bytes  # The start of the salted message id.
    body: bytes
    lifetime_s: float  # The remaining lifetime. Holders share no clock, so each subtracts its own uptime.
    is_emergency: bool = False
    is_proof: bool = False
    # On the mesh: its source is in reach, so a retry can soon replace its proof, which then needs no receipt.
    is_live: bool = False

    @property
    def key(self) -> bytes:
        """A hash that covers `body`, because no holder can check that an envelope matches `id_prefix`."""
        content = self._replace(lifetime_s=0, is_emergency=False, is_live=False).encode()
        return blake2s(content, digest_size=BUNDLE_KEY_BYTES).digest()

    def encode(self) -> bytes:
        flags = _EMERGENCY_FLAG * self.is_emergency | _PROOF_FLAG * self.is_proof | _LIVE_FLAG * self.is_live
        lifetime_min = int(min(max(self.lifetime_s, 0), LIFETIME_S_MAX)) // 60
        return _HEADER.pack(flags, self.source, self.destination, lifetime_min, self.id_prefix) + self.body

    def create_packet(self, sender: int, recipient: int) -> Packet:
        return Packet(PacketKind.BUNDLE, sender, recipient, self.encode(), self.is_emergency)

    def split_proof(self) -> tuple[bytes, bytes]:
        """Return the message id and the signature of a proof."""
        return self.id_prefix + self.body[:-SIGNATURE_BYTES], self.body[-SIGNATURE_BYTES:]

    def is_answer(self, source: int, destination: int, id_prefix: bytes, roster: Roster) -> bool:
        """Return whether this verified proof is by the recipient of the message with these fields."""
        is_for_command = destination == COMMAND_ADDRESS and roster.get_role(self.source) is Role.COORDINATOR
        is_by_recipient = is_for_command or destination == self.source
        return self.is_proof and is_by_recipient and (source, id_prefix) == (self.destination, self.id_prefix)


def parse_bundle(data: bytes) -> Bundle:
    if not _HEADER.size < len(data) <= BUNDLE_BYTES_MAX:
        raise MalformedPacketError(
            f"bundle has {len(data)} bytes, expected {_HEADER.size + 1} to {BUNDLE_BYTES_MAX}"
        )
    flags, source, destination, lifetime_min, id_prefix = _HEADER.unpack_from(data)
    lifetime_s, body = min(60 * lifetime_min, LIFETIME_S_MAX), data[_HEADER.size :]
    is_emergency, is_proof = bool(flags & _EMERGENCY_FLAG), bool(flags & _PROOF_FLAG)
    if is_proof and len(body) != _PROOF_BODY_BYTES:
        raise MalformedPacketError(
            f"proof bundle has a body of {len(body)} bytes, expected {_PROOF_BODY_BYTES}"
        )
    return Bundle(
        source, destination, id_prefix, body, lifetime_s, is_emergency, is_proof, bool(flags & _LIVE_FLAG)
    )


def has_member_endpoints(source: int, destination: int, roster: Roster) -> bool:
    """Return whether both addresses have an inbox. A revoked member has none."""
    is_for_member = destination == COMMAND_ADDRESS or roster.get_role(destination) in MEMBER_ENDPOINT_ROLES
    return is_for_member and source != destination and roster.get_role(source) in MEMBER_ENDPOINT_ROLES


def is_bundle_valid(bundle: Bundle, roster: Roster) -> bool:
    """Return whether `bundle` is between current members and, if it is a proof, has a valid signature."""
    signer = roster.get_member(bundle.source)
    if signer is None or not has_member_endpoints(bundle.source, bundle.destination, roster):
        return False
    if not bundle.is_proof:
        return True
    message_id, signature = bundle.split_proof()
    statements = [get_signed_bytes(message_id)]
    statements += [SINGLE_COPY_DOMAIN + message_id] * (signer.role is Role.COORDINATOR)
    return any(verify_signature(signer.public_key, signature, statement) for statement in statements)
