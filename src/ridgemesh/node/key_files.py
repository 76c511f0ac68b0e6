"""The text format of key files."""

from hashlib import sha256
from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import check_private_mode, read_text_file

KEY_FORMAT_VERSION = 1


def format_key(kind: str, key: bytes) -> str:
    """Return a key file's content. Any byte string is a valid key, so only a checksum reveals damage."""
    return f"ridgemesh-{kind} {KEY_FORMAT_VERSION} {key.hex()} {sha256(key).hexdigest()[:8]}\n"


def read_key_file(path: Path, kind: str, is_secret: bool = True) -> bytes:
    words = read_text_file(path).lower().split()
    if is_secret:
        check_private_mode(path)
    try:
        key = bytes.fromhex(words[2])
    except (IndexError, ValueError):
        key = b""
    if not key or words != format_key(kind, key).split():
        raise InputError(
            f"{path} is corrupt or is not a version {KEY_FORMAT_VERSION} {kind} key file; "
            "restore it from a backup"
        )
    return key
