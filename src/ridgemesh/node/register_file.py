"""The certificates and the statement in a node directory."""

import os
import weakref
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.certificate import CertificateError, parse_certificate
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.register import ADDRESS_COUNT, CERTIFICATES, SINGLETONS, SNAPSHOT_HASH_SLOT, Register
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Role, Roster
from ridgemesh.crypto.snapshot import Snapshot, import_snapshot, import_statement, parse_snapshot
from ridgemesh.node.files import convert_storage_errors, read_binary_file, sync_directory
from ridgemesh.node.layout import NodeLayout

SNAPSHOT_BYTES_MAX = 16 * 2**20


class RegisterFile:
    """A `Flash` whose file is created by the first write, so that a command can read it beside the node.

    That write reserves `reserved_bytes`, within which later writes succeed on a full disk.
    """

    size_bytes = CERTIFICATES.end

    def __init__(self, path: Path, reserved_bytes: int = 0) -> None:
        self._path = path
        self._reserved_bytes = reserved_bytes
        self._descriptor: int | None = None
        self._is_writable = False
        if path.exists():
            with convert_storage_errors(f"read {path}"):
                self._open_file(os.O_RDONLY)

    def read(self, offset: int, size_bytes: int) -> bytes:
        data = b""
        if self._descriptor is not None:
            with convert_storage_errors(f"read {self._path}"):
                data = os.pread(self._descriptor, size_bytes, offset)
        return data.ljust(size_bytes, b"\0")

    def write(self, offset: int, data: bytes) -> None:
        with convert_storage_errors(f"write {self._path}"):
            if not self._is_writable:
                descriptor = self._open_file(os.O_RDWR | os.O_CREAT)
                with suppress(OSError):
                    os.posix_fallocate(descriptor, 0, self._reserved_bytes)
                sync_directory(self._path.parent)
                self._is_writable = True
            assert self._descriptor is not None
            while data:
                written_bytes = os.pwrite(self._descriptor, data, offset)
                offset, data = offset + written_bytes, data[written_bytes:]

    def sync(self) -> None:
        assert self._descriptor is not None
        with convert_storage_errors(f"sync {self._path}"):
            os.fsync(self._descriptor)

    def _open_file(self, flags: int) -> int:
        self._descriptor = os.open(self._path, flags, 0o600)
        weakref.finalize(self, os.close, self._descriptor)
        return self._descriptor


def read_snapshot(path: Path) -> Snapshot:
    """Return an empty snapshot if `path` does not exist."""
    try:
        return parse_snapshot(read_binary_file(path, SNAPSHOT_BYTES_MAX)) if path.exists() else Snapshot()
    except MalformedPacketError as error:
        raise InputError(f"{path}: {error}") from error


def read_register(path: Path, founding: Roster, role: Role = Role.COORDINATOR) -> CertifiedRoster:
    """A handheld reserves no space for certificates, because it can keep them in memory."""
    reserved_count = 0 if role is Role.HANDHELD else ADDRESS_COUNT
    file = RegisterFile(path, CERTIFICATES.offset + reserved_count * CERTIFICATES.item_bytes)
    roster = CertifiedRoster(founding, Register(file), has_archive=role in MEMBER_ENDPOINT_ROLES)
    roster.certificates.rebuild_columns()
    return roster


def load_certified_roster(
    layout: NodeLayout, founding: Roster, role: Role, address: bytes
) -> CertifiedRoster:
    """Return the roster of the node with the 16-byte `address`, merged from its register and snapshots."""
    roster, snapshot = read_register(layout.register, founding, role), read_snapshot(layout.admission)
    try:
        import_statement(roster, snapshot)
        own_data = [
            data for data in snapshot.certificates if parse_certificate(data).member.address == address
        ]
        for data in own_data:
            with suppress(CertificateError):
                roster.store_certificate(data)
        if member := roster.find_record(address):
            roster.own_short_address = member.short_address
        snapshot_hash = sha256(snapshot.encode()).digest()
        # An import takes seconds.
        if roster.register.read_slot(SINGLETONS, SNAPSHOT_HASH_SLOT) != snapshot_hash:
            import_snapshot(roster, snapshot, is_strict=False)
            roster.register.write_slot(SINGLETONS, SNAPSHOT_HASH_SLOT, snapshot_hash)
        import_snapshot(roster, read_snapshot(layout.guests), is_strict=False)
    except MalformedPacketError as error:
        raise InputError(f"{layout.admission}: {error}") from error
    return roster
