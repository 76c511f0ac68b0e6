"""The text format of key files."""

from hashlib import sha256
from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import read_text_file

KEY_FORMAT_VERSION = 1


def format_key(kind: str, key: bytes) -> str:
    """Return a key file's content. Any byte string is a valid key, so only a checksum reveals damage."""
    return f"ridgemesh-{kind} {KEY_FORMAT_VERSION} {key.hex()} {sha256(key).hexdigest()[:8]}\n"


def read_key_file(path: Path, kind: str, is_secret: bool = True) -> bytes:
    words = read_text_file(path).lower().split()
    if is_secret and (mode := path.stat().st_mode & 0o777) & 0o077:
        raise InputError(f"{path} has mode {mode:o}, which lets other users access it; run chmod 600 on it")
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
