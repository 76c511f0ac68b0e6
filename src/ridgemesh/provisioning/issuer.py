"""Issues the authority's certificates, delegations and statements, without I/O."""

from collections.abc import Iterable, Sequence
from functools import cached_property

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.address_blocks import HANDHELD_BLOCK_SIZE, list_issuable_addresses
from ridgemesh.crypto.certificate import (
    COMMAND_GRANT,
    NO_EXPIRY,
    Certificate,
    CertificateError,
    Delegation,
    RefusalCause,
    parse_certificate,
    sign_certificate,
)
from ridgemesh.crypto.certificate_store import compute_fingerprint
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.command_key import create_command_key_records, parse_command_key_record
from ridgemesh.crypto.identity import KEY_BYTES, Identity
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.crypto.snapshot import Snapshot, export_snapshot, import_snapshot, import_statement
from ridgemesh.crypto.statement import (
    CertificatePart,
    CommandGrant,
    CommandKey,
    Entry,
    Revocation,
    join_certificates,
    sign_statement,
    split_certificate,
)

# A backup skips the keys that the original may have given to a device which is now being revoked.
BACKUP_EPOCH_GAP = 64
BACKUP_GENERATION_GAP = 8


def sign_successor(roster: CertifiedRoster, certificate: Certificate, issuer: Identity) -> bytes:
    """Sign `certificate` so that its one-byte fingerprint differs from that of the stored certificate.

    Only a guest's expiry can be adjusted, so any other certificate may have the same fingerprint.
    """
    stored_fingerprint = roster.certificates.get_fingerprint(certificate.member.short_address)
    data = sign_certificate(certificate, issuer)
    while certificate.is_guest and compute_fingerprint(data) == stored_fingerprint:
        certificate = certificate._replace(expiry_s=certificate.expiry_s - 1)
        data = sign_certificate(certificate, issuer)
    return data


def list_free_addresses(roster: CertifiedRoster, addresses: Iterable[int]) -> list[int]:
    """Return those of `addresses` that were never issued, and then those that the statement has freed.

    The oldest revocations and expiries come first, because the fewest nodes still accept their holders.
    """
    ranks = {}
    for address in addresses:
        certificate = roster.certificates.get_certificate(address)
        key_epoch = roster.statements.get_revocation_epoch(address)
        if address > len(roster) and certificate is None:
            ranks[address] = key_epoch
        elif address > len(roster) and certificate and not roster.get_key_recipient(address):
            ranks[address] = max(key_epoch, certificate.key_epoch + 1)
    return sorted(ranks, key=ranks.__getitem__)


class Issuer:
    """Changes `roster` in place. `copy_index` selects the blocks of short addresses that it issues."""

    def __init__(
        self,
        authority: Identity,
        roster: CertifiedRoster,
        copy_index: int = 0,
        delegations: Sequence[Delegation] = (),
    ) -> None:
        self.roster = roster
        self.delegations = list(delegations)
        self._authority = authority
        self._copy_index = copy_index
        self.is_backup = False  # It may lack statements of the original, until a merge or a new key.

    def export_snapshot(self) -> Snapshot:
        return export_snapshot(self.roster, tuple(item.encode() for item in self._list_valid_delegations()))

    def certify_member(self, member: Member, proof_key: bytes = b"", expiry_s: int = NO_EXPIRY) -> Member:
        """Give `member` a short address, or renew it if it has one."""
        applicant = member
        if not member.short_address:
            member = member._replace(short_address=self._take_free_address(member.role))
        command_grant = b""
        if member.role is Role.COORDINATOR and (key := self.roster.get_command_key()):
            grant = self._create_command_entries(key.generation, [member], 0)[-1]
            command_grant = COMMAND_GRANT.pack(*grant[1:])
        certificate = Certificate(member, self.roster.key_epoch, expiry_s, proof_key, command_grant)
        data = sign_successor(self.roster, certificate, self._authority)
        is_ambiguous = compute_fingerprint(data) == self.roster.certificates.get_fingerprint(
            member.short_address
        )
        if is_ambiguous and not applicant.short_address:
            return self.certify_member(applicant, proof_key, expiry_s)
        self.roster.store_certificate(data)
        return member

    def delegate_guests(self, coordinator: Member, guest_count: int, expiry_s: int) -> Delegation:
        """Renewing a delegation for as many guests keeps its addresses, so that they can be renewed too."""
        if coordinator.role is not Role.COORDINATOR or coordinator.is_revoked:
            raise InputError(f"{coordinator.call_sign!r} is revoked or is not a coordinator")
        if not 0 < guest_count <= HANDHELD_BLOCK_SIZE:
            raise InputError(f"a delegation is for 1 to {HANDHELD_BLOCK_SIZE} guests, not {guest_count}")
        own = [item for item in self._list_valid_delegations() if item.delegate == coordinator.short_address]
        renewed = next((item for item in own if len(item.addresses) == guest_count), None)
        first_address = renewed.first_address if renewed else self._find_free_range(guest_count)
        delegation = Delegation(
            coordinator.short_address,
            self.roster.key_epoch,
            first_address,
            first_address + guest_count - 1,
            expiry_s,
            coordinator.public_key[KEY_BYTES:],
        ).sign(self._authority)
        self.delegations.append(delegation)
        vars(self).pop("_free_addresses", None)
        return delegation

    def replace_key(self, revoked_addresses: Iterable[int], utc_s: float, key_epoch_min: int = 0) -> None:
        key_epoch = max(self.roster.key_epoch + (BACKUP_EPOCH_GAP if self.is_backup else 1), key_epoch_min)
        self._sign_statement(
            [Revocation(address, key_epoch) for address in revoked_addresses], key_epoch, utc_s
        )
        self.is_backup = False

    def complete_statement(self, utc_s: float) -> None:
        """Sign a statement unless every coordinator has the key of `command`, and is in the last one."""
        if self._list_command_entries((), 0, utc_s) or self._list_certificate_entries(()):
            self._sign_statement([], self.roster.key_epoch, utc_s)

    def merge_roster(self, other: CertifiedRoster, utc_s: float) -> list[Member]:
        """Merge `other`, which a node has verified.

        Return the members whose short address was issued twice.
        """
        own, conflicts, self.is_backup = self.roster, [], False
        own_entries, entries = (list(item.statements.generate_entries()) for item in (own, other))
        # Import first, so that the merged statement has a grant for each coordinator. Some certificates are
        # accepted only after that statement.
        import_snapshot(own, Snapshot(certificates=tuple(other.certificates.list_data())), is_strict=False)
        is_later = other.number > own.number and other.key_epoch >= own.key_epoch
        is_earlier = other.number < own.number or other.get_fingerprint() == own.get_fingerprint()
        if is_later and entries[: len(own_entries)] == own_entries:
            import_statement(own, export_snapshot(other))
        elif other.statements.current and not (
            is_earlier and other.key_epoch <= own.key_epoch and set(entries) <= set(own_entries)
        ):
            self._sign_merge([entry for entry in entries if entry not in own_entries], other, utc_s)
        # A node also keeps the revocations of a statement that a forked one has replaced.
        key_epoch, get_epoch = max(own.key_epoch, other.key_epoch) + 1, own.statements.get_revocation_epoch
        if revocations := [
            Revocation(address, key_epoch)
            for address, epoch in other.statements.list_revocations()
            if get_epoch(address) < min(epoch, key_epoch)
        ]:
            self._sign_merge(revocations, other, utc_s)
        for data in other.certificates.list_data():
            try:
                own.store_certificate(data)
            except CertificateError as error:
                member = parse_certificate(data).member
                is_conflict = error.refusal is RefusalCause.CONFLICT and member.short_address > len(own)
                if is_conflict and (holder := own.get_key_recipient(member.short_address)):
                    conflicts += [(data, member), (b"", holder)]
        if conflicts:
            key_epoch = max(own.key_epoch, other.key_epoch) + 1
            addresses = sorted({member.short_address for _, member in conflicts})
            self._sign_merge([Revocation(address, key_epoch) for address in addresses], other, utc_s)
            for data in filter(None, dict(conflicts)):
                own.store_certificate(data)
        self.complete_statement(utc_s)
        vars(self).pop("_free_addresses", None)
        return [member for _, member in conflicts]

    def _sign_merge(self, entries: Sequence[Entry], other: CertifiedRoster, utc_s: float) -> None:
        """Replace both keys, because each history may have given them to a device that the other revoked."""
        own = self.roster
        generations = [key.generation for key in (own.get_command_key(), other.get_command_key()) if key]
        self._sign_statement(
            [entry for entry in entries if not isinstance(entry, CommandGrant | CertificatePart)],
            max(own.key_epoch, other.key_epoch) + 1,
            utc_s,
            merge_number=max(own.number, other.number) + 1,
            generation_min=max(generations, default=-1) + 1,
        )

    def _sign_statement(
        self,
        entries: Sequence[Entry],
        key_epoch: int,
        utc_s: float,
        merge_number: int = 0,
        generation_min: int = 0,
    ) -> None:
        roster, previous = self.roster, self.roster.statements.current
        revoked = {entry.short_address for entry in entries if isinstance(entry, Revocation)}
        # Revocations come last, so that they are in the head.
        head, pages = sign_statement(
            self._authority,
            roster.founding,
            previous,
            [
                *self._list_certificate_entries(revoked),
                *self._list_command_entries(revoked, generation_min, utc_s),
                *entries,
            ],
            number=merge_number or roster.number + 1,
            key_epoch=key_epoch,
            merge_number=merge_number or roster.get_last_merge_number(),
            issued_at_s=int(utc_s),
        )
        import_statement(roster, Snapshot(head, (*export_snapshot(roster).pages, *pages)))
        vars(self).pop("_free_addresses", None)

    def _list_certificate_entries(self, revoked: Iterable[int]) -> list[Entry]:
        roster = self.roster
        listed = join_certificates(roster.statements.generate_entries())
        addresses = set(roster.list_short_addresses(Role.COORDINATOR)).difference(listed, revoked)
        return [
            entry
            for address in sorted(addresses)
            if (data := roster.certificates.read_data(address))
            for entry in split_certificate(address, data)
        ]

    def _list_command_entries(self, revoked: Iterable[int], generation_min: int, utc_s: float) -> list[Entry]:
        """Return the entries after which each coordinator holds the command key, and no revoked one does."""
        roster, newest = self.roster, self.roster.get_command_key()
        coordinators = set(roster.list_short_addresses(Role.COORDINATOR)).difference(revoked)
        generation = max(newest.generation if newest else 0, generation_min)
        holders = {
            holder
            for key in roster.list_command_keys()
            if key.generation == generation
            for holder in key.grants
        }
        if not holders <= coordinators:
            generation, holders = generation + (BACKUP_GENERATION_GAP if self.is_backup else 1), set()
        members = list(map(roster.read_record, sorted(coordinators - holders)))
        entries = self._create_command_entries(generation, members, utc_s)
        return entries[1:] if newest and newest.generation == generation else entries

    def _create_command_entries(
        self, generation: int, members: Sequence[Member], utc_s: float
    ) -> list[Entry]:
        """Return the public key and then the grants, or nothing without `members`."""
        keys = [(member.short_address, member.public_key) for member in members]
        records = list(
            map(parse_command_key_record, create_command_key_records(self._authority, generation, keys))
        )
        entries: list[Entry] = [
            CommandKey(generation, int(utc_s), record.public_key) for record in records[:1]
        ]
        return entries + [
            CommandGrant(address, generation, seed)
            for record in records
            for address, seed in record.grants.items()
        ]

    def _list_valid_delegations(self) -> list[Delegation]:
        """Expiry is judged by `statement_time_s`, because relays have no other clock."""
        roster = self.roster
        return [
            item
            for item in self.delegations
            if item.expiry_s > roster.statement_time_s
            and roster.statements.get_revocation_epoch(item.delegate) <= item.key_epoch
        ]

    @cached_property
    def _free_addresses(self) -> dict[Role, list[int]]:
        """Only handhelds' addresses are reused, because nodes without a certificate refuse the others."""
        roster = self.roster
        delegated = {address for item in self._list_valid_delegations() for address in item.addresses}
        return {
            role: [
                address
                for address in list_free_addresses(roster, list_issuable_addresses(role, self._copy_index))
                if address not in delegated
                and (
                    role is Role.HANDHELD
                    or not (roster.has_record(address) or roster.statements.get_revocation_epoch(address))
                )
            ]
            for role in Role
            if role is not Role.OUTSIDER
        }

    def _take_free_address(self, role: Role) -> int:
        if not self._free_addresses[role]:
            raise InputError(
                f"this copy of the authority has no free short address for a {role.name.lower()}; "
                "revoking a handheld frees one, and `district replace-key` frees those of expired guests"
            )
        return self._free_addresses[role].pop(0)

    def _find_free_range(self, count: int) -> int:
        """Return the start of the highest range of `count` free addresses. Members get the lowest ones."""
        addresses = sorted(self._free_addresses[Role.HANDHELD])
        pairs = zip(addresses, addresses[count - 1 :], strict=False)
        start = max((first for first, last in pairs if last - first == count - 1), default=None)
        if start is None:
            raise InputError(f"no {count} consecutive short addresses are free; delegate fewer guests")
        return start
