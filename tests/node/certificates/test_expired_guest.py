"""The emergencies of a guest whose admission has expired."""

import pytest
from support.canyon import submit_message, wait_for_delivery
from support.certificates import CertifiedDistrict
from support.membership import assert_text_is_delivered, list_alerts
from support.simulation import call_node, create_chain

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.certificate import parse_certificate
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.delivery.command_keys import CommandKeys
from ridgemesh.messaging.model import Location, MessageStatus
from ridgemesh.messaging.store.positions import Position
from ridgemesh.node.certificates import gateway
from ridgemesh.node.certificates.distress import decrypt_fix, encrypt_own_fix
from ridgemesh.node.certificates.relay import DISTRESS_GAP_S
from ridgemesh.node.updates.key_schedule import KEY_RETIREMENT_AGE_S
from ridgemesh.node.updates.messages import UpdateType

LOCATION = Location(46.55832, 7.83521, 2061, 8)


def create_expired_guest(name="handheld0", **options):
    district = CertifiedDistrict([name], **options)
    data = district.recertify_member(name, district.utc_s + 100)
    district.issuer.roster.certificates.write_certificate(data)
    district.publish_changes()
    node = district.start_member(name)
    district.simulation.advance_time(200)
    return district, node, parse_certificate(data).member


def send_sos(node):
    call_node(node, SosService(node.node.messenger).send_alert, None, text="Fallen")


def list_sos_alerts(coordinator):
    return SosService(coordinator.node.messenger).list_alerts()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_sos_is_shown_and_every_coordinator_can_answer(is_restarted):
    district, node, _ = create_expired_guest(coordinator_count=2)
    simulation, coordinators = district.simulation, district.simulation.coordinators
    send_sos(node)
    simulation.wait_until(lambda: all(map(list_sos_alerts, coordinators)), 120)

    for coordinator in coordinators:
        if is_restarted:
            simulation.crash_node(coordinator)
            simulation.restart_node(coordinator)
        assert_text_is_delivered(simulation, coordinator, node)
    assert_text_is_delivered(simulation, node, coordinators[0])
    message_id = node.send_text(district.nodes["handheld2"].address, "Routine", expiry_s=300)
    simulation.advance_time(400)
    assert node.get_status(message_id) is MessageStatus.FAILED
    assert "Only its SOS" in district.get_admission("handheld0")["text"]


@pytest.mark.parametrize("guest_name", ["handheld0", "handheld1"], ids=["forwarder", "sender"])
@pytest.mark.parametrize("delay_s", [0, 300])
def test_sos_from_a_dead_zone_is_proven_and_answered(guest_name, delay_s):
    links = [[*link[:3], 0] for link in create_chain("gateway0", "relay0", "handheld0", "handheld1")]
    district, _, _ = create_expired_guest(guest_name, links=links)
    simulation, sender = district.simulation, district.nodes["handheld1"]
    simulation.advance_time(delay_s)
    wait_for_delivery(simulation, sender, submit_message(simulation, sender, "sos"), 180)

    coordinator = district.nodes["coordinator0"]
    wait_for_delivery(simulation, coordinator, coordinator.send_text(sender.address, "Coming"), 600)


def test_revocation_ends_the_emergencies():
    district, node, _ = create_expired_guest()
    node.node.updater.receive_response = lambda *arguments: False
    district.revoke_members("handheld0")
    district.simulation.advance_time(10)
    send_sos(node)
    district.simulation.advance_time(300)
    assert not list_sos_alerts(district.nodes["coordinator0"])


def test_idle_guest_that_was_renewed_gets_the_next_key():
    district, node, guest = create_expired_guest()
    district.issuer.certify_member(guest, expiry_s=district.utc_s + 9000)
    district.revoke_members()
    district.simulation.wait_until(lambda: node.host.membership.key_epoch == 1, 900)
    assert district.get_admission("handheld0")["state"] == "guest"


def test_gateway_limits_the_rate_of_emergencies():
    district, _, guest = create_expired_guest()
    node, packets, duration_s = district.nodes["gateway0"], [], 300
    node.node.boundary.receive_radio_packet = lambda packet, now_s: packets.append(packet)
    for _ in range(5 * duration_s):
        packet = Packet(PacketKind.MESSAGE, guest.short_address, COMMAND_ADDRESS, bytes(30), True)
        call_node(node, node.node._receive_packet, packet)
        district.simulation.advance_time(0.2)
    count = sum(packet.destination == COMMAND_ADDRESS for packet in packets)
    assert 100 < count <= 1 + (duration_s + gateway.BURST_S) / gateway.EXPIRED_PACKET_INTERVAL_S


@pytest.mark.slow
@pytest.mark.parametrize("was_off", [False, True])
@pytest.mark.parametrize(("name", "router"), [("handheld0", "relay1"), ("handheld2", "gateway1")])
@pytest.mark.parametrize(
    "options",
    [{}, {"radio": {"frequency_count": 8}, "given_plan": True, "warmup_s": 300}],
    ids=["contention", "cells"],
)
def test_sos_without_the_key_raises_an_alert_and_follows_the_renewal(options, name, router, was_off):
    district, node, guest = create_expired_guest(name, **options)
    simulation, coordinator = district.simulation, district.nodes["coordinator0"]
    if was_off:
        simulation.crash_node(node)
    district.revoke_members()
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 300)
    if was_off:
        simulation.restart_node(node)
    send_sos(node)
    timeout_s = 300 if options else 120  # Without the key, a handheld cannot follow a cell's schedule.
    simulation.wait_until(lambda: list_alerts(coordinator) == [("guest_emergency", name)], timeout_s)
    assert f"in range of {router}" in coordinator.node.updater.alerts.list_alerts()[0]["text"]
    simulation.advance_time(600)
    assert node.host.membership.key_epoch == 0
    assert "only its call sign" in district.get_admission(name)["text"]

    district.issuer.certify_member(guest, expiry_s=district.utc_s + 9000)
    district.publish_changes()
    simulation.wait_until(lambda: list_sos_alerts(coordinator), 2 * timeout_s)
    simulation.wait_until(lambda: district.get_admission(name)["state"] == "guest", 300)
    assert list_alerts(coordinator) == []


def send_sos_with_fix(node, fix_age_s):
    position = Position(node.address, LOCATION, node.host.get_utc_s() - fix_age_s)
    call_node(node, SosService(node.node.messenger).send_alert, position)


@pytest.mark.parametrize("name", ["handheld0", "handheld2"])
def test_alert_of_an_sos_without_the_key_has_its_position_at_every_coordinator(name):
    district, node, _ = create_expired_guest(name, coordinator_count=2)
    simulation = district.simulation
    district.revoke_members()
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 300)
    send_sos_with_fix(node, 600)
    simulation.advance_time(120)
    for coordinator in simulation.coordinators:
        (alert,) = coordinator.get_node_status()["membership"]["alerts"]
        assert Location(**alert["location"]) == LOCATION
        assert alert["fix_age_s"] == pytest.approx(720, abs=30)


def test_fix_is_accepted_only_unaltered_and_from_its_guest():
    district, node, guest = create_expired_guest()
    send_sos_with_fix(node, 5)
    context = node.node.messenger.context
    envelope = encrypt_own_fix(context, CommandKeys(context))
    keys = CommandKeys(district.nodes["coordinator0"].node.messenger.context)
    other = district.issuer.roster.get_member(district.get_short_address("handheld2"))
    assert decrypt_fix(keys, guest, envelope) == (LOCATION, pytest.approx(5, abs=1))
    assert decrypt_fix(keys, other, envelope) is None
    assert decrypt_fix(keys, guest, envelope[:-1] + bytes([envelope[-1] ^ 1])) is None
    assert decrypt_fix(keys, guest, b"") is None
    assert not any(key.decrypt_envelope(envelope) for key in keys.generate_receive_keys(guest))


def test_forged_distress_raises_no_alert_and_is_forwarded_at_a_bounded_rate():
    district, node, _ = create_expired_guest()
    district.revoke_members()
    district.simulation.advance_time(300)
    relay, packets, duration_s = district.nodes["relay1"], [], 200
    send_packet = relay.node.radio.send_packet
    relay.node.radio.send_packet = lambda packet, now_s: packets.append(packet) or send_packet(packet, now_s)
    message = node.node.updater.create_message(UpdateType.DISTRESS, bytes(68))._replace(version=(2, 0))
    message = message._replace(fingerprint=district.issuer.roster.get_fingerprint())
    for _ in range(duration_s):
        relay.host.receive_frame(
            node.node._radio_updates._encode_frame(relay.host.membership.short_address, message), 20
        )
        district.simulation.advance_time(1)
    reports = [p for p in packets if (p.kind, p.destination) == (PacketKind.CERTIFICATE, UPLINK_ADDRESS)]
    assert 0 < len(reports) <= 1 + duration_s / DISTRESS_GAP_S
    assert list_alerts(district.nodes["coordinator0"]) == []
