"""Certificates and delegations: their encoding, signatures and limits."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from support.certificates import AUTHORITY, DAY_S, NOW_S, create_authority, create_identity, sign_guest

from ridgemesh.crypto.address_blocks import (
    AUTHORITY_COPY_COUNT,
    ROLE_ADDRESSES,
    get_block_role,
    list_issuable_addresses,
)
from ridgemesh.crypto.certificate import (
    CERTIFICATE_BYTES_MAX,
    NO_EXPIRY,
    Certificate,
    CertificateError,
    RefusalCause,
    parse_certificate,
    sign_certificate,
    verify_certificate,
)
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, MEMBER_ENDPOINT_ROLES, Role, create_member

NAMES = st.text(st.characters(codec="utf-8"), max_size=12)


@st.composite
def draw_certificate(draw):
    role = draw(st.sampled_from(list(ROLE_ADDRESSES)))
    public_key, short_address = (
        draw(st.binary(min_size=64, max_size=64)),
        draw(st.integers(1, MEMBER_COUNT_MAX)),
    )
    return Certificate(
        create_member(short_address, public_key, role, draw(NAMES), draw(NAMES)),
        draw(st.integers(0, 4095)),
        draw(st.integers(0, NO_EXPIRY)) if role is Role.HANDHELD else NO_EXPIRY,
        bytes(96) * (role in MEMBER_ENDPOINT_ROLES and draw(st.booleans())),
        bytes(18) * (role is Role.COORDINATOR and draw(st.booleans())),
    )


def create_delegation():
    issuer = create_authority()
    return issuer.delegate_guests(issuer.roster.get_member(2), 10, NOW_S + DAY_S)


def get_refusal(data):
    with pytest.raises(CertificateError) as error:
        verify_certificate(data, AUTHORITY.public_key)
    return error.value.refusal


@given(draw_certificate())
def test_certificate_survives_signing_and_verification(certificate):
    data = sign_certificate(certificate, AUTHORITY)
    assert (
        verify_certificate(data, AUTHORITY.public_key) == certificate and len(data) <= CERTIFICATE_BYTES_MAX
    )


@given(draw_certificate())
def test_certificate_of_another_signer_is_forged(certificate):
    assert get_refusal(sign_certificate(certificate, create_identity("Base"))) is RefusalCause.FORGED


@given(st.binary(max_size=400))
def test_arbitrary_bytes_are_forged(data):
    assert get_refusal(b"\x01" + data) is RefusalCause.FORGED


def test_each_changed_byte_and_each_other_size_voids_a_guest_certificate():
    data = sign_guest(create_delegation(), "Guest")
    assert verify_certificate(data, AUTHORITY.public_key).member.call_sign == "Guest"
    for index in range(len(data)):
        assert get_refusal(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]) is RefusalCause.FORGED
        assert get_refusal(data[:index]) is RefusalCause.FORGED
    assert get_refusal(data + b"\0") is RefusalCause.FORGED


def test_guest_with_the_longest_names_fits():
    data = sign_guest(create_delegation(), "Ü" * 24)
    certificate = parse_certificate(data)
    certificate = certificate._replace(member=certificate.member._replace(team="t" * 48))
    assert verify_certificate(sign_certificate(certificate, create_identity("Base")), AUTHORITY.public_key)


def test_delegate_cannot_exceed_its_limits():
    delegation = create_delegation()
    for fields in (
        {"short_address": delegation.first_address - 1},
        {"short_address": delegation.last_address + 1},
        {"expiry_s": delegation.expiry_s + 1},
        {"expiry_s": NO_EXPIRY},
        {"expiry_s": NO_EXPIRY, "role": Role.COORDINATOR},
        {"expiry_s": NO_EXPIRY, "role": Role.GATEWAY},
    ):
        assert get_refusal(sign_guest(delegation, "Guest", **fields)) is RefusalCause.OVER_DELEGATED
    assert get_refusal(sign_guest(delegation, "Guest", role=Role.COORDINATOR)) is RefusalCause.FORGED


def test_delegation_can_be_neither_widened_nor_used_or_passed_on_by_another():
    delegation, other = create_delegation(), create_identity("Desk")
    widened = delegation._replace(expiry_s=delegation.expiry_s + 1)
    passed_on = delegation._replace(signing_key=other.public_key[32:]).sign(create_identity("Base"))
    for data in (
        sign_guest(widened, "A"),
        sign_guest(delegation, "A", other),
        sign_guest(passed_on, "A", other),
    ):
        assert get_refusal(data) is RefusalCause.FORGED


def test_each_address_has_one_role_and_one_copy_of_the_authority():
    owners = [
        (address, role)
        for role in ROLE_ADDRESSES
        for copy_index in range(AUTHORITY_COPY_COUNT)
        for address in list_issuable_addresses(role, copy_index)
    ]
    assert sorted(owners) == [(address, get_block_role(address)) for address in range(1, MEMBER_COUNT_MAX)]
