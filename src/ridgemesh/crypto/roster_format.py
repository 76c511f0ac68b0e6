"""The layout of a roster file.

In order: the header, a record for each member, an index by address, the lists that the format version has,
the log of changes, and the authority's signature of all that.
"""

import struct
from enum import IntEnum

from ridgemesh.crypto.bls import BLS_PUBLIC_KEY_BYTES

FORMAT_VERSION = 1
# A roster with any abandonment or proof key has both lists after its index, each preceded by its count.
EXTENDED_FORMAT_VERSION = 2
COMMAND_FORMAT_VERSION = 3  # The records of the command key follow as a third list.
NAME_BYTES_MAX = 48

ROSTER_MAGIC = b"ridgemesh roster"
ROSTER_HEADER = struct.Struct(">16sBHHH")  # magic, format version, roster number, key epoch, member count
# address, public key, role, is revoked, call sign, team
MEMBER_RECORD = struct.Struct(f">16s64sB?{NAME_BYTES_MAX}s{NAME_BYTES_MAX}s")
ROLE_OFFSET = 80
REVOCATION_OFFSET = 81
CALL_SIGN_FIELD = struct.Struct(f"{ROLE_OFFSET + 2}x{NAME_BYTES_MAX}s{NAME_BYTES_MAX}x")
INDEX_ENTRY = struct.Struct(">16sH")  # address, short address; sorted
# change type, 1-based index of the member or of the list item or else 0, preceding signature
CHANGE_LOG_ENTRY = struct.Struct(">BH64s")
LIST_COUNT = struct.Struct(">H")
ABANDONMENT_RECORD = struct.Struct(">HH64s")  # abandoned roster's number, last common number, signature
PROOF_KEY_RECORD = struct.Struct(f">H{BLS_PUBLIC_KEY_BYTES}s")


def get_record_offset(short_address: int) -> int:
    return ROSTER_HEADER.size + (short_address - 1) * MEMBER_RECORD.size


class ChangeType(IntEnum):
    ADDITION = 1
    REVOCATION = 2
    KEY_REPLACEMENT = 3
    ABANDONMENT = 4
    PROOF_KEY = 5
    COMMAND_KEY = 6
