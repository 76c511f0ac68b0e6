"""Publication of roster changes in a simulated district."""

from copy import copy

from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.key_chain import KeyGrant, derive_district_key, wrap_grant
from ridgemesh.crypto.roster_changes import get_update, parse_addition
from ridgemesh.crypto.roster_format import ChangeType
from ridgemesh.provisioning.issuer import Issuer
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.sim.host import SimulatedHost


def publish_changes(district: ScenarioDistrict, host: SimulatedHost, *changes: bytes) -> None:
    """Sign `changes` on top of the roster of `host`, and apply them there as `ridgemesh publish` does."""
    assert host.membership is not None
    roster = copy(host.membership.roster)
    sign_changes(district, roster, *changes)
    publish_roster(district, host, roster)


def sign_changes(district: ScenarioDistrict, roster: CertifiedRoster, *changes: bytes) -> None:
    """Sign the certificates and statements that have the effect of the encoded `changes`."""
    roster.own_short_address = 0
    issuer, revoked_addresses = Issuer(district.authority, roster), []
    for change in changes:
        if change[0] == ChangeType.ADDITION:
            issuer.certify_member(parse_addition(change, 0))
        elif change[0] == ChangeType.REVOCATION:
            revoked_addresses.append(int.from_bytes(change[1:]))
        elif change[0] == ChangeType.KEY_REPLACEMENT:
            issuer.replace_key(revoked_addresses, roster.time_s)
            revoked_addresses = []
    if revoked_addresses:
        issuer.replace_key(revoked_addresses, roster.time_s)
    issuer.complete_statement(roster.time_s)
    district.added_addresses.update(m.address for m in roster if not district.is_member_address(m.address))


def publish_roster(district: ScenarioDistrict, host: SimulatedHost, roster: CertifiedRoster) -> None:
    publish_snapshot(district, host, Issuer(district.authority, roster))


def create_issuer(district: ScenarioDistrict) -> Issuer:
    """Return the authority of `district`. The checks keep the roster of the start."""
    return Issuer(district.authority, copy(district.roster))


def publish_snapshot(district: ScenarioDistrict, host: SimulatedHost, issuer: Issuer) -> None:
    """Apply the statement, the certificates and the key of `issuer` as `ridgemesh publish` does."""
    assert host.node is not None and host.node.updater is not None
    updater, epoch = host.node.updater, issuer.roster.key_epoch
    district.added_addresses.update(
        m.address for m in issuer.roster if not district.is_member_address(m.address)
    )
    for number in range(updater.roster.number + 1, issuer.roster.founding.number + 1):
        updater.apply_update(get_update(issuer.roster.founding, number) or b"", host.now_s)
    updater.apply_snapshot(issuer.export_snapshot().encode(), host.now_s)
    grant = KeyGrant(derive_district_key(district.authority, epoch), epoch)
    updater.apply_authority_grant(
        wrap_grant(district.authority, updater.identity.public_key, grant), host.now_s
    )
    host.schedule_timer()
