"""The key pair of `command`: the roster lists its public key, and a grant of its seed for each coordinator.

A generation's seed is a hash of the next generation's. One grant therefore also covers senders whose roster
is older, while a revoked coordinator cannot compute the key that replaced its own.
"""

import hmac
import struct
from collections.abc import Iterable, Sequence
from hashlib import sha256
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from ridgemesh.crypto.identity import KEY_BYTES, Identity, exchange_keys
from ridgemesh.crypto.key_chain import KEY_EPOCH_MAX

GRANTS_PER_RECORD = 7  # The most that fit in one roster update.
ACCEPTED_GENERATION_COUNT = 4  # An older sender gets a rejection, and must fetch the roster.

_SEED_BYTES = 16  # The security level of X25519.
_HEADER = struct.Struct(f">H{KEY_BYTES}s")
_GRANT = struct.Struct(f">H{_SEED_BYTES}s")
COMMAND_KEY_RECORD_BYTES = _HEADER.size + GRANTS_PER_RECORD * _GRANT.size


class CommandKeyRecord(NamedTuple):
    """A generation has as many records as its grants need."""

    generation: int
    public_key: bytes  # X25519.
    grants: dict[int, bytes]  # The masked seed, by the coordinator's short address.


def parse_command_key_record(data: bytes) -> CommandKeyRecord:
    grants = {owner: seed for owner, seed in _GRANT.iter_unpack(data[_HEADER.size :]) if owner}
    return CommandKeyRecord._make((*_HEADER.unpack_from(data), grants))


def create_command_key_records(
    authority: Identity, generation: int, coordinators: Sequence[tuple[int, bytes]]
) -> list[bytes]:
    """Return the records that grant `generation` to each (short address, public key) of `coordinators`."""
    seed = hmac.digest(authority.private_key, b"ridgemesh command seed 1", "sha256")[:_SEED_BYTES]
    for _ in range(KEY_EPOCH_MAX - generation):
        seed = _derive_earlier_seed(seed)
    header = _HEADER.pack(generation, _derive_private_key(seed).public_key().public_bytes_raw())
    grants = [
        _GRANT.pack(short_address, _mask_seed(seed, authority, public_key, generation))
        for short_address, public_key in coordinators
    ]
    return [
        (header + b"".join(grants[start : start + GRANTS_PER_RECORD])).ljust(COMMAND_KEY_RECORD_BYTES, b"\0")
        for start in range(0, len(grants), GRANTS_PER_RECORD)
    ]


def unwrap_command_keys(
    identity: Identity,
    short_address: int,
    authority_public_key: bytes,
    records: Iterable[CommandKeyRecord],
    generation_count: int = ACCEPTED_GENERATION_COUNT,
) -> list[X25519PrivateKey]:
    """Return the newest private keys of the coordinator at `short_address`, newest first."""
    seeds = unwrap_command_seeds(identity, short_address, authority_public_key, records)
    return list(map(_derive_private_key, seeds[:generation_count]))


def unwrap_command_seeds(
    identity: Identity, short_address: int, authority_public_key: bytes, records: Iterable[CommandKeyRecord]
) -> list[bytes]:
    """Return the seed of each generation up to the newest that the coordinator was granted, newest first."""
    granted = (record for record in records if short_address in record.grants)
    record = max(granted, key=lambda record: record.generation, default=None)
    if record is None:
        return []
    seeds = [_mask_seed(record.grants[short_address], identity, authority_public_key, record.generation)]
    for _ in range(record.generation):
        seeds.append(_derive_earlier_seed(seeds[-1]))
    return seeds


def _mask_seed(seed: bytes, identity: Identity, peer_public_key: bytes, generation: int) -> bytes:
    """Apply the pad that the authority shares with one coordinator. Each pad masks only one seed."""
    secret = exchange_keys(identity.exchange_key, peer_public_key)
    pad = hmac.digest(secret, b"ridgemesh command grant 1" + generation.to_bytes(2), "sha256")
    return (int.from_bytes(seed) ^ int.from_bytes(pad[:_SEED_BYTES])).to_bytes(_SEED_BYTES)


def _derive_earlier_seed(seed: bytes) -> bytes:
    return sha256(b"ridgemesh command chain 1" + seed).digest()[:_SEED_BYTES]


def _derive_private_key(seed: bytes) -> X25519PrivateKey:
    return X25519PrivateKey.from_private_bytes(sha256(b"ridgemesh command key 2" + seed).digest())
