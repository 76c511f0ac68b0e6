"""Districts with certificates, with and without a simulated radio."""

from copy import copy
from random import Random

from support.membership import LINKS
from support.simulation import create_simulation

from ridgemesh.crypto.certificate import NO_EXPIRY, Certificate, sign_certificate
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.provisioning.issuer import Issuer
from ridgemesh.testbed.sim.authority import create_issuer, publish_snapshot

NOW_S = 1_800_000_000
DAY_S = 86400
AUTHORITY = generate_identity(Random("authority"))
FOUNDERS = {
    "Summit": Role.GATEWAY,
    "Base": Role.COORDINATOR,
    "Desk": Role.COORDINATOR,
    "Alpha": Role.HANDHELD,
}


def create_identity(call_sign):
    return generate_identity(Random(call_sign))


def create_applicant(call_sign, role=Role.HANDHELD, short_address=0):
    return create_member(short_address, create_identity(call_sign).public_key, role, call_sign)


def create_founding_roster():
    members = [create_applicant(*item, index) for index, item in enumerate(FOUNDERS.items(), 1)]
    return Roster(sign_roster(AUTHORITY, 1, members), AUTHORITY.public_key)


def create_authority(copy_index=0):
    return Issuer(AUTHORITY, CertifiedRoster(create_founding_roster()), copy_index)


def sign_guest(delegation, call_sign, delegate=None, **fields):
    """Return a certificate within `delegation`, unless `fields` say otherwise."""
    role, short_address = (
        fields.pop("role", Role.HANDHELD),
        fields.pop("short_address", delegation.first_address),
    )
    certificate = Certificate(
        create_applicant(call_sign, role, short_address), delegation.key_epoch, delegation.expiry_s
    )
    return sign_certificate(
        certificate._replace(delegation=delegation, **fields), delegate or create_identity("Base")
    )


class CertifiedDistrict:
    """A simulation in which `certified_names` are no founders, and are off until `start_member`."""

    def __init__(self, certified_names=(), links=LINKS, seed=1, **options):
        self.simulation = simulation = create_simulation(
            seed,
            links=links,
            backbone={"announces_per_s": 0.1},
            certified_names=certified_names,
            startup_s=0,
            **options,
        )
        self.nodes, self.issuer = simulation.nodes, create_issuer(simulation.district)
        for name in certified_names:
            simulation.crash_node(self.nodes[name])
        simulation.advance_time(120)

    @property
    def utc_s(self):
        return int(self.nodes["coordinator0"].host.get_utc_s())

    def get_short_address(self, name):
        return self.simulation.district.short_addresses[name]

    def get_roster(self, name):
        return self.nodes[name].host.membership.roster

    def get_admission(self, name):
        return self.nodes[name].get_node_status()["membership"]["admission"]

    def publish_changes(self, publisher="coordinator0"):
        publish_snapshot(self.simulation.district, self.nodes[publisher].host, self.issuer)

    def revoke_members(self, *names, publisher="coordinator0"):
        self.issuer.replace_key(map(self.get_short_address, names), self.utc_s)
        self.publish_changes(publisher)

    def recertify_member(self, name, expiry_s=NO_EXPIRY, signer=None, **fields):
        """Give the stopped node `name` another certificate than that of the start. Nobody else gets it."""
        roster = self.get_roster(name)
        certificate = roster.certificates.get_certificate(roster.own_short_address)
        certificate = certificate._replace(expiry_s=expiry_s, **fields)
        data = sign_certificate(certificate, signer or self.simulation.district.authority)
        roster.certificates.write_certificate(data)
        return data

    def provision_member(self, name):
        """Give the stopped node `name` the newest statement and key, whose age it cannot know."""
        membership, roster = self.nodes[name].host.membership, copy(self.issuer.roster)
        roster.own_short_address, membership.roster = membership.short_address, roster
        membership.key_epoch = membership.base_epoch = roster.key_epoch
        membership.district_key = derive_district_key(self.simulation.district.authority, roster.key_epoch)
        membership.is_key_age_known = roster.key_epoch == 0

    def start_member(self, name):
        self.simulation.restart_node(self.nodes[name])
        return self.nodes[name]
