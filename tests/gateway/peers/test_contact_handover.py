"""A handheld's contact with an outsider follows it to other gateways, and nothing else counts as one."""

from support.gateway_rig import create_attached_rig

from ridgemesh.core import payloads

REPLY_COUNT = 6


def write_to_outsider(rig, gateway, handheld):
    gateway.deliver_payload(handheld, payloads.OutboundData(bytes(16), rig.random.randbytes(96)))
    rig.advance_time(2)


def count_admitted_packets(rig, gateway, handheld):
    """Send more than the share of an uncontacted host."""
    for _ in range(REPLY_COUNT):
        rig.coordinator.send_packet(rig.identities[handheld].address, rig.random.randbytes(240))
    rig.advance_time(3)
    return len(gateway.list_payloads(payloads.InboundData))


def test_contact_outlasts_the_gateway_that_carried_it():
    rig, gateway, handheld = create_attached_rig(gateway_count=2)
    write_to_outsider(rig, gateway, handheld)
    gateway.crash_node()
    rig.gateways[1].attach_handheld(handheld)
    rig.advance_time(90)
    assert count_admitted_packets(rig, rig.gateways[1], handheld) == REPLY_COUNT


def test_move_is_no_contact():
    rig, _, handheld = create_attached_rig(gateway_count=2)
    rig.gateways[1].attach_handheld(handheld)
    rig.advance_time(12)
    assert 0 < count_admitted_packets(rig, rig.gateways[1], handheld) <= 4


def test_owner_of_the_hub_path_learns_of_a_contact_whose_report_was_lost(monkeypatch):
    rig, owner, handheld = create_attached_rig(gateway_count=2)
    rig.gateways[1].attach_handheld(handheld)
    rig.advance_time(12)
    with monkeypatch.context() as patch:
        patch.setattr(owner, "receive_bytes", lambda data: None)
        write_to_outsider(rig, rig.gateways[1], handheld)
    rig.advance_time(35)
    assert count_admitted_packets(rig, rig.gateways[1], handheld) == REPLY_COUNT
