"""A command and its reply. Each is signed by its sender, so the gateways between them can forge neither."""

import struct
from enum import IntEnum
from hashlib import sha256
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.identity import Identity, verify_signature

TOKEN_BYTES = 8
SETTINGS_BYTES_MAX = 240  # With it, a command fits one backbone packet.
# Both travel as HEALTH packets. No report starts with these bytes, and no probe is longer than they are.
MARKER = b"\xff\xfe"

_COMMAND = struct.Struct(f">2sHHB{TOKEN_BYTES}s")
_REPLY = struct.Struct(f">2sHHB{TOKEN_BYTES}s8sI")
_COMMAND_DOMAIN = b"ridgemesh remote command 1"
_REPLY_DOMAIN = b"ridgemesh remote reply 1"


class RemoteAction(IntEnum):
    RESTART = 0
    TRY_SETTINGS = 1
    CONFIRM_SETTINGS = 2


class RemoteOutcome(IntEnum):
    STALE_TOKEN = 0  # The command was not executed. The reply has the current token.
    RESTARTING = 1
    APPLIED = 2  # The node runs with the settings, and has saved them.
    REVERTED = 3
    REFUSED = 4  # The reply's text has the reason.


class RemoteCommand(NamedTuple):
    coordinator: int
    target: int
    action: int
    token: bytes  # Chosen by the target, and valid once.
    settings: str = ""  # TOML.


class RemoteReply(NamedTuple):
    coordinator: int
    target: int
    outcome: int
    token: bytes
    command_hash: bytes
    uptime_s: int
    text: str = ""


def compute_command_hash(data: bytes) -> bytes:
    return sha256(data).digest()[:8]


def sign_message(message: RemoteCommand | RemoteReply, sender: Identity, recipient_address: bytes) -> bytes:
    layout, domain = (
        (_COMMAND, _COMMAND_DOMAIN) if isinstance(message, RemoteCommand) else (_REPLY, _REPLY_DOMAIN)
    )
    body = layout.pack(MARKER, *message[:-1]) + message[-1].encode()[:SETTINGS_BYTES_MAX]
    return body + sender.sign(domain + recipient_address + body)


def parse_endpoints(data: bytes) -> tuple[int, int]:
    """Return the unverified short addresses of the coordinator and the target of a command or reply."""
    if len(data) < _COMMAND.size + SIGNATURE_BYTES or not data.startswith(MARKER):
        raise MalformedPacketError(f"{len(data)} bytes are not a remote command or reply")
    return _COMMAND.unpack_from(data)[1:3]


def verify_command(data: bytes, public_key: bytes, own_address: bytes) -> RemoteCommand:
    return RemoteCommand._make(_verify_fields(data, _COMMAND, _COMMAND_DOMAIN + own_address, public_key))


def verify_reply(data: bytes, public_key: bytes, own_address: bytes) -> RemoteReply:
    return RemoteReply._make(_verify_fields(data, _REPLY, _REPLY_DOMAIN + own_address, public_key))


def _verify_fields(
    data: bytes, layout: struct.Struct, prefix: bytes, public_key: bytes
) -> tuple[object, ...]:
    body, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
    if len(body) < layout.size or not verify_signature(public_key, signature, prefix + body):
        raise MalformedPacketError("remote command or reply lacks the signature of its sender")
    return *layout.unpack_from(body)[1:], body[layout.size :].decode(errors="replace")
