"""The statement and the keys in a running district with certificates."""

import pytest
from support.certificates import CertifiedDistrict, create_applicant
from support.membership import LINKS, assert_text_is_delivered, list_alerts, list_outdated_nodes
from support.simulation import call_node, create_chain

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, MessageStatus
from ridgemesh.node.updates.key_schedule import KEY_SWITCH_AGE_S
from ridgemesh.node.updates.messages import CHUNK_HEADER, UpdateType
from ridgemesh.testbed.sim.authority import create_issuer


def list_outdated_names(district, key_epoch=1):
    return [node.name for node in list_outdated_nodes(district.simulation, key_epoch)]


def revoke_absent_members(district, count):
    """Sign one statement for each of `count` members that never run."""
    for index in range(count):
        member = district.issuer.certify_member(create_applicant(f"lost {index}"))
        district.issuer.replace_key([member.short_address], district.utc_s)


@pytest.mark.parametrize("mtu_bytes", [500, pytest.param(96, marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", ["handheld0", "handheld1"], ids=["certified", "founder"])
def test_everyone_but_the_revoked_member_gets_the_new_key(name, mtu_bytes):
    links = [*LINKS, *create_chain("relay1", "handheld3")]
    district = CertifiedDistrict(["handheld0", "handheld3", "relay1"], links, radio={"mtu_bytes": mtu_bytes})
    for certified_name in "relay1", "handheld0", "handheld3":
        district.start_member(certified_name)
    district.simulation.advance_time(120)
    district.revoke_members(name)
    address = district.get_short_address(name)

    district.simulation.wait_until(lambda: district.get_roster("relay1").get_role(address) is None, 120)
    district.simulation.wait_until(lambda: list_outdated_names(district) == [name], 900)
    assert district.get_admission(name)["state"] == "revoked"
    assert_text_is_delivered(district.simulation, district.nodes["handheld3"], district.nodes["coordinator0"])


@pytest.mark.slow
@pytest.mark.parametrize("name", ["handheld0", "handheld1"], ids=["certified", "founder"])
def test_revoked_device_with_modified_software_never_gets_the_key(name, monkeypatch):
    district = CertifiedDistrict(["handheld0"])
    updater = district.start_member("handheld0").node.updater and district.nodes[name].node.updater
    monkeypatch.setattr(updater, "_is_revoked", lambda: False)
    monkeypatch.setattr(updater.roster, "get_key_recipient", updater.roster.read_record)
    district.revoke_members(name)
    district.simulation.advance_time(2 * 3600)
    node = district.nodes[name]
    updater.roster.statements.number = updater.roster.number = 1  # It now asks for the key first.
    updater.roster.statements.current = None
    call_node(node, SosService(node.node.messenger).send_alert, None)
    district.simulation.advance_time(900)

    assert updater.roster.number == 2 and list_outdated_names(district) == [name]
    assert district.nodes["coordinator0"].list_inbox_contents() == []


@pytest.mark.slow
def test_next_key_excludes_an_expired_guest(monkeypatch):
    district = CertifiedDistrict(["handheld0"])
    district.recertify_member("handheld0", district.utc_s + 60)
    updater = district.start_member("handheld0").node.updater
    monkeypatch.setattr(updater.roster, "get_key_recipient", updater.roster.read_record)
    district.simulation.advance_time(120)
    district.revoke_members()
    district.simulation.advance_time(3600)

    assert updater.roster.number == 2 and list_outdated_names(district) == ["handheld0"]


@pytest.mark.slow
@pytest.mark.parametrize("name", ["handheld0", "handheld1"], ids=["certified", "founder"])
def test_sos_of_a_handheld_that_missed_500_additions_and_10_revocations_is_shown_in_120_s(name):
    district = CertifiedDistrict(["handheld0"])
    simulation, node, coordinator = district.simulation, district.nodes[name], district.nodes["coordinator0"]
    if node.node:
        simulation.crash_node(node)
    for index in range(490):
        district.issuer.certify_member(create_applicant(f"volunteer {index}"))
    revoke_absent_members(district, 10)
    district.publish_changes()
    simulation.advance_time(2 * 3600)
    district.start_member(name)
    call_node(node, SosService(node.node.messenger).send_alert, None)

    simulation.wait_until(coordinator.list_inbox_contents, 120)


@pytest.mark.slow
@pytest.mark.parametrize("delay_s", [300, 2400, 7200], ids=["old key", "both keys", "new key"])
def test_member_provisioned_after_a_revocation_joins_in_each_phase_of_the_key(delay_s):
    district = CertifiedDistrict(["handheld0"])
    revoke_absent_members(district, 1)
    district.publish_changes()
    district.simulation.advance_time(delay_s)
    district.provision_member("handheld0")
    node = district.start_member("handheld0")
    message_id = call_node(node, node.node.messenger.send_message, COMMAND_RECIPIENT, "Arrived").message_id

    district.simulation.wait_until(lambda: node.get_status(message_id) is MessageStatus.DELIVERED, 120)
    district.simulation.advance_time(1200)
    assert district.get_roster("relay1").certificates.is_empty == (delay_s > 3600)


@pytest.mark.parametrize("message_type", [UpdateType.KEY_GRANT, UpdateType.CERTIFICATE_DEMAND])
def test_forged_answers_on_the_radio_do_not_keep_a_revocation_from_a_gateway(message_type):
    district = CertifiedDistrict(["gateway1"])
    gateway, attacker = district.start_member("gateway1"), district.nodes["handheld2"].node
    district.simulation.advance_time(30)
    attacker.updater.membership.short_address = 5000
    message = attacker.updater.create_message(message_type, bytes(2))
    gateway.host.receive_frame(
        attacker._radio_updates._encode_frame(gateway.host.membership.short_address, message), 20
    )
    district.revoke_members("handheld2")

    district.simulation.wait_until(lambda: gateway.host.membership.key_epoch == 1, 5)


def test_forged_start_of_a_head_on_the_radio_does_not_keep_a_revocation_from_a_gateway():
    district = CertifiedDistrict()
    gateway, attacker = district.nodes["gateway1"], district.nodes["handheld2"].node
    district.revoke_members("handheld2")
    payload = CHUNK_HEADER.pack(2, 0, len(district.issuer.roster.statements.current.data)) + bytes(20)
    message = attacker.updater.create_message(UpdateType.HEAD_CHUNK, payload)._replace(version=(2, 1))
    gateway.host.receive_frame(attacker._radio_updates._encode_frame(0, message), 20)

    district.simulation.wait_until(lambda: gateway.host.membership.key_epoch == 1, 5)


@pytest.mark.slow
@pytest.mark.parametrize(
    "options",
    [
        {"radio": {"duty_cycle_percent": 1}},
        {"radio": {"frequency_count": 8}, "given_plan": True, "warmup_s": 300},
    ],
    ids=["duty cycle", "cells"],
)
def test_certified_handheld_gets_the_key_before_the_district_sends_with_it(options):
    district = CertifiedDistrict(["handheld0"], **options)
    district.start_member("handheld0")
    district.simulation.advance_time(900)
    district.revoke_members("handheld2")

    district.simulation.wait_until(lambda: list_outdated_names(district) == ["handheld2"], KEY_SWITCH_AGE_S)


def test_relay_fetches_every_page_of_a_long_statement():
    district = CertifiedDistrict()
    revoke_absent_members(district, 40)
    district.publish_changes()

    district.simulation.wait_until(lambda: district.get_roster("relay1").number == 41, 300)
    statements = district.get_roster("relay1").statements
    assert statements.list_revocations() == district.issuer.roster.statements.list_revocations()


@pytest.mark.slow
def test_command_accepts_a_key_that_five_revocations_of_coordinators_have_replaced():
    district = CertifiedDistrict(coordinator_count=6)
    simulation, node = district.simulation, district.nodes["handheld2"]
    node.node.updater.receive_response = lambda *arguments: False
    for index in range(1, 6):
        district.revoke_members(f"coordinator{index}")
    simulation.advance_time(60)
    message_id = call_node(node, node.node.messenger.send_message, COMMAND_RECIPIENT, "Arrived").message_id

    simulation.wait_until(lambda: node.get_status(message_id) is MessageStatus.DELIVERED, 120)
    assert district.get_roster("handheld2").get_command_key().generation == 0
    assert district.get_roster("coordinator0").get_command_key().generation == 5
    assert all(simulation.coordinators[index].host.membership.is_revoked for index in range(1, 6))


@pytest.mark.slow
def test_fork_keeps_both_revocations_and_raises_an_alert_until_the_merge():
    district = CertifiedDistrict()
    original, backup = district.issuer, create_issuer(district.simulation.district)
    district.revoke_members("handheld0")
    district.simulation.advance_time(300)
    district.issuer = backup
    backup.replace_key([], district.utc_s)
    district.revoke_members("handheld1")
    district.simulation.advance_time(300)

    roster = district.get_roster("relay1")
    assert roster.number == 3 and ("forked_roster" in dict(list_alerts(district.nodes["coordinator0"])))
    assert not any(roster.get_role(district.get_short_address(name)) for name in ("handheld0", "handheld1"))

    backup.merge_roster(original.roster, district.utc_s)
    district.publish_changes()
    district.simulation.wait_until(
        lambda: list_outdated_names(district, 3) == ["handheld0", "handheld1"], 900
    )
    assert list_alerts(district.nodes["coordinator0"]) == list_alerts(district.nodes["relay1"]) == []
