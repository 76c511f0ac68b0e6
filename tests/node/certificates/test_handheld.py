"""Certificates follow bundles to and from a handheld that hears no relay."""

import pytest
from support.canyon import submit_message, wait_for_delivery
from support.certificates import CertifiedDistrict
from support.simulation import create_chain

pytestmark = pytest.mark.slow

DISTANT, FORWARDER, HIDDEN = "handheld9", "handheld0", "handheld1"
LINKS = [[*link[:3], 0] for link in create_chain(DISTANT, "gateway0", "relay0", FORWARDER, HIDDEN)]


def start_district(certified_name, is_published, **options):
    district = CertifiedDistrict([certified_name], LINKS, **options)
    if is_published:
        district.issuer.complete_statement(district.utc_s)
        district.publish_changes("gateway0")
    district.start_member(certified_name)
    district.simulation.advance_time(240)
    return district


def send_sos(district):
    return submit_message(district.simulation, district.nodes[HIDDEN], "sos")


@pytest.mark.parametrize(
    ("certified_name", "is_published"), [(HIDDEN, True), (HIDDEN, False), ("coordinator0", True)]
)
def test_forwarded_sos_is_proven(certified_name, is_published):
    district = start_district(certified_name, is_published)

    wait_for_delivery(district.simulation, district.nodes[HIDDEN], send_sos(district), 180)
    district.simulation.assert_promises_kept()


@pytest.mark.parametrize(("sender_name", "recipient_name"), [(DISTANT, HIDDEN), (HIDDEN, DISTANT)])
def test_recipient_of_a_bundle_fetches_the_certificate_of_its_source(sender_name, recipient_name):
    district = start_district(sender_name, True)
    sender, recipient = district.nodes[sender_name], district.nodes[recipient_name]
    assert district.get_roster(recipient_name).find_member(sender.address) is None

    wait_for_delivery(district.simulation, sender, sender.send_text(recipient.address, "Clear"), 180)
    district.simulation.assert_promises_kept()


def test_forwarder_passes_on_no_forged_certificate():
    district = CertifiedDistrict([HIDDEN], LINKS)
    district.recertify_member(HIDDEN, signer=district.simulation.district.identities[FORWARDER])
    district.start_member(HIDDEN)
    district.simulation.advance_time(240)
    send_sos(district)
    district.simulation.advance_time(300)

    assert all(district.get_roster(name).certificates.is_empty for name in (FORWARDER, "gateway0"))
    assert district.nodes["coordinator0"].list_inbox_contents() == []


def test_sos_is_forwarded_under_a_low_duty_cycle():
    district = start_district(HIDDEN, True, radio={"duty_cycle_percent": 1})

    wait_for_delivery(district.simulation, district.nodes[HIDDEN], send_sos(district), 1800)
    district.simulation.assert_promises_kept()
