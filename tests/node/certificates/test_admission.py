"""Members that join a running district by certificate."""

from contextlib import suppress
from functools import partial
from unittest.mock import Mock

import pytest
from support.busy_district import create_links
from support.canyon import create_node_without_custody
from support.certificates import CertifiedDistrict
from support.membership import LINKS, assert_text_is_delivered, list_frames
from support.simulation import call_node, create_chain

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.certificate import parse_certificate, sign_certificate
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.roster import create_member
from ridgemesh.incident.assignments import list_teammates
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, MessageStatus
from ridgemesh.node.certificates import gateway
from ridgemesh.node.certificates.packets import Lookup, Presentation, encode_certificate_payload
from ridgemesh.node.names import resolve_address
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.wire.frame import extract_packets, parse_frame

# The repair of one lost proof takes 45 s, which would hide the time of an admission.
LOSSLESS_LINKS = [[*link[:3], 0] for link in LINKS]


def create_district(certified_names, links=LOSSLESS_LINKS, **options):
    return CertifiedDistrict(certified_names, links, **options)


def send_to_command(node):
    return call_node(node, node.node.messenger.send_message, COMMAND_RECIPIENT, "Arrived").message_id


def wait_for_proof(district, node, message_id, timeout_s=60):
    district.simulation.wait_until(lambda: node.get_status(message_id) is MessageStatus.DELIVERED, timeout_s)


def list_certificate_frames(simulation, name=None):
    """Return the frames, of the node `name` or of all, that have a certificate packet or an update."""
    frames = [
        bytes.fromhex(line["frame"])
        for line in simulation.read_trace("transmitted")
        if name in (None, line["node"])
    ]
    return [
        frame
        for frame in frames
        if parse_frame(frame).update is not None
        or PacketKind.CERTIFICATE in map(get_whole_kind, extract_packets(frame))
    ]


def test_published_member_reaches_command_without_any_frame_about_its_addition():
    district = create_district(["handheld0"])
    district.publish_changes()
    district.simulation.advance_time(300)
    node = district.start_member("handheld0")
    wait_for_proof(district, node, send_to_command(node))

    assert_text_is_delivered(district.simulation, district.nodes["coordinator0"], node)
    assert list_frames(district.simulation) and list_certificate_frames(district.simulation) == []
    assert district.get_roster("relay1").certificates.is_empty


def test_unpublished_member_presents_its_certificate_to_its_gateway():
    district = create_district(["handheld0"])
    node = district.start_member("handheld0")
    wait_for_proof(district, node, send_to_command(node))

    assert district.get_roster("gateway1").find_member(node.address).call_sign == "handheld0"
    assert district.get_admission("handheld0")["state"] == "member"


@pytest.mark.parametrize("recipient", ["handheld1", "handheld2"], ids=["same relay", "other gateway"])
def test_handheld_fetches_the_certificate_of_a_new_sender(recipient):
    district = create_district(["handheld0"])
    district.publish_changes()
    node = district.start_member("handheld0")
    wait_for_proof(district, node, node.send_text(district.nodes[recipient].address, "Hello"), 90)

    assert_text_is_delivered(district.simulation, district.nodes[recipient], node)
    district.simulation.assert_promises_kept()


def test_handheld_without_a_gateway_asks_the_sender_for_its_certificate():
    district = create_district(["handheld0"], create_chain("handheld0", "relay0", "handheld1"))
    node = district.start_member("handheld0")
    wait_for_proof(district, node, node.send_text(district.nodes["handheld1"].address, "Hello"), 180)


def test_call_sign_that_the_gateway_lacks_is_refused_without_another_lookup():
    district = create_district(["handheld0"])
    roster = district.get_roster("handheld2")
    with pytest.raises(InputError, match="try again in a minute"):
        resolve_address("Nobody", roster)
    district.nodes["handheld2"].host.schedule_timer()
    district.simulation.advance_time(30)
    with pytest.raises(InputError) as error:
        resolve_address("Nobody", roster)
    assert "try again" not in str(error.value) and not roster.requested_call_sign
    with pytest.raises(InputError, match="try again in a minute"):  # It may have been added since.
        resolve_address("Nobody", roster)


def test_unknown_call_sign_is_fetched_for_the_next_attempt():
    district = create_district(["handheld0"])
    district.publish_changes()
    district.simulation.advance_time(10)
    roster = district.get_roster("handheld2")
    with pytest.raises(InputError, match="try again in a minute"):
        resolve_address("Handheld0", roster)
    district.nodes["handheld2"].host.schedule_timer()
    district.simulation.advance_time(30)

    assert resolve_address("Handheld0", roster) == district.nodes["handheld0"].address


@pytest.mark.parametrize(
    ("has_gateway", "is_published", "margin_db", "timeout_s"),
    [
        (False, False, 20, 120),
        (True, True, 35, 120),
        (True, False, 35, 300),
        (True, True, 20, 240),
        (True, False, 20, 600),
    ],
)
def test_sos_of_an_unknown_member_is_shown_to_a_handheld_in_range(
    has_gateway, is_published, margin_db, timeout_s
):
    """If the gateway lacks the certificate too, the SOS is shown after its first repetition.

    At equal margins, a frame of the hidden gateway can destroy a broadcast, which costs one more repetition.
    """
    links = (
        create_chain("handheld0", "handheld1", margin_db=margin_db)
        + create_chain("handheld1", "gateway0") * has_gateway
    )
    # A forwarded SOS of a published member is proven so soon that nobody in range is alerted.
    options = {"node_factory": create_node_without_custody} if is_published else {}
    district = create_district(["handheld0"], links, **options)
    if is_published:
        district.publish_changes()
    node = district.start_member("handheld0")
    call_node(node, SosService(node.node.messenger).send_alert, None)

    district.simulation.wait_until(district.nodes["handheld1"].list_inbox_contents, timeout_s)


def test_handheld_fetches_the_certificates_of_its_team_of_the_day():
    district = create_district(["handheld0"])
    district.publish_changes()
    coordinator, nodes = (
        district.nodes["coordinator0"],
        [district.nodes[name] for name in ("handheld0", "handheld2")],
    )
    call_node(
        coordinator,
        TeamService(coordinator.node.messenger).save_team,
        "Bravo",
        [n.address for n in nodes],
        "",
    )

    district.simulation.wait_until(lambda: list_teammates(nodes[1].node.messenger.context), 60)


@pytest.mark.parametrize("is_founder_on", [False, True])
def test_founder_learns_of_a_new_member_of_its_team_once_both_have_spoken(is_founder_on, monkeypatch):
    create_teammate = partial(create_member, team="Alpha")
    monkeypatch.setattr("ridgemesh.testbed.scenario.district.create_member", create_teammate)
    district = create_district(["handheld0"], create_chain("handheld0", "gateway0", "handheld1"))
    founder = district.nodes["handheld1"]
    if not is_founder_on:
        district.simulation.crash_node(founder)
        district.simulation.crash_node(district.nodes["gateway0"], disk="empty")
        district.start_member("gateway0")
    district.publish_changes()
    district.simulation.advance_time(120)
    assert district.get_roster("handheld1").certificates.is_empty
    node = district.start_member("handheld0")
    wait_for_proof(district, node, send_to_command(node))
    if not is_founder_on:
        district.start_member("handheld1")

    district.simulation.wait_until(lambda: district.get_roster("handheld1").find_member(node.address), 120)


def test_callout_reaches_a_member_that_its_relay_does_not_know():
    district = create_district(["handheld0"])
    district.publish_changes()
    node, coordinator = district.start_member("handheld0"), district.nodes["coordinator0"]
    wait_for_proof(district, node, send_to_command(node))
    call_node(coordinator, GroupService(coordinator.node.messenger).send_group_message, None, "Return")

    district.simulation.wait_until(node.list_inbox_contents, 30)


@pytest.mark.slow
@pytest.mark.parametrize(("is_published", "timeout_s"), [(True, 60), (False, 1200)])
def test_first_callout_of_a_later_coordinator_reaches_45_founders(is_published, timeout_s):
    links = create_links([15, 15, 15], ["gateway0", "relay0", "relay1"], loss=0.05)
    district = create_district(["coordinator1"], links, coordinator_count=2)
    simulation, coordinator = district.simulation, district.start_member("coordinator1")
    if is_published:
        district.issuer.complete_statement(district.utc_s)
        district.publish_changes()
    simulation.advance_time(600)
    call_node(
        coordinator,
        GroupService(coordinator.node.messenger).send_group_message,
        None,
        "Return",
        is_callout=True,
    )

    simulation.wait_until(lambda: all(node.list_inbox_contents() for node in simulation.handhelds), timeout_s)


@pytest.mark.slow
def test_new_relay_gateway_and_coordinator_serve_a_founder_that_knows_none_of_them():
    links = [*LOSSLESS_LINKS, *create_chain("gateway2", "relay2", "handheld3")]
    names = ["gateway2", "relay2", "coordinator1"]
    district = create_district(names, links, coordinator_count=2)
    for name in names:
        district.start_member(name)
    district.simulation.advance_time(120)
    district.simulation.crash_node(district.nodes["coordinator0"])
    node = district.nodes["handheld3"]
    wait_for_proof(district, node, send_to_command(node), 120)

    assert_text_is_delivered(district.simulation, district.nodes["coordinator1"], district.nodes["handheld0"])
    assert_text_is_delivered(district.simulation, node, district.nodes["handheld0"])


def test_gateway_that_was_off_fetches_the_certificates_from_its_peers():
    district = create_district(["handheld0"])
    district.simulation.crash_node(district.nodes["gateway1"])
    district.publish_changes()
    district.simulation.advance_time(10)
    district.simulation.crash_node(district.nodes["coordinator0"])
    district.simulation.restart_node(district.nodes["gateway1"])

    district.simulation.wait_until(lambda: not district.get_roster("gateway1").certificates.is_empty, 20)


@pytest.mark.slow
def test_guest_is_refused_from_its_expiry_on_and_says_so_until_it_is_renewed():
    district = create_district(["handheld0"])
    guest = parse_certificate(district.recertify_member("handheld0", district.utc_s + 100)).member
    node, coordinator = district.start_member("handheld0"), district.nodes["coordinator0"]
    wait_for_proof(district, node, send_to_command(node))
    assert district.get_admission("handheld0")["state"] == "guest"

    district.simulation.advance_time(100)
    node.host.utc_error_s = -3600  # Only its gateway can tell it.
    message_id = send_to_command(node)
    district.simulation.advance_time(60)
    assert (
        node.get_status(message_id) is MessageStatus.PENDING and len(coordinator.list_inbox_contents()) == 1
    )
    assert "expired at" in district.get_admission("handheld0")["text"]

    node.host.utc_error_s = 0
    district.issuer.certify_member(guest)
    district.publish_changes()
    wait_for_proof(district, node, message_id, 600)
    district.simulation.wait_until(lambda: district.get_admission("handheld0")["state"] == "member", 30)


@pytest.mark.parametrize("fault", ["forged", "over-delegated"])
@pytest.mark.slow
def test_invalid_certificate_is_refused_plainly_with_little_airtime(fault):
    district = create_district(["handheld0"])
    identities, expiry_s = district.simulation.district.identities, district.utc_s + 9000
    delegate = district.issuer.roster.find_member(identities["coordinator0"].address)
    delegation = district.issuer.delegate_guests(delegate, 10, expiry_s) if fault != "forged" else None
    assert not delegation or delegation.signing_key == identities["coordinator0"].public_key[KEY_BYTES:]
    district.recertify_member(
        "handheld0", expiry_s, identities["coordinator0"], delegation=delegation, proof_key=b""
    )
    node = district.start_member("handheld0")
    send_to_command(node)
    district.simulation.advance_time(900)

    assert district.nodes["coordinator0"].list_inbox_contents() == []
    assert district.get_roster("gateway0").certificates.is_empty
    assert "not admitted, because its certificate is invalid" in district.get_admission("handheld0")["text"]
    assert len(list_certificate_frames(district.simulation, "handheld0")) < 20


@pytest.mark.slow
def test_flood_of_lookups_and_forgeries_gets_only_the_stated_airtime():
    district = create_district(["handheld0"])
    district.publish_changes()
    simulation, node, duration_s = district.simulation, district.nodes["gateway1"], 600
    source, subject = district.get_short_address("handheld2"), district.get_short_address("handheld0")
    certificate = district.issuer.roster.certificates.get_certificate(subject)
    certificate = certificate._replace(member=certificate.member._replace(short_address=source))
    forgery = sign_certificate(certificate, simulation.district.identities["handheld2"])
    for _ in range(duration_s):
        for payload in Lookup(((subject, 0),) * 4), Presentation(forgery):
            packet = Packet(
                PacketKind.CERTIFICATE, source, UPLINK_ADDRESS, encode_certificate_payload(payload)
            )
            call_node(node, node.node._receive_packet, packet)
        simulation.advance_time(1)

    frames = list_certificate_frames(simulation, "gateway1")
    airtime_s = sum(
        simulation.scenario.radio.get_airtime_s(len(f)) for f in frames if not parse_frame(f).is_retry
    )
    share = gateway.CERTIFICATE_AIRTIME_SHARE + gateway.VERDICT_AIRTIME_SHARE
    assert 10 < airtime_s < share * (duration_s + gateway.BURST_S)


@pytest.mark.xfail(strict=True, raises=InputError, reason="only a gateway answers the lookup of a call sign")
def test_later_call_sign_is_resolved_without_a_gateway():
    district = create_district(["handheld0"], create_chain("handheld0", "relay0", "handheld1"))
    node, roster = district.start_member("handheld0"), district.get_roster("handheld1")
    district.simulation.advance_time(120)
    with suppress(InputError):
        resolve_address("handheld0", roster)
    district.nodes["handheld1"].host.schedule_timer()
    district.simulation.advance_time(120)
    assert resolve_address("handheld0", roster) == node.address


UNSAVED_CERTIFICATE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an unsaved certificate would exceed the state budget"
)


def create_district_with_failed_gateway_disk(is_failed=True):
    """The gateway learns of the failure by storing the certificate of handheld0."""
    district = create_district(["handheld0", "handheld1"], create_chain("handheld0", "gateway0", "handheld1"))
    membership = district.nodes["gateway0"].host.membership
    membership.store = membership.store or Mock()
    membership.roster.register.save_changes = Mock(
        side_effect=StorageError("read-only") if is_failed else None
    )
    first = district.start_member("handheld0")
    wait_for_proof(district, first, send_to_command(first), 300)
    return district


@pytest.mark.parametrize("is_failed", [False, pytest.param(True, marks=UNSAVED_CERTIFICATE)])
def test_gateway_whose_disk_refuses_writes_admits_added_members(is_failed):
    district = create_district_with_failed_gateway_disk(is_failed)
    node = district.start_member("handheld1")
    wait_for_proof(district, node, send_to_command(node), 300)


@pytest.mark.parametrize("is_published", [False, True])
def test_sos_of_a_published_member_passes_a_gateway_that_cannot_store_its_certificate(is_published):
    district = create_district_with_failed_gateway_disk()
    if is_published:
        district.publish_changes()
    node = district.start_member("handheld1")
    call_node(node, SosService(node.node.messenger).send_alert, None)
    district.simulation.advance_time(120)
    assert district.get_roster("gateway0").find_member(node.address) is None
    alerts = SosService(district.nodes["coordinator0"].node.messenger).list_alerts()
    assert [alert.message.sender for alert in alerts] == [node.address] * is_published


UNKNOWN_ADDRESS_IS_AN_OUTSIDER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sender without the certificate writes to an outsider"
)


@pytest.mark.parametrize("is_known", [True, pytest.param(False, marks=UNKNOWN_ADDRESS_IS_AN_OUTSIDER)])
def test_text_to_the_full_address_of_a_later_member_is_delivered(is_known):
    district = create_district(["handheld0"])
    district.publish_changes()
    recipient, sender = district.start_member("handheld0"), district.nodes["handheld2"]
    district.simulation.advance_time(120)
    if is_known:
        assert_text_is_delivered(district.simulation, recipient, sender)
    message = call_node(sender, sender.node.messenger.send_message, recipient.address, "Welcome")
    district.simulation.advance_time(300)
    assert recipient.list_inbox_contents() == ["Welcome"]
    assert sender.get_status(message.message_id) is MessageStatus.DELIVERED
