"""A district directory whose roster is frozen, and whose changes are certificates and statements."""

import time
from collections.abc import Sequence
from contextlib import AbstractContextManager
from pathlib import Path

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.address_blocks import AUTHORITY_COPY_COUNT
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.certificate import NO_EXPIRY, Delegation, RefusalCause, parse_delegation
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.key_chain import KeyGrant, derive_district_key, derive_group_secret
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role, Roster
from ridgemesh.crypto.roster_format import ROSTER_MAGIC
from ridgemesh.crypto.snapshot import restore_roster
from ridgemesh.node.directory import load_roster
from ridgemesh.node.files import read_binary_file, read_text_file
from ridgemesh.node.membership import are_certificates_enabled
from ridgemesh.node.register_file import SNAPSHOT_BYTES_MAX, read_register, read_snapshot
from ridgemesh.provisioning.district import (
    District,
    DistrictLayout,
    PendingMember,
    convert_malformed_errors,
    create_members,
    open_district,
)
from ridgemesh.provisioning.issuer import Issuer
from ridgemesh.provisioning.merge import MergeResult, is_included
from ridgemesh.provisioning.update_file import encode_certified_update_file

MISSING_CERTIFICATES_TEXT = (
    "guests need certificates; set RIDGEMESH_CERTIFICATES=1 for the authority and every node"
)


def read_copy_index(layout: DistrictLayout) -> int:
    text = read_text_file(layout.copy_index).strip() if layout.copy_index.exists() else "0"
    if text not in map(str, range(AUTHORITY_COPY_COUNT)):
        raise InputError(f"{layout.copy_index} has {text!r:.20}, expected 0 to {AUTHORITY_COPY_COUNT - 1}")
    return int(text)


def check_guest_roles(pending_members: Sequence[PendingMember]) -> None:
    if names := [item.row.call_sign for item in pending_members if item.row.role is not Role.HANDHELD]:
        raise InputError(f"only a handheld can be a guest, but not {', '.join(map(repr, names))}")


class CertifiedDistrict(District):
    roster: CertifiedRoster

    def __init__(self, layout: DistrictLayout, authority: Identity, founding: Roster) -> None:
        super().__init__(layout, authority, founding)
        self._load_certificates(founding)

    def add_members(
        self, pending_members: Sequence[PendingMember], lifetime_s: float | None = None
    ) -> list[tuple[Member, Path | None]]:
        """With `lifetime_s`, they are guests."""
        if lifetime_s is not None:
            check_guest_roles(pending_members)
        expiry_s = NO_EXPIRY if lifetime_s is None else int(time.time() + lifetime_s)
        applicants, new_identities = create_members(self.roster, pending_members)
        card_proof_keys = {item.public_key: item.proof_key for item in pending_members}
        members, identities = [], {}
        with convert_malformed_errors():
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
        return self._commit_members(members, identities, self.roster)

    def delegate_guests(self, name: str, guest_count: int, lifetime_s: float) -> Delegation:
        delegation = self._issuer.delegate_guests(
            self.resolve_member(name), guest_count, int(time.time() + lifetime_s)
        )
        self._commit_roster(self.roster)
        return delegation

    def replace_key(self, revoked_names: Sequence[str] = ()) -> list[Member]:
        """An expired guest can be revoked too, because it holds the key, and could be renewed."""
        roster, matches = self.roster, set(map(self.resolve_member, revoked_names))
        members = sorted(
            member
            for member in matches
            if roster.read_record(member.short_address).address == member.address
            and roster.get_refusal(member.short_address) is not RefusalCause.REVOKED
        )
        if members or not matches:
            self._issuer.replace_key([member.short_address for member in members], time.time())
        self._commit_roster(roster)
        return members

    def resolve_member(self, name: str) -> Member:
        try:
            return super().resolve_member(name)
        except InputError as error:
            if not self._issuer.delegations:
                raise
            raise InputError(f"{error}; for a coordinator's guest, first merge its members.bin") from error

    def upgrade_roster(self) -> None:
        self._issuer.migrate_roster(time.time())
        self._issuer.complete_statement(time.time())
        self._commit_roster(self.roster)

    def merge_roster(self, path: Path) -> MergeResult:
        """Take in a node's register, or a serial roster if the district has signed nothing else yet."""
        roster = self.roster
        if read_binary_file(path, SNAPSHOT_BYTES_MAX).startswith(ROSTER_MAGIC):
            if is_included(load_roster(path, roster.authority_public_key), roster.founding):
                return MergeResult(roster, [], [], [])
            if roster.statements.current or not roster.certificates.is_empty:
                raise InputError(
                    f"{path} has changes that this district lacked when it began to use certificates; "
                    "repeat them with `district add` and `district revoke`"
                )
            result = District(self.layout, self._authority, roster.founding).merge_roster(path)
            self._load_certificates(result.roster)
            self.upgrade_roster()
            return result
        with convert_malformed_errors():
            other = read_register(path, roster.founding)
            if other.statements.current is None and other.certificates.is_empty:
                raise InputError(f"{path} has no statement and no certificate of this district")
            conflicting_members = self._issuer.merge_roster(other, time.time())
        self._commit_roster(roster)
        return MergeResult(roster, [], [], [], conflicting_members)

    def _load_certificates(self, founding: Roster) -> None:
        snapshot = read_snapshot(self.layout.certificates)
        try:
            self.roster = restore_roster(founding, snapshot)
            delegations = list(map(parse_delegation, snapshot.delegations))
        except MalformedPacketError as error:
            raise InputError(f"{self.layout.certificates}: {error}; restore it from a backup") from error
        self.roster.get_utc_s = time.time
        self._issuer = Issuer(self._authority, self.roster, read_copy_index(self.layout), delegations)

    def _encode_snapshot(self) -> bytes:
        return self._issuer.export_snapshot().encode()

    def _encode_update_file(self, roster: Roster) -> bytes:
        authority, epoch = self._authority, roster.key_epoch
        return encode_certified_update_file(
            authority,
            self.roster,
            self._issuer.export_snapshot(),
            (member for member in roster if not member.is_revoked),
            KeyGrant(derive_district_key(authority, epoch), epoch),
            derive_group_secret(authority),
        )


def open_any_district(directory: Path) -> AbstractContextManager[District]:
    has_certificates = are_certificates_enabled() or DistrictLayout(directory).certificates.exists()
    return open_district(directory, CertifiedDistrict if has_certificates else District)
