"""The keys and the roster of a scenario's district, derived from its seed. For tests only."""

from collections.abc import Sequence
from copy import copy
from dataclasses import dataclass, field
from random import Random

from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.identity import KEY_BYTES, Identity, generate_identity
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.node.config import ENDPOINT_ROLES
from ridgemesh.node.directory import DistrictCredentials
from ridgemesh.node.membership import Membership
from ridgemesh.provisioning.issuer import Issuer
from ridgemesh.radio.wire.addresses import get_address_rank
from ridgemesh.testbed.scenario.model import Scenario


def create_random(seed: int, purpose: str) -> Random:
    """Return a generator that is independent of those for other values of `purpose`."""
    return Random(f"{seed}/{purpose}")


def _truncate_name(name: str) -> str:
    return name.encode()[:NAME_BYTES_MAX].decode(errors="ignore")


@dataclass(frozen=True, slots=True)
class ScenarioDistrict:
    authority: Identity
    district_key: bytes
    group_secret: bytes
    roster_bytes: bytes
    roster: CertifiedRoster
    identities: dict[str, Identity]  # By node name.
    short_addresses: dict[str, int]  # By node name; outsiders have none.
    added_addresses: set[bytes] = field(default_factory=set)  # Of the members that a run adds to `roster`.

    def is_member_address(self, address: bytes) -> bool:
        return address in self.added_addresses or self.roster.find_member(address) is not None

    def is_signed_by(self, name: str, proof: StoredProof) -> bool:
        """Return whether `proof` is valid, and its public key is that of the node `name`."""
        if proof.scheme is ProofScheme.BLS12381:
            key = self.roster.find_proof_key(self.short_addresses.get(name, 0))
            has_key = key is not None and key.public_key == proof.public_key
        else:
            has_key = proof.public_key == self.identities[name].public_key[KEY_BYTES:]
        return has_key and proof.verify_signature()

    def get_credentials(self, name: str) -> DistrictCredentials | None:
        if name not in self.short_addresses:
            return None
        return DistrictCredentials(
            self.authority.public_key, self.district_key, self.roster_bytes, self.group_secret
        )

    def get_membership(self, name: str) -> Membership | None:
        if name not in self.short_addresses:
            return None
        short_address = self.short_addresses[name]
        group_secret = self.group_secret if self.roster.get_role(short_address) in ENDPOINT_ROLES else b""
        # A founding member has no certificate yet. A later one is provisioned with all of them.
        register = copy(self.roster.register) if short_address > len(self.roster) else None
        roster = CertifiedRoster(self.roster.founding, register, short_address, bool(group_secret))
        return Membership(roster, self.district_key, short_address, group_secret)


def create_district(scenario: Scenario, certified_names: Sequence[str] = ()) -> ScenarioDistrict:
    """The members in `certified_names` get certificates instead of entries in the founding roster."""
    random = create_random(scenario.seed, "district")
    authority = generate_identity(random)
    group_secret = random.randbytes(KEY_BYTES)
    identities = {name: generate_identity(random) for name in scenario.roles}
    member_names = [name for name, role in scenario.roles.items() if role is not Role.OUTSIDER]
    # Scenario files list teammates together; the roster must not reveal who is near whom.
    member_names = [name for name in member_names if name not in certified_names]
    random.shuffle(member_names)
    member_names.sort(key=lambda name: get_address_rank(scenario.roles[name]))
    short_addresses = {name: index for index, name in enumerate(member_names, 1)}
    members = [
        create_member(
            short_address,
            identities[name].public_key,
            scenario.roles[name],
            call_sign=_truncate_name(name),
        )
        for name, short_address in short_addresses.items()
    ]
    proof_keys = [
        ProofKey(short_address, BlsKey(identities[name]).public_key)
        for name, short_address in short_addresses.items()
        if scenario.roles[name] in ENDPOINT_ROLES
    ]
    roster_bytes = sign_roster(authority, 1, members, proof_keys)
    roster = CertifiedRoster(Roster(roster_bytes, authority.public_key))
    issuer = Issuer(authority, roster)
    for name in certified_names:
        role, identity = scenario.roles[name], identities[name]
        proof_key = BlsKey(identity).public_key if role in ENDPOINT_ROLES else b""
        member = create_member(0, identity.public_key, role, call_sign=_truncate_name(name))
        short_addresses[name] = issuer.certify_member(member, proof_key).short_address
    district_key = derive_district_key(authority, 0)
    return ScenarioDistrict(
        authority, district_key, group_secret, roster_bytes, roster, identities, short_addresses
    )
