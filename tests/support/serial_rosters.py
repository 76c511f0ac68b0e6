"""The files that releases before 0.8.0 wrote for a change of membership."""

import struct
from pathlib import Path

from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.key_chain import KeyGrant, derive_district_key, derive_group_secret
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_revocation, sign_change, sign_command_key
from ridgemesh.node.key_files import read_key_file
from ridgemesh.provisioning import update_file


def write_serial_changes(*changes, directory="d"):
    """Extend roster.bin, and write an update file of format 1."""
    authority = Identity(read_key_file(Path(directory, "authority.key"), "authority-private"))
    path = Path(directory, "roster.bin")
    roster = Roster(path.read_bytes(), authority.public_key)
    for change in changes:
        sign_change(roster, authority, change(roster) if callable(change) else change)
    sign_command_key(roster, authority)
    path.unlink()  # Node directories can have hard links to it.
    path.write_bytes(data := bytes(roster))
    grant = KeyGrant(derive_district_key(authority, roster.key_epoch), roster.key_epoch)
    parts = [b"ridgemesh update\1", authority.public_key, struct.pack(">I", len(data)), data]
    for member in roster:
        keys = update_file._wrap_keys(authority, member, grant, derive_group_secret(authority))
        parts.append(update_file._MEMBER_KEYS.pack(*((b"", b"") if member.is_revoked else keys)))
    Path(directory, "district.update").write_bytes(b"".join(parts))


def write_serial_revocation(call_sign, directory="d"):
    def encode_change(roster):
        return encode_revocation(next(m.short_address for m in roster if m.call_sign == call_sign))

    write_serial_changes(encode_change, KEY_REPLACEMENT, directory=directory)
