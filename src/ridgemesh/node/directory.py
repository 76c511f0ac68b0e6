"""Provisioning, locking and loading of a node directory."""

import fcntl
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.key_chain import (
    UNKNOWN_EPOCH,
    KeyAges,
    encode_key_ages,
    parse_key_ages,
)
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.node.config import ENDPOINT_ROLES, NodeConfig
from ridgemesh.node.config_file import format_config, parse_config
from ridgemesh.node.files import (
    convert_storage_errors,
    read_text_file,
    stage_directory,
    write_private_file,
)
from ridgemesh.node.key_files import format_key, read_key_file
from ridgemesh.node.layout import NodeLayout
from ridgemesh.node.membership import Membership
from ridgemesh.node.register_file import load_certified_roster

_DISTRICT_KEY = struct.Struct(">32sHH")  # key, its epoch, oldest accepted epoch


@dataclass(frozen=True, slots=True)
class DistrictCredentials:
    """What every member is provisioned with. `roster` is the output of `sign_roster`."""

    authority_public_key: bytes
    district_key: bytes = field(repr=False)
    roster: bytes = field(repr=False)
    group_secret: bytes = field(repr=False)
    key_epoch: int = 0
    snapshot: bytes = field(default=b"", repr=False)  # The statement and the certificates, if there are any.


@dataclass(frozen=True, slots=True)
class ProvisionedNode:
    layout: NodeLayout
    config: NodeConfig
    identity: Identity
    membership: Membership | None
    is_on_trial: bool = False  # `config` is from a remote command, and is not saved yet.


def generate_api_token() -> bytes:
    return f"{os.urandom(32).hex()}\n".encode()


def _format_district_key(key: bytes, epoch: int, base_epoch: int) -> bytes:
    data = _DISTRICT_KEY.pack(key, epoch, base_epoch)
    return format_key("district", data).encode()


def _format_provisioned_key(credentials: DistrictCredentials) -> bytes:
    epoch = credentials.key_epoch
    return _format_district_key(credentials.district_key, epoch, UNKNOWN_EPOCH if epoch else 0)


def _map_file(path: Path) -> mmap.mmap:
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


@dataclass(frozen=True, slots=True)
class _DirectoryStore:
    """The `MembershipStore` of a node directory."""

    layout: NodeLayout

    def save_roster(self, data: bytes) -> mmap.mmap:
        with convert_storage_errors(f"write {self.layout.roster}"):
            write_private_file(self.layout.roster, data)
            return _map_file(self.layout.roster)

    def save_district_key(self, key: bytes, epoch: int, base_epoch: int, key_ages: KeyAges = ()) -> None:
        data = _format_district_key(key, epoch, base_epoch)
        with convert_storage_errors(f"write {self.layout.district_key}"):
            if key_ages:  # They are lower bounds, so they are valid beside an earlier or later key.
                write_private_file(
                    self.layout.key_ages, format_key("ages", encode_key_ages(key_ages)).encode()
                )
            else:
                self.layout.key_ages.unlink(missing_ok=True)
            write_private_file(self.layout.district_key, data)

    def save_revocation(self, update: bytes) -> None:
        with convert_storage_errors(f"write {self.layout.revocation}"):
            write_private_file(self.layout.revocation, update)


def format_node_files(
    layout: NodeLayout, config: NodeConfig, identity: Identity, credentials: DistrictCredentials | None
) -> dict[Path, bytes]:
    contents = {
        layout.config: format_config(config).encode(),
        layout.identity_key: format_key("identity", identity.private_key).encode(),
        layout.api_token: generate_api_token(),
    }
    if credentials is not None:
        contents |= {
            layout.district_key: _format_provisioned_key(credentials),
            layout.authority_key: format_key("authority", credentials.authority_public_key).encode(),
            layout.roster: credentials.roster,
        }
        if credentials.snapshot:
            contents[layout.admission] = credentials.snapshot
        if config.role in ENDPOINT_ROLES:
            contents[layout.group_secret] = format_key("group", credentials.group_secret).encode()
    return contents


def load_roster(path: Path, authority_public_key: bytes) -> Roster:
    try:
        mapping = _map_file(path)
        roster = Roster(mapping, authority_public_key)
        mapping.madvise(mmap.MADV_DONTNEED)  # Verification has read every page, of which a node uses few.
        return roster
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def read_presigned_announces(layout: NodeLayout, offset: int, size_bytes: int) -> bytes:
    """Return nothing if the file is missing or unreadable. The gateway then asks its handhelds."""
    with suppress(OSError), layout.announces.open("rb") as file:
        return os.pread(file.fileno(), size_bytes, offset)
    return b""


def provision_node(
    directory: Path,
    config: NodeConfig,
    identity: Identity,
    credentials: DistrictCredentials | None,
    *,
    is_durable: bool = True,
) -> None:
    """Create `directory`, which must be absent or empty, either completely or not at all.

    `credentials` is None for an outsider. `is_durable=False` skips fsync, for temporary districts.
    """
    with stage_directory(directory, is_durable) as staging_directory:
        for path, data in format_node_files(
            NodeLayout(staging_directory), config, identity, credentials
        ).items():
            write_private_file(path, data, is_durable)
        load_node(staging_directory)


def replace_credentials(node: ProvisionedNode, credentials: DistrictCredentials) -> None:
    """Give the stopped `node` the roster and key of `credentials`, and keep its identity and messages."""
    layout = node.layout
    with lock_directory(layout.directory), convert_storage_errors(f"write to {layout.directory}"):
        write_private_file(layout.roster, credentials.roster)
        if credentials.snapshot:
            write_private_file(layout.admission, credentials.snapshot)
        write_private_file(layout.district_key, _format_provisioned_key(credentials))


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Exclude other processes. The lock is on the directory itself and ends with its process."""
    with convert_storage_errors(f"open {directory}"):
        descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"another process is already running in {directory}") from None
        yield
    finally:
        os.close(descriptor)


def load_node(directory: Path, checks_modes: bool = True) -> ProvisionedNode:
    """Read and validate the provisioned files. Nothing is written.

    A command that uses no secret key turns `checks_modes` off, to read a backup on any file system.
    """
    layout = NodeLayout(directory)
    layout.check_provisioned()
    config_text = read_text_file(layout.config)
    try:
        config = parse_config(config_text)
    except InputError as error:
        raise InputError(f"{layout.config}: {error}") from error
    identity = Identity(read_key_file(layout.identity_key, "identity", checks_modes))
    membership = (
        None
        if config.role is Role.OUTSIDER
        else _load_membership(layout, config.role, identity, checks_modes)
    )
    return ProvisionedNode(layout, config, identity, membership)


def _load_membership(layout: NodeLayout, role: Role, identity: Identity, checks_modes: bool) -> Membership:
    authority_public_key = read_key_file(layout.authority_key, "authority", is_secret=False)
    founding = load_roster(layout.roster, authority_public_key)
    roster = load_certified_roster(layout, founding, role, identity.address)
    member = roster.find_member(identity.address)
    if member is None:
        raise InputError(f"{layout.roster}: address {identity.address.hex()} is not listed or is revoked")
    if member.role is not role:
        raise InputError(
            f"{layout.config}: role is {role.name.lower()!r}, but the roster lists "
            f"{member.call_sign!r} as {member.role.name.lower()!r}"
        )
    key_data = read_key_file(layout.district_key, "district", checks_modes)
    district_key, key_epoch, base_epoch = _DISTRICT_KEY.unpack_from(key_data)
    key_ages: KeyAges = ()
    if base_epoch != UNKNOWN_EPOCH:
        with suppress(InputError):  # Peers supply lost ages.
            key_ages = parse_key_ages(read_key_file(layout.key_ages, "ages", is_secret=False))
    group_secret = (
        read_key_file(layout.group_secret, "group", checks_modes) if role in ENDPOINT_ROLES else b""
    )
    return Membership(
        roster,
        district_key,
        member.short_address,
        group_secret,
        key_epoch,
        min(base_epoch, key_epoch),
        _DirectoryStore(layout),
        is_key_age_known=base_epoch != UNKNOWN_EPOCH,
        key_ages=tuple(item for item in key_ages if item[0] <= key_epoch),
        # An early key or a restored register: the revocations before the key are unknown.
        is_key_withheld=key_epoch > roster.key_epoch,
        is_revoked=layout.revocation.exists()
        or roster.get_refusal(member.short_address) is RefusalCause.REVOKED,
    )
