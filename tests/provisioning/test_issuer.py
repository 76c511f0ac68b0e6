"""The authority's short addresses, merges and migration."""

from copy import copy
from random import Random

import pytest
from support.certificates import (
    AUTHORITY,
    DAY_S,
    NOW_S,
    create_applicant,
    create_authority,
    create_founding_roster,
    create_identity,
)

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.certificate import Certificate, sign_certificate
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    encode_addition,
    encode_revocation,
    sign_change,
    sign_command_key,
)
from ridgemesh.crypto.snapshot import import_snapshot, restore_roster
from ridgemesh.provisioning.issuer import Issuer


def add_handhelds(issuer, count, random, **fields):
    keys = (random.randbytes(64) for _ in range(count))
    return [
        issuer.certify_member(create_member(0, key, Role.HANDHELD, key[:4].hex()), **fields) for key in keys
    ]


def list_call_signs(roster):
    return sorted(member.call_sign for member in roster if not member.is_revoked)


def test_delegations_and_members_share_no_address():
    issuer = create_authority()
    ranges = [
        issuer.delegate_guests(issuer.roster.get_member(item), 200, NOW_S).addresses for item in (2, 3, 2)
    ]
    members = add_handhelds(issuer, 5, Random(1))

    assert ranges[0] == ranges[2]
    assert len({*ranges[0], *ranges[1], *(member.short_address for member in members)}) == 405


def test_addresses_of_relays_are_not_reused():
    issuer = create_authority()
    members = [issuer.certify_member(create_applicant(str(index), Role.RELAY)) for index in range(64)]
    issuer.replace_key([members[0].short_address], NOW_S)
    with pytest.raises(InputError, match="no free short address for a relay"):
        issuer.certify_member(create_applicant("Next", Role.RELAY))


@pytest.mark.slow
def test_district_of_1400_handhelds_has_20000_members_over_the_years():
    issuer, random, members = create_authority(), Random(1), []
    active = add_handhelds(issuer, 1000, random)
    while len(members) + len(active) < 20_000:
        now_s = NOW_S + len(members) * 3600
        members += add_handhelds(issuer, 380, random, expiry_s=now_s + DAY_S)
        active += add_handhelds(issuer, 20, random)
        assert len(issuer.roster.list_short_addresses(Role.HANDHELD)) == 1401
        members, active = members + active[:20], active[20:]
        issuer.replace_key([member.short_address for member in members[-20:]], now_s + DAY_S)

    roster = restore_roster(create_founding_roster(), issuer.export_snapshot())
    assert [roster.find_member(member.address) for member in active] == active
    assert all(roster.find_record(member.address) == member._replace(is_revoked=True) for member in members)


def test_copies_of_the_authority_merge_without_changing_any_member():
    original, backup = create_authority(), create_authority(1)
    members = original.certify_member(create_applicant("A")), backup.certify_member(create_applicant("B"))
    original.certify_member(create_applicant("Night", Role.COORDINATOR))
    original.replace_key([4], NOW_S)
    backup.replace_key([3], NOW_S)
    node_roster = copy(original.roster)

    assert backup.merge_roster(original.roster, NOW_S) == []
    import_snapshot(node_roster, backup.export_snapshot())
    for roster in backup.roster, node_roster:
        assert list_call_signs(roster) == ["A", "B", "Base", "Night", "Summit"]
        assert (roster.number, roster.key_epoch, roster.get_command_key().generation) == (3, 2, 2)
        assert tuple(roster.find_member(member.address) for member in members) == members
    assert not node_roster.statements.has_forked
    backup.merge_roster(original.roster, NOW_S)
    assert backup.roster.number == 3


def test_outdated_copy_adopts_a_later_statement_without_signing_one():
    original, backup = create_authority(), create_authority(1)
    original.replace_key([4], NOW_S)
    backup.merge_roster(original.roster, NOW_S)
    assert backup.roster.statements.current == original.roster.statements.current


def test_address_that_two_restores_of_one_backup_have_issued_is_revoked():
    first, second = create_authority(1), create_authority(1)
    members = first.certify_member(create_applicant("A")), second.certify_member(create_applicant("B"))

    assert set(first.merge_roster(second.roster, NOW_S)) == set(members)
    assert all(first.roster.is_revoked(member.address) for member in members)


def test_statement_is_valid_only_for_the_last_serial_roster():
    founding = create_founding_roster()
    for change in (
        encode_addition(create_applicant("Hill", Role.RELAY)),
        encode_revocation(2),
        KEY_REPLACEMENT,
    ):
        sign_change(founding, AUTHORITY, change)
    sign_command_key(founding, AUTHORITY)
    issuer, roster = Issuer(AUTHORITY, CertifiedRoster(founding)), CertifiedRoster(create_founding_roster())
    issuer.replace_key([5], NOW_S)
    with pytest.raises(MalformedPacketError, match="for this roster"):
        import_snapshot(roster, issuer.export_snapshot())

    roster.replace_founding(bytes(founding))
    import_snapshot(roster, issuer.export_snapshot())
    assert list(roster) == list(issuer.roster) and roster.get_role(5) is None
    assert (roster.number, roster.key_epoch) == (founding.number + 1, 2)


def test_renewal_and_next_holder_of_an_address_never_have_the_previous_fingerprint():
    """Gateways compare fingerprints, and would never fetch such a certificate."""
    issuer = create_authority()
    guest = issuer.certify_member(create_applicant("Guest"), expiry_s=NOW_S)
    for index in range(1, 1000):
        previous = issuer.roster.certificates.get_fingerprint(guest.short_address)
        issuer.certify_member(guest, expiry_s=NOW_S + 60 * index)
        assert issuer.roster.certificates.get_fingerprint(guest.short_address) != previous

    random = Random(1)
    members = add_handhelds(issuer, 2000, random, expiry_s=NOW_S)
    get_fingerprint = issuer.roster.certificates.get_fingerprint
    previous = {member.short_address: get_fingerprint(member.short_address) for member in members}
    issuer.replace_key([], NOW_S + 1)
    for member in add_handhelds(issuer, 1500, random):
        assert get_fingerprint(member.short_address) != previous.get(member.short_address)


def test_forged_certificate_in_a_merged_register_revokes_nobody():
    issuer, other = create_authority(), CertifiedRoster(create_founding_roster())
    member = issuer.certify_member(create_applicant("A"))
    forgery = Certificate(create_applicant("B", short_address=member.short_address), 0)
    other.certificates.write_certificate(sign_certificate(forgery, create_identity("B")))
    assert issuer.merge_roster(other, NOW_S) == [] and issuer.roster.find_member(member.address)


def test_merge_takes_a_revocation_that_a_node_has_kept_from_a_replaced_statement():
    original, backup = create_authority(), create_authority(1)
    original.replace_key([4], NOW_S)
    for _ in range(2):
        backup.replace_key([], NOW_S)
    node_roster = copy(original.roster)
    import_snapshot(node_roster, backup.export_snapshot())
    backup.replace_key([], NOW_S)
    import_snapshot(node_roster, backup.export_snapshot())
    assert node_roster.statements.has_forked

    backup.merge_roster(node_roster, NOW_S)
    import_snapshot(node_roster, backup.export_snapshot())
    assert backup.roster.get_role(4) is None and not node_roster.statements.has_forked
