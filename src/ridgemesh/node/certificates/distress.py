"""The position in an expired guest's distress frame. Only coordinators can decrypt it."""

import struct
from contextlib import suppress

from ridgemesh.crypto.envelope import Label
from ridgemesh.crypto.roster import Member
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.command_keys import CommandKeys
from ridgemesh.messaging.delivery.location_codec import encode_location, parse_location
from ridgemesh.messaging.model import FIX_AGE_S_MAX, Location
from ridgemesh.node.certificates.packets import FIX_AGE_BYTES

_KEY_RECIPIENT = b"distress"  # Domain separation from the key for messages to `command`.


def encrypt_own_fix(context: MessagingContext, keys: CommandKeys) -> bytes:
    """Return no bytes if this device has sent no fix. May raise `StorageError`."""
    position = context.find_own_position()
    if position is None:
        return b""
    fix_age_s = min(max(round(context.get_utc_s() - position.fixed_at_s), 0), FIX_AGE_S_MAX)
    plaintext = fix_age_s.to_bytes(FIX_AGE_BYTES) + encode_location(position.location)
    return keys.get_send_key(_KEY_RECIPIENT).encrypt_envelope(plaintext, Label.PROMPT)


def decrypt_fix(keys: CommandKeys, guest: Member, envelope: bytes) -> tuple[Location, int] | None:
    """Return the location and its age in seconds, or None unless `guest` has encrypted a valid one."""
    for key in keys.generate_receive_keys(guest, _KEY_RECIPIENT):
        if result := key.decrypt_envelope(envelope):
            with suppress(ValueError, struct.error):
                return parse_location(result[0][FIX_AGE_BYTES:]), int.from_bytes(result[0][:FIX_AGE_BYTES])
    return None
