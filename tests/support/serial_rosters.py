"""The files that releases before 0.8.0 wrote for a change of membership."""

from pathlib import Path

from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_revocation, sign_change, sign_command_key
from ridgemesh.node.key_files import read_key_file
from ridgemesh.provisioning.update_file import encode_serial_update


def write_serial_changes(*changes, directory="d"):
    """Extend roster.bin, and write an update file of format 1."""
    authority = Identity(read_key_file(Path(directory, "authority.key"), "authority-private"))
    path = Path(directory, "roster.bin")
    roster = Roster(path.read_bytes(), authority.public_key)
    for change in changes:
        sign_change(roster, authority, change(roster) if callable(change) else change)
    sign_command_key(roster, authority)
    path.unlink()  # Node directories can have hard links to it.
    path.write_bytes(bytes(roster))
    Path(directory, "district.update").write_bytes(encode_serial_update(authority, roster))


def write_serial_revocation(call_sign, directory="d"):
    def encode_change(roster):
        return encode_revocation(next(m.short_address for m in roster if m.call_sign == call_sign))

    write_serial_changes(encode_change, KEY_REPLACEMENT, directory=directory)
