"""The offline admission of guests by a coordinator, within the authority's delegation."""

import json
import os
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.certificate import (
    Certificate,
    Delegation,
    RefusalCause,
    parse_certificate,
    parse_delegation,
)
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.key_chain import KeyGrant
from ridgemesh.crypto.roster import Member
from ridgemesh.crypto.snapshot import Snapshot, export_snapshot
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.directory import (
    DistrictCredentials,
    ProvisionedNode,
    format_node_files,
    load_node,
    lock_directory,
)
from ridgemesh.node.files import (
    convert_storage_errors,
    create_private_file,
    read_text_file,
    stage_directory,
    write_private_file,
)
from ridgemesh.node.layout import NodeLayout
from ridgemesh.node.names import resolve_address
from ridgemesh.node.register_file import read_snapshot
from ridgemesh.node.updates.admission import format_expiry
from ridgemesh.provisioning.district import convert_malformed_errors
from ridgemesh.provisioning.issuer import list_free_addresses, sign_successor
from ridgemesh.provisioning.members import (
    PendingMember,
    check_guest_roles,
    create_members,
    format_directory_name,
)
from ridgemesh.provisioning.update_file import encode_update_file

UPDATE_FILE_NAME = "guests.update"

_RENEWAL_S_MIN = 10  # `sign_successor` can subtract a few seconds.


class Delegate:
    """A coordinator's directory. A certificate is in its `guests.bin` before any device can have it."""

    def __init__(self, node: ProvisionedNode) -> None:
        if node.membership is None:
            raise InputError("this node is an outsider, and has no guests")
        self.roster = node.membership.roster
        self.roster.get_utc_s = time.time
        self._node, self._membership = node, node.membership
        self._holders_path = node.layout.guests.with_suffix(".json")
        snapshot = read_snapshot(node.layout.guests)
        with convert_malformed_errors():
            self._delegations = list(map(parse_delegation, snapshot.delegations))
            self._certificates = {
                parse_certificate(data).member.short_address: data for data in snapshot.certificates
            }

    def export_guests(self) -> Snapshot:
        """Return the guests' certificates, except those that have been replaced."""
        read_data = self.roster.certificates.read_data
        certificates = (data for address, data in self._certificates.items() if data == read_data(address))
        return Snapshot(
            certificates=tuple(certificates), delegations=tuple(map(Delegation.encode, self._delegations))
        )

    def accept_delegations(self, items: Iterable[bytes]) -> list[Delegation]:
        """Store the delegations in `items` that are for this coordinator, and return the new ones."""
        with convert_malformed_errors():
            delegations = [
                item
                for item in map(parse_delegation, items)
                if item.signing_key == self._node.identity.public_key[KEY_BYTES:]
                and item.is_signed_by(self.roster.authority_public_key)
                and item not in self._delegations
            ]
        if delegations:
            self._delegations += delegations
            self._save_guests()
        return delegations

    def add_guests(
        self,
        pending_members: Sequence[PendingMember],
        lifetime_s: float,
        config: NodeConfig,
        output_directory: Path,
    ) -> list[tuple[Certificate, Path | None]]:
        """Create `output_directory`, with the update file and a directory for each guest without a card."""
        check_guest_roles(pending_members)
        applicants, identities = create_members(self.roster, pending_members)
        slots = self._list_free_slots(len(applicants))
        certificates = [
            self._certify_guest(applicant._replace(short_address=address), delegation, lifetime_s)
            for applicant, (address, delegation) in zip(applicants, slots, strict=True)
        ]
        membership, directories = self._membership, {}
        credentials = DistrictCredentials(
            self.roster.authority_public_key,
            membership.district_key,
            bytes(self.roster),
            membership.group_secret,
            membership.key_epoch,
            export_snapshot(self.roster).encode(),
        )
        with stage_directory(output_directory, verb="write guests to") as staging_directory:
            for applicant, certificate in zip(applicants, certificates, strict=True):
                if identity := identities.get(applicant):
                    name = format_directory_name(applicant)
                    name += f"_{certificate.member.short_address}" * (staging_directory / name).exists()
                    layout = NodeLayout(staging_directory / name)
                    directories[certificate] = output_directory / name
                    layout.directory.mkdir(mode=0o700)
                    for path, data in format_node_files(layout, config, identity, credentials).items():
                        create_private_file(path, data)
            create_private_file(staging_directory / UPDATE_FILE_NAME, self._encode_update_file())
            os.sync()  # One flush instead of one for each file.
            self._save_guests()
        return [(certificate, directories.get(certificate)) for certificate in certificates]

    def issue_radio(
        self, name: str, holder: str, team: str | None, lifetime_s: float, update_path: Path
    ) -> Certificate:
        """Renew the guest `name` for the person `holder`, whose name stays in this directory."""
        roster = self.roster
        member = roster.find_record(resolve_address(name, roster))
        stored = roster.certificates.get_certificate(member.short_address) if member else None
        if member is None or stored is None or not stored.is_guest or stored.member.address != member.address:
            raise InputError(f"{name!r} is not a guest; admit spare radios with `ridgemesh guest add`")
        if roster.get_refusal(member.short_address) is RefusalCause.REVOKED:
            raise InputError(
                f"{name!r} or the coordinator that admitted it is revoked; admit it with a new key"
            )
        member = stored.member._replace(team=member.team if team is None else team)
        expiry_min_s = stored.expiry_s + _RENEWAL_S_MIN
        delegation = next(
            (item for item in self._list_delegations() if member.short_address in item.addresses), None
        )
        if delegation is None:
            if roster.get_member(member.short_address):
                raise InputError(f"{name!r} is another's guest until {format_expiry(stored.expiry_s)}")
            ((address, delegation),) = self._list_free_slots(1)
            member = member._replace(short_address=address)
        certificate = self._certify_guest(member, delegation, lifetime_s, expiry_min_s)
        holders = self.read_holders() | {member.address.hex(): holder}
        update_file = self._encode_update_file()
        self._save_guests()
        for path, data in (self._holders_path, json.dumps(holders).encode()), (update_path, update_file):
            with convert_storage_errors(f"write {path}"):
                write_private_file(path, data)
        return certificate

    def read_holders(self) -> dict[str, str]:
        """Return the name of the person who was last issued each radio, by its hexadecimal address."""
        path = self._holders_path
        try:
            return msgspec.json.decode(read_text_file(path), type=dict[str, str]) if path.exists() else {}
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: {error}") from error

    def _list_delegations(self) -> list[Delegation]:
        """Return the valid delegations, latest expiry first."""
        roster, membership = self.roster, self._membership
        if membership.is_revoked or roster.get_refusal(membership.short_address):
            raise InputError("this coordinator is revoked")
        if membership.key_epoch != roster.key_epoch or roster.has_revocation_since_key_replacement():
            raise InputError("this coordinator lacks the newest district key; publish district.update on it")
        delegations = sorted(self._delegations, key=lambda item: -item.expiry_s)
        if not delegations or delegations[0].expiry_s <= roster.time_s:
            state = f"expired at {format_expiry(delegations[0].expiry_s)}" if delegations else "is missing"
            raise InputError(
                f"this node's delegation {state}; run `ridgemesh district delegate`, and publish here"
            )
        return [item for item in delegations if item.expiry_s > roster.time_s]

    def _list_free_slots(self, count: int) -> list[tuple[int, Delegation]]:
        slots: dict[int, Delegation] = {}
        for delegation in self._list_delegations():
            for address in list_free_addresses(self.roster, delegation.addresses):
                slots.setdefault(address, delegation)
        if len(slots) < count:
            raise InputError(f"the delegation has slots for {len(slots)} more guests, not {count}")
        return list(slots.items())[:count]

    def _certify_guest(
        self, member: Member, delegation: Delegation, lifetime_s: float, expiry_min_s: int = 0
    ) -> Certificate:
        """Nodes keep the certificate that expires last, so a renewal lasts until `expiry_min_s` at least."""
        expiry_s = min(max(int(self.roster.time_s + lifetime_s), expiry_min_s), delegation.expiry_s)
        certificate = Certificate(member, self.roster.key_epoch, expiry_s, delegation=delegation)
        data = self._certificates[member.short_address] = sign_successor(
            self.roster, certificate, self._node.identity
        )
        with convert_malformed_errors():
            self.roster.store_certificate(data)
        if self.roster.certificates.read_data(member.short_address) != data:
            raise InputError(f"{member.call_sign!r} lasts as long as the delegation, so it cannot be changed")
        return parse_certificate(data)

    def _encode_update_file(self) -> bytes:
        roster, membership = self.roster, self._membership
        guests = filter(None, map(roster.get_member, self._certificates))
        grant = KeyGrant(membership.district_key, membership.key_epoch)
        with convert_malformed_errors():  # A contact card can hold an invalid X25519 key.
            return encode_update_file(
                self._node.identity, roster, export_snapshot(roster), guests, grant, membership.group_secret
            )

    def _save_guests(self) -> None:
        path = self._node.layout.guests
        with convert_storage_errors(f"write {path}"):
            write_private_file(path, self.export_guests().encode())


@contextmanager
def open_delegate(directory: Path) -> Iterator[Delegate]:
    """Locks the node's key file, because the running node locks the directory."""
    layout = NodeLayout(directory)
    layout.check_provisioned()
    with lock_directory(layout.identity_key):
        yield Delegate(load_node(directory))
