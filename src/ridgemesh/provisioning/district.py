"""A district directory: the authority's key and roster, the node directories, and the update file."""

import os
import shutil
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from copy import copy
from functools import cached_property
from importlib.resources import files
from pathlib import Path
from random import SystemRandom

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.address_blocks import AUTHORITY_COPY_COUNT
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.certificate import NO_EXPIRY, Delegation, RefusalCause, parse_delegation
from ridgemesh.crypto.certificate_store import CertificateStore
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.identity import Identity, generate_identity
from ridgemesh.crypto.key_chain import derive_district_key, derive_group_secret
from ridgemesh.crypto.register import Register
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role, Roster
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    encode_proof_key,
    encode_revocation,
    sign_change,
    sign_command_key,
    sign_roster,
)
from ridgemesh.crypto.roster_format import ROSTER_MAGIC
from ridgemesh.crypto.snapshot import Snapshot, import_snapshot, restore_roster
from ridgemesh.gateway.paths.announce_store import presign_announces
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.config_file import parse_shared_config
from ridgemesh.node.directory import DistrictCredentials, format_node_files, load_roster, lock_directory
from ridgemesh.node.files import (
    convert_storage_errors,
    create_private_file,
    read_binary_file,
    read_text_file,
    stage_directory,
    sync_directory,
    write_private_file,
)
from ridgemesh.node.key_files import format_key, read_key_file
from ridgemesh.node.layout import NodeLayout
from ridgemesh.node.names import resolve_address
from ridgemesh.node.register_file import SNAPSHOT_BYTES_MAX, read_register, read_snapshot
from ridgemesh.provisioning.airtime import check_duty_cycle
from ridgemesh.provisioning.console_certificates import ConsoleAuthority
from ridgemesh.provisioning.issuer import Issuer
from ridgemesh.provisioning.members import (
    PendingMember,
    check_guest_roles,
    collect_proof_keys,
    create_members,
    format_directory_name,
)
from ridgemesh.provisioning.merge import MergeResult, is_included, merge_rosters
from ridgemesh.provisioning.recipients import check_report_recipient
from ridgemesh.provisioning.spreadsheet import RosterRow
from ridgemesh.provisioning.update_file import encode_district_update, encode_serial_update

_UNIT_NAMES = ("ridgemesh@.service", "ridgemesh-hub.service")
_KEY_KIND = "authority-private"


@contextmanager
def convert_malformed_errors() -> Iterator[None]:
    try:
        yield
    except MalformedPacketError as error:
        raise InputError(str(error)) from error


class DistrictLayout:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.service_units = [directory / name for name in _UNIT_NAMES]
        self.authority_key = directory / "authority.key"
        self.roster = directory / "roster.bin"
        self.certificates = directory / "certificates.bin"  # With the statement and the delegations.
        self.copy_index = directory / "authority.copy"  # Only in a backup.
        self.backup_mark = directory / "authority.backup"  # Exists until the first merge or new key.
        self.settings = directory / "settings.toml"
        self.update_file = directory / "district.update"
        self.nodes_directory = directory / "nodes"
        self.additions_directory = directory / ".additions"


def read_copy_index(layout: DistrictLayout) -> int:
    text = read_text_file(layout.copy_index).strip() if layout.copy_index.exists() else "0"
    if text not in map(str, range(AUTHORITY_COPY_COUNT)):
        raise InputError(f"{layout.copy_index} has {text!r:.20}, expected 0 to {AUTHORITY_COPY_COUNT - 1}")
    return int(text)


class District:
    """Each change is validated in full before anything is written."""

    def __init__(self, layout: DistrictLayout, authority: Identity, founding: Roster) -> None:
        self.layout = layout
        self._authority = authority
        snapshot = read_snapshot(layout.certificates)
        try:
            self.roster = restore_roster(founding, snapshot)
            delegations = list(map(parse_delegation, snapshot.delegations))
        except MalformedPacketError as error:
            raise InputError(f"{layout.certificates}: {error}; restore it from a backup") from error
        self.roster.get_utc_s = time.time
        self._issuer = Issuer(authority, self.roster, read_copy_index(layout), delegations)
        self._issuer.is_backup = layout.backup_mark.exists()

    def add_founders(self, pending_members: Sequence[PendingMember]) -> None:
        members, identities = create_members(self.roster, pending_members)
        proof_keys = collect_proof_keys(members, pending_members, identities)
        with convert_malformed_errors():
            self.roster.replace_founding(sign_roster(self._authority, 1, members, proof_keys))
        self._commit_members(members, identities)

    def add_members(
        self, pending_members: Sequence[PendingMember], lifetime_s: float | None = None
    ) -> list[tuple[Member, Path | None]]:
        """Return those that were not yet members, with their directories. `lifetime_s` makes them guests."""
        if lifetime_s is not None:
            check_guest_roles(pending_members)
        expiry_s = NO_EXPIRY if lifetime_s is None else int(time.time() + lifetime_s)
        applicants, new_identities = create_members(self.roster, pending_members)
        card_proof_keys = {item.public_key: item.proof_key for item in pending_members}
        members, identities = [], {}
        with convert_malformed_errors():
            self._complete_founding_roster(pending_members)
            for applicant in applicants:
                identity = new_identities.get(applicant)
                proof_key = b""
                if applicant.role in MEMBER_ENDPOINT_ROLES and lifetime_s is None:
                    proof_key = (
                        BlsKey(identity).public_key if identity else card_proof_keys[applicant.public_key]
                    )
                members.append(
                    self._issuer.certify_member(applicant._replace(short_address=0), proof_key, expiry_s)
                )
                if identity:
                    identities[members[-1]] = identity
            self._issuer.complete_statement(time.time())
        return self._commit_members(members, identities)

    def _complete_founding_roster(self, pending_members: Sequence[PendingMember] = ()) -> None:
        """Add the proof and command keys that a roster before 0.2.0 lacks, unless a statement exists."""
        if self.roster.statements.current:
            return
        founding = copy(self.roster.founding)
        for key in collect_proof_keys(list(founding), pending_members, {}):
            if founding.can_add_proof_key(key.short_address):
                sign_change(founding, self._authority, encode_proof_key(key))
        sign_command_key(founding, self._authority)
        self.roster.replace_founding(bytes(founding))

    def delegate_guests(self, name: str, guest_count: int, lifetime_s: float) -> Delegation:
        delegation = self._issuer.delegate_guests(
            self.resolve_member(name), guest_count, int(time.time() + lifetime_s)
        )
        self._commit_roster()
        return delegation

    def _commit_members(
        self, members: Sequence[Member], identities: dict[Member, Identity]
    ) -> list[tuple[Member, Path | None]]:
        roster = self.roster
        roles = sorted({member.role for member in identities})
        configs = {role: self._read_config(role, roster) for role in roles}
        # A listed member's key must be on disk, and no node may have a roster that was not committed.
        try:
            with convert_storage_errors(f"write to {self.layout.directory}"):
                directories = self._write_nodes(identities, configs, roster)
            self._commit_roster()
        finally:
            _settle_additions(self.layout)
        return [(member, directories.get(member)) for member in members]

    def replace_key(self, revoked_names: Sequence[str] = ()) -> list[Member]:
        """Revoke members, start a new key epoch, and return the members that this call revoked.

        An expired guest can be revoked too, because it holds the key, and could be renewed.
        """
        roster, matches = self.roster, set(map(self.resolve_member, revoked_names))
        members = sorted(
            member
            for member in matches
            if roster.read_record(member.short_address).address == member.address
            and roster.get_refusal(member.short_address) is not RefusalCause.REVOKED
        )
        if members or not matches:
            self._issuer.replace_key([member.short_address for member in members], time.time())
        self._commit_roster()
        return members

    def upgrade_roster(self) -> None:
        """Add the command key, which a roster of an earlier release lacks. Any other change does so too."""
        self._complete_founding_roster()
        self._issuer.complete_statement(time.time())
        self._commit_roster()

    def downgrade_roster(self) -> list[Member]:
        """Write the files of a release before 0.8.0, and return the later members, which those cannot have.

        Both keys are replaced if there are any, or a delegate may have admitted some.
        """
        roster, founding, layout = self.roster, copy(self.roster.founding), self.layout
        later_members = [m for m in roster if m.short_address > len(founding) and not m.is_revoked]
        increment = bool(later_members or self._issuer.delegations)
        changes = [
            encode_revocation(member.short_address)
            for member in founding
            if not (member.is_revoked or roster.get_role(member.short_address))
        ]
        changes += [KEY_REPLACEMENT] * (roster.key_epoch + increment - founding.key_epoch)
        command_key = roster.get_command_key()
        with convert_malformed_errors():
            for change in changes:
                sign_change(founding, self._authority, change)
            sign_command_key(
                founding, self._authority, command_key.generation + increment if command_key else 0
            )
        with convert_storage_errors(f"write to {layout.directory}"):
            write_private_file(layout.update_file, encode_serial_update(self._authority, founding))
            write_private_file(layout.roster, bytes(founding))
            layout.certificates.unlink(missing_ok=True)
            sync_directory(layout.directory)
        self.roster = CertifiedRoster(founding)
        return later_members

    def merge_roster(self, path: Path) -> MergeResult:
        """Merge the roster, register or snapshot at `path`, from a node or another copy of the district.

        The other two files are also read if they are in the same directory.
        """
        roster, other_layout = self.roster, NodeLayout(path.parent)
        is_roster = read_binary_file(path, SNAPSHOT_BYTES_MAX).startswith(ROSTER_MAGIC)
        is_snapshot = path.name == other_layout.admission.name
        has_siblings = path in (other_layout.roster, other_layout.admission, other_layout.register)
        founding, result = roster.founding, MergeResult(roster, [], [], [])
        if is_roster or (has_siblings and other_layout.roster.exists()):
            founding = load_roster(path if is_roster else other_layout.roster, roster.authority_public_key)
        register_path = other_layout.register if is_roster or is_snapshot else path
        with convert_malformed_errors():
            has_register = has_siblings or not is_roster
            other = read_register(register_path, founding) if has_register else CertifiedRoster(founding)
            if has_siblings:
                import_snapshot(other, read_snapshot(other_layout.admission), is_strict=False)
            has_records = other.statements.current or not other.certificates.is_empty
            if not (has_records or has_siblings or is_roster):
                raise InputError(f"{path} is not a roster file, and has no statement and no certificate")
            members = [member for member in roster if not member.is_revoked]
            if not is_included(founding, roster.founding):
                result = self._merge_founding_roster(founding)
            conflicting_members = self._issuer.merge_roster(other, time.time()) if has_records else []
            self._issuer.complete_statement(time.time())
        self._commit_roster()
        lost_members = [m for m in members if not roster.find_member(m.address)]
        return result._replace(
            conflicting_members=conflicting_members,
            revoked_members=[
                m for m in lost_members if m not in (*conflicting_members, *result.dropped_members)
            ],
        )

    def _merge_founding_roster(self, other: Roster) -> MergeResult:
        """Merge two histories signed before release 0.8.0, and reapply the later revocations."""
        roster = self.roster
        revoked_addresses = [member.address for member in roster if member.is_revoked]
        key_epoch, result = roster.key_epoch, merge_rosters(self._authority, roster.founding, other)
        certificates, roster.register = roster.certificates.list_data(), Register()
        roster.certificates = CertificateStore(roster.register)
        roster.replace_founding(bytes(result.roster))
        import_snapshot(roster, Snapshot(certificates=tuple(certificates)), is_strict=False)
        members = list(filter(None, map(roster.find_member, revoked_addresses)))
        if members or key_epoch > roster.key_epoch:
            self._issuer.replace_key([m.short_address for m in members], time.time(), key_epoch + 1)
        return result

    def certify_console(self, name: str) -> bytes:
        """Return a new `console.pem` for the member `name`."""
        member = self.resolve_member(name)
        if member.is_revoked or member.role not in MEMBER_ENDPOINT_ROLES:
            raise InputError(f"{member.call_sign!r} is revoked, or is not a handheld or coordinator")
        return self._console_authority.issue_certificate(member.address)

    @cached_property
    def _console_authority(self) -> ConsoleAuthority:
        return ConsoleAuthority(self._authority)

    def resolve_member(self, name: str) -> Member:
        hint = "; for a coordinator's guest, first merge its members.bin" if self._issuer.delegations else ""
        try:
            member = self.roster.find_record(resolve_address(name, self.roster))
        except InputError as error:
            raise InputError(f"{error}{hint}") from error
        if member is None:
            raise InputError(f"address {name} is not in the roster{hint}")
        return member

    def _read_config(self, role: Role, roster: Roster) -> NodeConfig:
        try:
            config = parse_shared_config(read_text_file(self.layout.settings), role)
            check_report_recipient(config, roster)
            check_duty_cycle(config)
            return config
        except InputError as error:
            raise InputError(f"{self.layout.settings.name}: {error}") from error

    def _commit_roster(self) -> None:
        snapshot = self._issuer.export_snapshot()
        with convert_malformed_errors():  # A contact card can hold an invalid X25519 key.
            contents = {
                self.layout.roster: bytes(self.roster),
                self.layout.certificates: snapshot.encode(),
                self.layout.update_file: encode_district_update(self._authority, self.roster, snapshot),
            }
        for path, data in contents.items():
            with convert_storage_errors(f"write {path}"):
                write_private_file(path, data)
        if not self._issuer.is_backup:
            with convert_storage_errors(f"remove {self.layout.backup_mark}"):
                self.layout.backup_mark.unlink(missing_ok=True)

    def _write_nodes(
        self, identities: dict[Member, Identity], configs: dict[Role, NodeConfig], roster: Roster
    ) -> dict[Member, Path]:
        """Stage the node directories, and return the paths that `_settle_additions` gives them."""
        if not identities:
            return {}
        authority, epoch = self._authority, roster.key_epoch
        staged = DistrictLayout(self.layout.additions_directory)
        staged.directory.mkdir(mode=0o700)
        snapshot = self._issuer.export_snapshot().encode()
        write_private_file(staged.certificates, snapshot)
        write_private_file(staged.roster, bytes(roster))
        credentials = DistrictCredentials(
            authority.public_key,
            derive_district_key(authority, epoch),
            bytes(roster),
            derive_group_secret(authority),
            epoch,
            snapshot,
        )
        announces = presign_announces(
            {
                member.short_address: identities[member]
                for member in identities
                if member.role is Role.HANDHELD
            }
        )
        directories = {}
        for member, identity in identities.items():
            directory = directories[member] = self._select_directory(member)
            layout = NodeLayout(staged.nodes_directory / directory.name)
            layout.directory.mkdir(mode=0o700, parents=True)
            for path, data in format_node_files(layout, configs[member.role], identity, credentials).items():
                is_shared = path in (layout.roster, layout.admission)
                if not (is_shared and _link_roster(path, staged.directory / path.name)):
                    create_private_file(path, data)
            if member.role is Role.GATEWAY:
                create_private_file(layout.announces, announces)
            if configs[member.role].https_listen:
                certificate = self._console_authority.issue_certificate(member.address)
                create_private_file(layout.console_certificate, certificate)
        os.sync()  # One flush instead of two for each file.
        return directories

    def _select_directory(self, member: Member) -> Path:
        name = format_directory_name(member)
        layouts = self.layout, DistrictLayout(self.layout.additions_directory)
        while any((layout.nodes_directory / name).exists() for layout in layouts):
            name += f"_{member.short_address}"
        return self.layout.nodes_directory / name


def _link_roster(path: Path, roster_path: Path) -> bool:
    """Hard-link the roster if the file system can: copies take 13 GB at 6,600 members."""
    try:
        path.hardlink_to(roster_path)
    except OSError:
        return False
    return True


def _settle_additions(layout: DistrictLayout) -> None:
    """Move the staged node directories into place if their roster was committed, and else delete them."""
    staged = DistrictLayout(layout.additions_directory)
    if not staged.directory.exists():
        return
    with convert_storage_errors(f"write to {layout.nodes_directory}"):
        pairs = [(staged.roster, layout.roster)]
        pairs += [(staged.certificates, layout.certificates)] * staged.certificates.exists()
        if all(a.exists() and b.exists() and a.read_bytes() == b.read_bytes() for a, b in pairs):
            layout.nodes_directory.mkdir(exist_ok=True)
            for directory in list(staged.nodes_directory.glob("*")):
                directory.rename(layout.nodes_directory / directory.name)
            sync_directory(layout.nodes_directory)
        shutil.rmtree(staged.directory)


def create_district(directory: Path, rows: Sequence[RosterRow], settings: str) -> Roster:
    """Create `directory` completely or not at all. `settings` is TOML for `parse_shared_config`."""
    authority = generate_identity(SystemRandom())
    with stage_directory(directory) as staging_directory:
        layout = DistrictLayout(staging_directory)
        write_private_file(layout.authority_key, format_key(_KEY_KIND, authority.private_key).encode())
        write_private_file(layout.settings, settings.encode())
        for path in layout.service_units:
            path.write_bytes(files(__package__).joinpath(path.name).read_bytes())
        district = District(layout, authority, Roster(sign_roster(authority, 0, []), authority.public_key))
        district.add_founders(list(map(PendingMember, rows)))
    return district.roster


@contextmanager
def open_district(directory: Path) -> Iterator[District]:
    layout = DistrictLayout(directory)
    authority = Identity(read_key_file(layout.authority_key, _KEY_KIND))
    with lock_directory(directory):
        _settle_additions(layout)
        yield District(layout, authority, load_roster(layout.roster, authority.public_key))
