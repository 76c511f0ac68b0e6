"""Which members a node accepts, given its certificates, its statement and its clock."""

from itertools import permutations

import pytest
from support.certificates import (
    AUTHORITY,
    DAY_S,
    NOW_S,
    create_applicant,
    create_authority,
    create_founding_roster,
    create_identity,
    sign_guest,
)

from ridgemesh.crypto.certificate import Certificate, CertificateError, RefusalCause, sign_certificate
from ridgemesh.crypto.certified_roster import COMMAND_KEY_AGE_MAX_S, CertifiedRoster
from ridgemesh.crypto.command_key import unwrap_command_keys
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.snapshot import import_snapshot, import_statement


def create_relay_roster(issuer):
    """Return a roster with the statement of `issuer`, but no certificate."""
    roster = CertifiedRoster(create_founding_roster())
    import_statement(roster, issuer.export_snapshot())
    return roster


def create_delegation(issuer, expiry_s=NOW_S + DAY_S):
    return issuer.delegate_guests(issuer.roster.get_member(2), 10, expiry_s)


def get_refusal(roster, data):
    with pytest.raises(CertificateError) as error:
        roster.store_certificate(data)
    return error.value.refusal


@pytest.mark.parametrize("role", [Role.HANDHELD, Role.RELAY, Role.GATEWAY])
def test_relay_knows_the_role_and_index_of_a_radio_without_its_certificate(role):
    issuer = create_authority()
    address = issuer.certify_member(create_applicant("New", role)).short_address
    roster = create_relay_roster(issuer)

    assert roster.get_role(address) is role and roster.get_member(address) is None
    assert roster.get_relay_index(address) == issuer.roster.get_relay_index(address)


def test_relay_resolves_a_path_through_founders_and_routers_without_certificates():
    issuer = create_authority()
    path = issuer.roster.list_short_addresses(Role.GATEWAY) + issuer.roster.list_short_addresses(Role.RELAY)
    for index, role in enumerate([Role.RELAY, Role.GATEWAY] * 2):
        path.append(issuer.certify_member(create_applicant(f"New {index}", role)).short_address)
    roster = create_relay_roster(issuer)

    assert roster.list_routers(list(map(roster.get_relay_index, path))) == path


def test_member_count_includes_the_certificates():
    issuer = create_authority()
    founder_count = issuer.roster.estimate_member_count()
    for index in range(3):
        issuer.certify_member(create_applicant(f"New {index}", Role.HANDHELD))

    assert founder_count == len(create_founding_roster())
    assert issuer.roster.estimate_member_count() == founder_count + 3


@pytest.mark.parametrize("role", [Role.HANDHELD, Role.RELAY, Role.GATEWAY, Role.COORDINATOR])
@pytest.mark.parametrize("has_certificate", [False, True])
def test_only_a_handheld_address_is_carried_again_and_only_once_the_old_key_is_retired(role, has_certificate):
    issuer = create_authority()
    address = issuer.certify_member(create_applicant("Lost", role)).short_address
    issuer.replace_key([address, 4], NOW_S)
    roster = issuer.roster if has_certificate else create_relay_roster(issuer)
    assert roster.get_role(address) is None

    roster.accepted_epoch_min = 1
    assert roster.get_role(address) is (role if role is Role.HANDHELD else None)
    assert roster.get_role(4) is roster.get_member(address) is roster.get_key_recipient(address) is None


def test_replayed_certificate_neither_admits_its_holder_nor_displaces_the_next():
    issuer = create_authority()
    old = issuer.certify_member(create_applicant("Lost"), b"o" * 96)
    old_data = issuer.roster.certificates.read_data(old.short_address)
    issuer.replace_key([old.short_address], NOW_S)
    new = issuer.certify_member(create_applicant("Next", short_address=old.short_address), b"n" * 96)
    for items in permutations([old_data, issuer.roster.certificates.read_data(new.short_address)]):
        roster = create_relay_roster(issuer)
        for data in *items, old_data:
            roster.store_certificate(data)
        assert roster.get_member(old.short_address) == new and roster.find_member(old.address) is None
        assert roster.find_record(old.address) == old._replace(is_revoked=True)
        assert roster.has_proof_key(old, b"o" * 96) and not roster.has_proof_key(old, b"n" * 96)


def test_valid_certificate_is_not_displaced_by_another_key():
    issuer = create_authority()
    member = issuer.certify_member(create_applicant("First"))
    for address in 4, member.short_address:
        data = sign_certificate(Certificate(create_applicant("Second", short_address=address), 7), AUTHORITY)
        assert get_refusal(issuer.roster, data) is RefusalCause.CONFLICT
    assert issuer.roster.get_member(member.short_address) == member


def test_clock_ends_a_guest_but_only_the_statement_withholds_the_key():
    issuer = create_authority()
    address = issuer.certify_member(create_applicant("Guest"), expiry_s=NOW_S).short_address
    roster = issuer.roster
    roster.get_utc_s = lambda: NOW_S - 1
    assert roster.get_member(address)
    roster.get_utc_s = lambda: NOW_S
    assert roster.get_member(address) is None and roster.get_key_recipient(address)

    roster.get_utc_s = float
    issuer.replace_key([], NOW_S)
    assert roster.get_member(address) is roster.get_key_recipient(address) is None
    assert roster.get_refusal(address) is RefusalCause.EXPIRED


def test_revoking_a_delegate_revokes_its_guests_and_those_that_it_admits_later():
    issuer = create_authority()
    delegation, roster = create_delegation(issuer), issuer.roster
    roster.store_certificate(sign_guest(delegation, "Early"))
    assert roster.get_member(delegation.first_address)
    issuer.replace_key([2], NOW_S)
    roster.store_certificate(
        sign_guest(delegation, "Late", short_address=delegation.last_address, key_epoch=1)
    )

    for address in delegation.first_address, delegation.last_address:
        assert roster.get_refusal(address) is RefusalCause.REVOKED
        assert roster.get_role(address) is roster.get_key_recipient(address) is None


def test_revoked_delegate_can_fill_only_the_empty_slots_of_its_addresses():
    issuer = create_authority()
    delegation = create_delegation(issuer)
    issuer.replace_key([2], NOW_S)
    for index in range(20):
        issuer.roster.store_certificate(sign_guest(delegation, f"Guest {index}", expiry_s=NOW_S + index))
    assert len(issuer.roster.certificates.list_data()) == 1


def test_delegate_cannot_issue_for_a_future_key_epoch():
    issuer = create_authority()
    data = sign_guest(create_delegation(issuer), "Guest", key_epoch=4095)
    assert get_refusal(issuer.roster, data) is RefusalCause.PREMATURE


@pytest.mark.parametrize("call_sign", ["Alpha", "Member"])
def test_delegate_cannot_redirect_a_member_by_certifying_its_key(call_sign):
    issuer = create_authority()
    delegation = create_delegation(issuer)
    issuer.certify_member(create_applicant("Member", short_address=delegation.last_address + 1))
    expected_member = issuer.roster.find_member(create_identity(call_sign).address)
    issuer.roster.store_certificate(sign_guest(delegation, call_sign))
    assert issuer.roster.find_member(expected_member.address) == expected_member


def test_coordinators_have_every_command_key_but_a_revoked_one_lacks_the_next():
    issuer = create_authority()
    added = issuer.certify_member(create_applicant("Night", Role.COORDINATOR))

    def list_public_keys(call_sign, address):
        roster = CertifiedRoster(create_founding_roster())
        import_snapshot(roster, issuer.export_snapshot())
        keys = unwrap_command_keys(
            create_identity(call_sign), address, AUTHORITY.public_key, roster.list_command_keys()
        )
        return [key.public_key().public_bytes_raw() for key in keys]

    first_key = issuer.roster.get_command_key().public_key
    assert issuer.roster.statements.current is None and list_public_keys("Night", added.short_address) == [
        first_key
    ]
    issuer.replace_key([2], NOW_S)
    expected_keys = [issuer.roster.get_command_key().public_key, first_key]
    assert list_public_keys("Night", added.short_address) == list_public_keys("Desk", 3) == expected_keys
    assert list_public_keys("Base", 2) == [first_key] != expected_keys[:1]


def test_replaced_command_keys_are_accepted_by_age():
    issuer = create_authority()
    for index in range(8):
        member = issuer.certify_member(create_applicant(f"Desk {index}", Role.COORDINATOR))
        issuer.replace_key([member.short_address], NOW_S + index * DAY_S // 2)
    assert issuer.roster.count_accepted_generations() >= 9
    for age_s, expected_count in (DAY_S, 6), (4 * DAY_S, 1):
        issuer.roster.get_utc_s = lambda age_s=age_s: NOW_S + COMMAND_KEY_AGE_MAX_S + age_s
        assert issuer.roster.count_accepted_generations() == expected_count
