"""A node's view of the members: the founding roster, the stored certificates, and the statement.

`get_member` returns a device's identity, and needs its certificate. `get_role` determines whether the radio
forwards its frames, and needs no certificate. docs/reference/security.md lists the invariants.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from copy import copy
from mmap import mmap

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import StorageError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.address_blocks import (
    ROLE_ADDRESSES,
    compute_signer_address,
    compute_signer_id,
    get_block_role,
)
from ridgemesh.crypto.certificate import (
    COMMAND_GRANT,
    Certificate,
    CertificateError,
    RefusalCause,
    parse_certificate,
    verify_certificate,
)
from ridgemesh.crypto.certificate_store import CertificateStore
from ridgemesh.crypto.command_key import ACCEPTED_GENERATION_COUNT, CommandKeyRecord
from ridgemesh.crypto.register import Register
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, SIGNER_COUNT_MAX, Member, ProofKey, Role, Roster
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.crypto.statement import CommandGrant, CommandKey, StatementHead, join_certificates
from ridgemesh.crypto.statement_store import StatementStore

# A sender needs the statement to get the district key, so only messages in transit have an older key.
COMMAND_KEY_AGE_MAX_S = 7 * 86400
EXPIRY_SUSPENSION_S = 12 * 3600  # From an expired guest's last emergency, so that `command` can answer it.

_SUSPENSION_COUNT_MAX = 32


def _rank_certificate(certificate: Certificate) -> tuple[int, int, bool]:
    return certificate.key_epoch, certificate.expiry_s, certificate.delegation is None


class CertifiedRoster(Roster):
    """`len` and `bytes` are those of the founding roster, and `number` is that of the statement.

    The member at `own_short_address` stays listed even if it is void, so that its node still starts.
    """

    def __init__(
        self,
        founding: Roster,
        register: Register | None = None,
        own_short_address: int = 0,
        has_archive: bool = True,
    ) -> None:
        self.authority_public_key = founding.authority_public_key
        self.founding = founding
        self.register = register or Register()
        self.own_short_address = own_short_address
        self.certificates = CertificateStore(self.register)
        self.accepted_epoch_min = 0  # The epoch of the oldest district key that the node accepts.
        self.get_utc_s: Callable[[], float] = lambda: 0.0  # A relay has no clock.
        self.requested_call_sign = ""  # Cleared when the handheld sends its lookup.
        self.absent_call_sign = ""  # The call sign of the last lookup that a gateway answered negatively.
        self._has_archive = has_archive
        self._suspension_ends_s: OrderedDict[int, float] = OrderedDict()  # By short address.
        self._missing_addresses: set[int] | None = None
        # Cached only at a coordinator.
        self._command_keys: tuple[StatementHead | None, list[CommandKey]] = None, []
        self.replace_founding(founding._data)

    def __copy__(self) -> "CertifiedRoster":
        roster = CertifiedRoster(
            self.founding, copy(self.register), self.own_short_address, self._has_archive
        )
        roster.get_utc_s = self.get_utc_s
        return roster

    def __iter__(self) -> Iterator[Member]:
        yield from super().__iter__()
        yield from map(self.read_record, filter(self.has_record, self._list_certified_addresses()))

    @property
    def statement_time_s(self) -> int:
        """A signed lower bound of the Unix time, which all nodes with this statement share."""
        return self.statements.current.issued_at_s if self.statements.current else 0

    @property
    def time_s(self) -> float:
        return max(self.statement_time_s, self.get_utc_s())

    @contextmanager
    def record_misses(self) -> Iterator[set[int]]:
        """Collect the short addresses that the enclosed code queries without finding a valid certificate."""
        self._missing_addresses = set()
        try:
            yield self._missing_addresses
        finally:
            self._missing_addresses = None

    def request_call_sign(self, call_sign: str) -> bool:
        """A gateway's negative answer replaces one request."""
        if call_sign == self.absent_call_sign:
            self.absent_call_sign = ""
            return False
        if len(call_sign.encode(errors="replace")) > NAME_BYTES_MAX:
            return False
        if self.get_role(self.own_short_address) is Role.HANDHELD:
            self.requested_call_sign = call_sign
        return bool(self.requested_call_sign)

    def replace_founding(self, data: bytes | mmap) -> None:
        """Set the founding roster to the verified `data`. A statement for another roster is ignored."""
        self.founding = copy(self.founding)
        self.founding.replace_data(data)
        self.replace_data(data)
        self.statements: StatementStore = StatementStore(self.register, self.founding)
        self._follow_statement()

    def receive_head(self, data: bytes) -> bool:
        is_new = self.statements.receive_head(data)
        self._follow_statement()
        return is_new

    def receive_page(self, data: bytes) -> bool:
        is_new = self.statements.receive_page(data)
        self._follow_statement()
        return is_new

    def store_certificate(self, data: bytes) -> bool:
        """Return whether `data` has become the certificate of its short address.

        A void certificate is stored unless a later one exists, because it identifies the sender of old
        messages. Raise `CertificateError` for a certificate that this node cannot accept.
        """
        short_address = parse_certificate(data).member.short_address
        stored_data = self.certificates.read_data(short_address)
        if data == stored_data:
            return False
        certificate = verify_certificate(data, self.authority_public_key)
        self._check_issuer(certificate)
        stored = parse_certificate(stored_data) if stored_data else None
        if stored and self._is_delegate_revoked(certificate):  # A revoked delegate could flood the archive.
            return False
        is_newer = stored is None or self._is_replacement(certificate, stored)
        if stored and stored.member.address != certificate.member.address and self._has_archive:
            self.certificates.archive_certificate(stored_data if is_newer else data)
        if is_newer:
            self._suspension_ends_s.pop(short_address, None)
            self.certificates.write_certificate(data)
        return is_newer

    def check_certificate(self, certificate: Certificate, utc_s: float) -> RefusalCause | None:
        """Return why the verified `certificate` is void at the Unix time `utc_s`, if it is."""
        revocation_epoch = self.statements.get_revocation_epoch(certificate.member.short_address)
        if revocation_epoch > certificate.key_epoch or self._is_delegate_revoked(certificate):
            return RefusalCause.REVOKED
        return RefusalCause.EXPIRED if certificate.expiry_s <= utc_s else None

    def get_refusal(self, short_address: int) -> RefusalCause | None:
        """Return why the member at `short_address` is void, or None if it is valid or unknown."""
        if short_address <= len(self):
            is_revoked = self.statements.get_revocation_epoch(short_address) > 0
            return RefusalCause.REVOKED if is_revoked or not self.founding.get_role(short_address) else None
        certificate = self.certificates.get_certificate(short_address)
        is_suspended = (
            short_address in self._suspension_ends_s and self.time_s < self._suspension_ends_s[short_address]
        )
        return (
            self.check_certificate(certificate, 0 if is_suspended else self.time_s) if certificate else None
        )

    def is_expired(self, short_address: int) -> bool:
        """Return whether the guest is expired and not revoked, even if its expiry is suspended."""
        certificate = self.certificates.get_certificate(short_address)
        return (
            certificate is not None
            and self.check_certificate(certificate, self.time_s) is RefusalCause.EXPIRED
        )

    def suspend_expiry(self, short_address: int) -> None:
        if short_address != self.own_short_address and self.is_expired(short_address):
            self._suspension_ends_s.pop(short_address, None)
            end_s = self.time_s + EXPIRY_SUSPENSION_S
            insert_bounded(self._suspension_ends_s, short_address, end_s, _SUSPENSION_COUNT_MAX)

    def get_key_recipient(self, short_address: int) -> Member | None:
        """Return the member if it may get the key of the current statement. No node's clock affects that."""
        if short_address <= len(self):
            return None if self.get_refusal(short_address) else self.get_member(short_address)
        certificate = self.certificates.get_certificate(short_address)
        is_valid = certificate and not self.check_certificate(certificate, self.statement_time_s)
        return certificate.member if certificate and is_valid else None

    def has_record(self, short_address: int) -> bool:
        return super().has_record(short_address) or bool(self.certificates.read_data(short_address))

    def read_record(self, short_address: int) -> Member:
        if short_address <= self._member_count:
            member = self.founding.read_record(short_address)
            return member._replace(is_revoked=True) if self._is_revoked_founder(short_address) else member
        if certificate := self.certificates.get_certificate(short_address):
            member = certificate.member
        else:
            raise StorageError(f"the certificate of {short_address=} is missing or damaged")
        is_void = short_address != self.own_short_address and self.get_refusal(short_address)
        return member._replace(is_revoked=True) if is_void else member

    def get_member(self, short_address: int) -> Member | None:
        if short_address <= self._member_count and not self.statements.revocation_epoch_max:
            return self.founding.get_member(short_address)
        if self.has_record(short_address) and not (member := self.read_record(short_address)).is_revoked:
            return member
        if self._missing_addresses is not None and len(self) < short_address <= MEMBER_COUNT_MAX:
            role = get_block_role(short_address)
            if self.get_role(short_address) or (
                role is Role.COORDINATOR and not self.has_record(short_address)
            ):
                self._missing_addresses.add(short_address)
        return None

    def get_role(self, short_address: int) -> Role | None:
        """Without a valid certificate, return the address block's role, unless a revoked device may use it.

        A revoked address has no role until its district key is retired. Only a handheld's address is reused.
        """
        if short_address <= self._member_count:
            is_revoked = self.statements.revocation_epoch_max and self._is_revoked_founder(short_address)
            return None if is_revoked else self.founding.get_role(short_address)
        revocation_epoch = self.statements.get_revocation_epoch(short_address)
        if certificate := self.certificates.get_certificate(short_address):
            refusal = self.check_certificate(certificate, 0)
            if refusal is None or short_address == self.own_short_address:
                return certificate.member.role
            if certificate.delegation:
                delegate = certificate.delegation.delegate
                revocation_epoch = max(revocation_epoch, self.statements.get_revocation_epoch(delegate))
        role = get_block_role(short_address)
        if role is Role.HANDHELD and not (certificate and certificate.member.role is not role):
            return role if revocation_epoch <= self.accepted_epoch_min else None
        return None if revocation_epoch or role is Role.COORDINATOR else role

    def estimate_member_count(self) -> int:
        """Return a lower bound, since a node has at least the certificates issued before its own."""
        return len(self) + self.certificates.count_certificates(len(self) + 1)

    def may_share_team(self, short_address: int, teammate: int) -> bool:
        """Without a member's certificate, its team is unknown, and may be any."""
        addresses = short_address, teammate
        if all(map(self.get_member, addresses)):
            return super().may_share_team(*addresses)
        return all(map(self.get_role, addresses))

    def get_relay_index(self, short_address: int) -> int:
        """Indexes in an address block descend from 255, so that they depend on no certificate."""
        relays, gateways = ROLE_ADDRESSES[Role.RELAY], ROLE_ADDRESSES[Role.GATEWAY]
        if short_address > len(self) and short_address in relays:
            return 255 - 2 * (short_address - relays.start) % 256
        if short_address > len(self) and short_address in gateways:
            return 254 - 2 * (short_address - gateways.start)
        return super().get_relay_index(short_address)

    def list_routers(self, relay_indexes: Sequence[int]) -> list[int]:
        """An index that routers share resolves to a founder, or else to the first address of its block."""
        routers = []
        for index in relay_indexes:
            block = ROLE_ADDRESSES[Role.RELAY if index % 2 else Role.GATEWAY]
            routers += self.founding.list_routers([index]) or [block.start + (255 - index) // 2]
        return routers

    def get_gateway_index(self, short_address: int) -> int:
        certified = self._list_certified_addresses(Role.GATEWAY)
        return super().get_gateway_index(short_address) + sum(other < short_address for other in certified)

    def find_member(self, address: bytes) -> Member | None:
        member = self.find_record(address)
        return None if member is None or member.is_revoked else member

    def find_record(self, address: bytes) -> Member | None:
        """Of several certificates for one key, prefer a valid one, and then the latest expiry."""
        if member := super().find_record(address):
            return member
        candidates = []
        for certificate, is_archived in self.certificates.find_certificates(address):
            member = certificate.member
            member = (
                member._replace(is_revoked=True) if is_archived else self.read_record(member.short_address)
            )
            candidates.append((member.is_revoked, -certificate.expiry_s, member))
        return min(candidates)[-1] if candidates else None

    def is_revoked(self, address: bytes) -> bool:
        member = self.find_record(address)
        return member is not None and member.is_revoked

    def enumerate_call_signs(self) -> Iterator[tuple[int, str]]:
        yield from super().enumerate_call_signs()
        for certificate in filter(
            None, map(self.certificates.get_certificate, self._list_certified_addresses())
        ):
            yield certificate.member.short_address, certificate.member.call_sign

    def list_short_addresses(self, role: Role) -> list[int]:
        addresses = super().list_short_addresses(role)
        if self.statements.revocation_epoch_max:
            addresses = list(filter(self.get_role, addresses))
        certified = filter(self.has_record, self._list_certified_addresses(role))
        return [*addresses, *(address for address in certified if not self.read_record(address).is_revoked)]

    def get_proof_key(self, signer_id: int) -> ProofKey | None:
        if key := super().get_proof_key(signer_id):
            return key
        address = self.get_signer_address(signer_id)
        return self.find_proof_key(address) if self.get_member(address) or self.has_record(address) else None

    def get_signer_address(self, signer_id: int) -> int:
        """Return the short address of the certified coordinator that would have `signer_id`, or 0."""
        address = compute_signer_address(signer_id)
        is_in_block = signer_id < SIGNER_COUNT_MAX and address in ROLE_ADDRESSES[Role.COORDINATOR]
        return address if is_in_block and address > len(self) and not super().get_proof_key(signer_id) else 0

    def find_signer_id(self, short_address: int) -> int | None:
        if short_address <= len(self):
            return super().find_signer_id(short_address)
        signer_id = compute_signer_id(short_address)
        return signer_id if self.get_signer_address(signer_id) == short_address else None

    def find_proof_key(self, short_address: int) -> ProofKey | None:
        if key := super().find_proof_key(short_address):
            return key
        certificate = self.certificates.get_certificate(short_address)
        return (
            ProofKey(short_address, certificate.proof_key) if certificate and certificate.proof_key else None
        )

    def has_proof_key(self, member: Member, public_key: bytes) -> bool:
        """The short address of `member` may have a later holder."""
        if member.short_address <= len(self):
            return super().has_proof_key(member, public_key)
        certificates = self.certificates.find_certificates(member.address)
        return bool(public_key) and any(item.proof_key == public_key for item, _ in certificates)

    def get_command_key(self) -> CommandKeyRecord | None:
        """Return the newest key. Only `list_command_keys` has the grants of a statement."""
        key = self.statements.get_command_key()
        return CommandKeyRecord(key.generation, key.public_key, {}) if key else super().get_command_key()

    def list_command_keys(self) -> list[CommandKeyRecord]:
        """Return the records by generation, with the grants of the statement and of the certificates."""
        entries = [*self.statements.generate_entries(), self.statements.get_command_key()]
        records = super().list_command_keys()
        records += [
            CommandKeyRecord(entry.generation, entry.public_key, {})
            for entry in dict.fromkeys(entries)
            if isinstance(entry, CommandKey)
        ]
        grants = [entry for entry in entries if isinstance(entry, CommandGrant)]
        for address in self.certificates.list_short_addresses(Role.COORDINATOR):
            certificate = self.certificates.get_certificate(address)
            if certificate and certificate.command_grant:
                grants.append(CommandGrant(address, *COMMAND_GRANT.unpack(certificate.command_grant)))
        grants_by_generation = {record.generation: record.grants for record in records}
        for address, generation, masked_seed in grants:
            grants_by_generation.get(generation, {})[address] = masked_seed
        return sorted(records, key=lambda record: record.generation)

    def count_accepted_generations(self) -> int:
        """A generation is accepted until `COMMAND_KEY_AGE_MAX_S` after the statement that replaced it."""
        if self._command_keys[0] is not self.statements.current:
            keys = [entry for entry in self.statements.generate_entries() if isinstance(entry, CommandKey)]
            self._command_keys = self.statements.current, keys
        if not (keys := self._command_keys[1]):
            return super().count_accepted_generations()
        founding_key = self.founding.get_command_key()
        # The ages of the founding roster's generations are unknown, so they count from the first statement.
        oldest = (founding_key.generation if founding_key else 0) + 1 - ACCEPTED_GENERATION_COUNT
        expired = (key for key in keys if self.time_s >= key.issued_at_s + COMMAND_KEY_AGE_MAX_S)
        return max(keys).generation + 1 - max((key.generation for key in expired), default=oldest)

    def get_signature(self, number: int) -> bytes:
        """Only the newest statement is kept."""
        if (statement := self.statements.current) and number == self.number:
            return statement.data[-SIGNATURE_BYTES:]
        return self.founding.get_signature(number)

    def get_last_merge_number(self) -> int:
        statement = self.statements.current
        return max(self.founding.get_last_merge_number(), statement.merge_number if statement else 0)

    def is_added_after_epoch(self, short_address: int, key_epoch: int) -> bool:
        if short_address <= len(self):
            return self.founding.is_added_after_epoch(short_address, key_epoch)
        certificate = self.certificates.get_certificate(short_address)
        return certificate is None or certificate.key_epoch > key_epoch

    def has_revocation_since_key_replacement(self) -> bool:
        return self.statements.revocation_epoch_max > self.key_epoch or (
            self.statements.current is None and self.founding.has_revocation_since_key_replacement()
        )

    def _follow_statement(self) -> None:
        previous_number, self.number = self.number, self.statements.number
        self.key_epoch = max(self.founding.key_epoch, self.statements.key_epoch)
        if self.number != previous_number:
            for address, data in join_certificates(self.statements.generate_entries()).items():
                with suppress(CertificateError):
                    if not self.has_record(address):
                        self.store_certificate(data)

    def _is_revoked_founder(self, short_address: int) -> bool:
        is_listed = self.statements.get_revocation_epoch(short_address) > 0
        return is_listed and short_address != self.own_short_address

    def _list_certified_addresses(self, role: Role | None = None) -> list[int]:
        return [address for address in self.certificates.list_short_addresses(role) if address > len(self)]

    def _is_delegate_revoked(self, certificate: Certificate) -> bool:
        delegation = certificate.delegation
        return bool(
            delegation and self.statements.get_revocation_epoch(delegation.delegate) > delegation.key_epoch
        )

    def _check_issuer(self, certificate: Certificate) -> None:
        member = certificate.member
        if member.short_address <= len(self):
            raise CertificateError(
                RefusalCause.CONFLICT, f"short address {member.short_address} is a founding member's"
            )
        # No known revocation could void it.
        if certificate.delegation and certificate.key_epoch > self.key_epoch:
            raise CertificateError(
                RefusalCause.PREMATURE,
                f"guest {member.call_sign!r} was admitted in key epoch {certificate.key_epoch}, "
                f"but the newest is {self.key_epoch}",
            )

    def _is_replacement(self, certificate: Certificate, stored: Certificate) -> bool:
        """Only its renewal replaces a valid certificate, or the authority's if a delegate issued it."""
        is_void, is_stored_void = (
            self.check_certificate(item, self.statement_time_s) is not None for item in (certificate, stored)
        )
        short_address, is_renewal = stored.member.short_address, stored.member[:4] == certificate.member[:4]
        if short_address == self.own_short_address and not is_renewal:
            return False
        if is_void != is_stored_void:
            return is_stored_void
        if is_void or is_renewal:
            return _rank_certificate(certificate) > _rank_certificate(stored)
        if stored.delegation and not certificate.delegation:
            return True
        raise CertificateError(
            RefusalCause.CONFLICT,
            f"short address {short_address} of {certificate.member.call_sign!r} "
            f"belongs to {stored.member.call_sign!r}",
        )
