"""A district directory: the authority's key and roster, the node directories, and the update file."""

import os
import re
import shutil
import unicodedata
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from copy import copy
from functools import cached_property
from importlib.resources import files
from pathlib import Path
from random import SystemRandom
from typing import NamedTuple
from unicodedata import category

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.identity import Identity, generate_identity
from ridgemesh.crypto.key_chain import derive_district_key, derive_group_secret
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    encode_addition,
    encode_proof_key,
    encode_revocation,
    sign_change,
    sign_command_key,
    sign_roster,
)
from ridgemesh.crypto.snapshot import Snapshot
from ridgemesh.gateway.paths.announce_store import presign_announces
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.config_file import parse_shared_config
from ridgemesh.node.directory import DistrictCredentials, format_node_files, load_roster, lock_directory
from ridgemesh.node.files import (
    convert_storage_errors,
    create_private_file,
    read_text_file,
    stage_directory,
    sync_directory,
    write_private_file,
)
from ridgemesh.node.key_files import format_key, read_key_file
from ridgemesh.node.layout import NodeLayout
from ridgemesh.node.membership import are_certificates_enabled
from ridgemesh.node.names import normalize_name, resolve_address
from ridgemesh.provisioning.airtime import check_duty_cycle
from ridgemesh.provisioning.console_certificates import ConsoleAuthority
from ridgemesh.provisioning.merge import MergeResult, merge_rosters
from ridgemesh.provisioning.recipients import check_report_recipient
from ridgemesh.provisioning.spreadsheet import RosterRow
from ridgemesh.provisioning.update_file import encode_update_file
from ridgemesh.radio.wire.addresses import get_address_rank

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
        self.settings = directory / "settings.toml"
        self.update_file = directory / "district.update"
        self.nodes_directory = directory / "nodes"
        self.additions_directory = directory / ".additions"


class PendingMember(NamedTuple):
    """A future member. Without a `public_key`, it gets a new key and a node directory."""

    row: RosterRow
    public_key: bytes | None = None
    proof_key: bytes = b""  # The BLS public key on the card of a handheld or coordinator.


def _collect_proof_keys(
    members: Sequence[Member], pending_members: Sequence[PendingMember], identities: dict[Member, Identity]
) -> list[ProofKey]:
    """Return the proof keys of the endpoints in `members` that have a card or a new identity."""
    keys = {
        pending_member.public_key: pending_member.proof_key
        for pending_member in pending_members
        if pending_member.proof_key
    }
    endpoints = [member for member in members if member.role in MEMBER_ENDPOINT_ROLES]
    keys |= {m.public_key: BlsKey(identities[m]).public_key for m in endpoints if m in identities}
    return [ProofKey(m.short_address, keys[m.public_key]) for m in endpoints if m.public_key in keys]


def _normalize_team(team: str) -> str:
    """Return `normalize_name(team)`, or "" if that has only spaces and Unicode dashes."""
    name = normalize_name(team)
    is_blank = all(character in " \N{MINUS SIGN}" or category(character) == "Pd" for character in name)
    return "" if is_blank else name


def _check_existing_member(member: Member, row: RosterRow, card_key: bytes | None) -> None:
    """A member's own card, which only supplies its proof key, may omit the team."""
    if card_key not in (None, member.public_key):
        raise InputError(
            f"{member.call_sign!r} is already a member with another key; use another call sign or, if that "
            "device is lost, revoke it first, which is permanent"
        )
    is_same_team = _normalize_team(row.team) == _normalize_team(member.team) or (card_key and not row.team)
    if row.role is not member.role or not is_same_team:
        raise InputError(
            f"{member.call_sign!r} is already a member with the role {member.role.name.lower()} and the team "
            f"{member.team!r}; repeat those or use another call sign"
        )


def create_members(
    roster: Roster, pending_members: Sequence[PendingMember]
) -> tuple[list[Member], dict[Member, Identity]]:
    """Return those of `pending_members` that `roster` lacks, and new identities for those without a card."""
    active = {normalize_name(m.call_sign): m for m in roster if not m.is_revoked}
    # A cell such as "-" is normalized to "", and is no team.
    teams = {_normalize_team(member.team): member.team for member in active.values()} | {"": ""}
    public_keys = {member.public_key for member in roster}
    members: list[Member] = []
    identities = {}
    for row, card_key, _ in sorted(
        pending_members, key=lambda pending_member: get_address_rank(pending_member.row.role)
    ):
        team = teams.setdefault(_normalize_team(row.team), row.team)
        if existing := active.get(normalize_name(row.call_sign)):
            _check_existing_member(existing, row._replace(team=team), card_key)
            continue
        if card_key in public_keys:
            raise InputError(f"the key of {row.call_sign!r} is in use or revoked; create a new key and card")
        identity = generate_identity(SystemRandom())
        short_address = len(roster) + len(members) + 1
        member = create_member(short_address, card_key or identity.public_key, row.role, row.call_sign, team)
        members.append(member)
        active[normalize_name(row.call_sign)] = member
        public_keys.add(member.public_key)
        if card_key is None:
            identities[member] = identity
    return members, identities


def format_directory_name(member: Member) -> str:
    """Return a name that is also a valid systemd instance name."""
    ascii_name = unicodedata.normalize("NFKD", member.call_sign.casefold()).encode("ascii", "ignore").decode()
    return "-".join(re.findall("[a-z0-9]+", ascii_name)) or member.role.name.lower()


class District:
    """Each change is validated in full before anything is written."""

    def __init__(self, layout: DistrictLayout, authority: Identity, roster: Roster) -> None:
        self.layout = layout
        self.roster = roster
        self._authority = authority

    def add_members(self, pending_members: Sequence[PendingMember]) -> list[tuple[Member, Path | None]]:
        """Add those of `applicants` that are not yet members. Return them with their node directories.

        An applicant's proof key is listed even if it is already a member.
        """
        members, identities = create_members(self.roster, pending_members)
        proof_keys = _collect_proof_keys([*self.roster, *members], pending_members, identities)
        if len(self.roster):
            roster = self._sign_changes(list(map(encode_addition, members)), proof_keys)
        else:
            with convert_malformed_errors():
                data = sign_roster(self._authority, 1, members, proof_keys)
            roster = Roster(data, self._authority.public_key)
        return self._commit_members(members, identities, roster)

    def _commit_members(
        self, members: Sequence[Member], identities: dict[Member, Identity], roster: Roster
    ) -> list[tuple[Member, Path | None]]:
        roles = sorted({member.role for member in identities})
        configs = {role: self._read_config(role, roster) for role in roles}
        # A listed member's key must be on disk, and no node may have a roster that was not committed.
        try:
            with convert_storage_errors(f"write to {self.layout.directory}"):
                directories = self._write_nodes(identities, configs, roster)
            self._commit_roster(roster)
        finally:
            _settle_additions(self.layout)
        return [(member, directories.get(member)) for member in members]

    def replace_key(self, revoked_names: Sequence[str] = ()) -> list[Member]:
        """Revoke members, then start a new key epoch. Return the members that this call revoked."""
        matches = set(map(self.resolve_member, revoked_names))
        members = sorted(member for member in matches if not member.is_revoked)
        changes = [encode_revocation(member.short_address) for member in members]
        self._commit_roster(self._sign_changes([*changes, KEY_REPLACEMENT] if members or not matches else []))
        return members

    def upgrade_roster(self) -> None:
        """Add the command key, which a roster of an earlier release lacks. Any other change does so too."""
        self._commit_roster(self._sign_changes([]))

    def merge_roster(self, path: Path) -> MergeResult:
        """Take in the changes of a node's roster file that this directory lacks."""
        other = load_roster(path, self._authority.public_key)
        with convert_malformed_errors():
            result = merge_rosters(self._authority, self.roster, other)
        self._commit_roster(result.roster)
        return result

    def certify_console(self, name: str) -> bytes:
        """Return a new `console.pem` for the member `name`."""
        member = self.resolve_member(name)
        if member.is_revoked or member.role not in MEMBER_ENDPOINT_ROLES:
            raise InputError(f"{member.call_sign!r} is revoked, or is no handheld or coordinator")
        return self._console_authority.issue_certificate(member.address)

    @cached_property
    def _console_authority(self) -> ConsoleAuthority:
        return ConsoleAuthority(self._authority)

    def resolve_member(self, name: str) -> Member:
        member = self.roster.find_record(resolve_address(name, self.roster))
        if member is None:
            raise InputError(f"address {name} is not in the roster")
        return member

    def _read_config(self, role: Role, roster: Roster) -> NodeConfig:
        try:
            config = parse_shared_config(read_text_file(self.layout.settings), role)
            check_report_recipient(config, roster)
            check_duty_cycle(config)
            return config
        except InputError as error:
            raise InputError(f"{self.layout.settings.name}: {error}") from error

    def _sign_changes(self, changes: Sequence[bytes], proof_keys: Sequence[ProofKey] = ()) -> Roster:
        roster = copy(self.roster)
        with convert_malformed_errors():
            for change in changes:
                sign_change(roster, self._authority, change)
            for key in proof_keys:
                if roster.can_add_proof_key(key.short_address):
                    sign_change(roster, self._authority, encode_proof_key(key))
            sign_command_key(roster, self._authority)
        return roster

    def _commit_roster(self, roster: Roster) -> None:
        with convert_malformed_errors():  # A contact card can hold an invalid X25519 key.
            contents = {
                self.layout.roster: bytes(roster),
                self.layout.certificates: self._encode_snapshot(),
                self.layout.update_file: self._encode_update_file(roster),
            }
        for path in filter(contents.get, contents):
            with convert_storage_errors(f"write {path}"):
                write_private_file(path, contents[path])
        self.roster = roster

    def _encode_snapshot(self) -> bytes:
        """An empty one makes a new district and its nodes use certificates."""
        return Snapshot().encode() if are_certificates_enabled() else b""

    def _encode_update_file(self, roster: Roster) -> bytes:
        return encode_update_file(self._authority, roster)

    def _write_nodes(
        self, identities: dict[Member, Identity], configs: dict[Role, NodeConfig], roster: Roster
    ) -> dict[Member, Path]:
        """Stage the node directories, and return the paths that `_settle_additions` gives them."""
        if not identities:
            return {}
        authority, epoch = self._authority, roster.key_epoch
        staged = DistrictLayout(self.layout.additions_directory)
        staged.directory.mkdir(mode=0o700)
        if snapshot := self._encode_snapshot():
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
        district.add_members(list(map(PendingMember, rows)))
    return district.roster


@contextmanager
def open_district(directory: Path, district_type: type[District] = District) -> Iterator[District]:
    layout = DistrictLayout(directory)
    authority = Identity(read_key_file(layout.authority_key, _KEY_KIND))
    with lock_directory(directory):
        _settle_additions(layout)
        yield district_type(layout, authority, load_roster(layout.roster, authority.public_key))
