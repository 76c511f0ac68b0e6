"""A stock client's retries take no spare airtime, and one attempt of each of its replies passes."""

from itertools import product

import pytest
from support.gateway_rig import create_attached_rig
from support.mentions import open_link, request_path, send_data

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.forwarding.limiter import RateLimiter
from ridgemesh.gateway.forwarding.retries import RetryDetector
from ridgemesh.testbed.sim.flash import SimulatedFlash

ATTEMPT_GAPS_S = (11, 6, 10, 12, 21)  # The next reply follows a minute after the first attempt.
PROOF = payloads.OutboundProof(bytes(16), bytes(64))


def contact_outsider(rig, gateway, handheld, has_ratchet):
    client = generate_identity(rig.random)
    request_path(gateway, handheld, client)
    ratchet = generate_identity(rig.random).public_key[:32] if has_ratchet else None
    assert gateway.inject_packet(create_announce(client, 1, ratchet=ratchet).to_packet(is_path_response=True))
    send_data(gateway, handheld, client)
    return client


def create_contact(has_ratchet, gateway_count=1):
    """Return a rig, its gateway, a handheld, and a function that returns whether a reply is admitted."""
    rig, gateway, handheld = create_attached_rig(gateway_count=gateway_count)
    contact_outsider(rig, gateway, handheld, has_ratchet)

    def inject_reply():
        packet = BackbonePacket(PacketType.DATA, rig.identities[handheld].address, rig.random.randbytes(400))
        return bool(gateway.inject_packet(packet))

    return rig, gateway, handheld, inject_reply


@pytest.mark.parametrize(
    ("has_ratchet", "backlog_bytes", "expected"),
    [(True, 0, [1, 0, 0, 0, 1]), (True, 500, [1, 0, 0, 0, 0]), (False, 500, [1] * 5)],
)
def test_retries_of_a_stock_contact_get_no_spare_airtime(has_ratchet, backlog_bytes, expected):
    rig, gateway, handheld, inject_reply = create_contact(has_ratchet)
    gateway.queued_bytes = gateway.queued_outsider_bytes = backlog_bytes
    admissions = []
    for _ in range(2):  # The first reply uses up the guaranteed share.
        for gap_s in ATTEMPT_GAPS_S:
            admissions.append(inject_reply())
            rig.advance_time(gap_s)
        gateway.deliver_payload(handheld, PROOF)
    assert admissions[5:] == expected


def test_replies_of_one_size_all_pass_while_each_is_proven_before_the_next():
    rig, gateway, handheld, inject_reply = create_contact(has_ratchet=True)
    for index in range(12):
        assert inject_reply(), index
        rig.advance_time(12)
        gateway.deliver_payload(handheld, PROOF)


def test_one_attempt_of_every_reply_passes_during_a_backlog():
    for interval_s, start_s in product(range(1, 60), range(120)):
        detector = RetryDetector(RateLimiter(Arena(100), "limits", 2))
        attempt_times_s = {start_s + delay_s + 0.5 for delay_s in (0, 11, 17, 27, 39)}
        admitted_times_s = set()
        for now_s in sorted({*range(0, 160, interval_s), *attempt_times_s}):
            if not detector.is_retry(1, 96, now_s, has_backlog=True):
                admitted_times_s.add(now_s)
            detector.record_packet(1, 96, now_s)
        assert attempt_times_s & admitted_times_s, (interval_s, start_s)


def test_retries_of_a_stock_contact_get_no_spare_airtime_after_a_restart():
    rig, gateway, _, inject_reply = create_contact(has_ratchet=True)
    gateway.crash_node()
    gateway.start_node()
    rig.advance_time(12)
    admissions = []
    for gap_s in ATTEMPT_GAPS_S:
        admissions.append(inject_reply())
        rig.advance_time(gap_s)
    assert not all(admissions)


@pytest.mark.parametrize("backlog_bytes", [0, 500])
def test_reply_whose_five_attempts_lie_in_one_period_of_dropping_passes(backlog_bytes):
    """With several pending replies, lxmf 0.6.2 made one's attempts at these times."""
    rig, gateway, _, inject_reply = create_contact(has_ratchet=True)
    gateway.queued_bytes = gateway.queued_outsider_bytes = backlog_bytes
    assert all(inject_reply() for _ in range(4))
    admissions = []
    for gap_s in 10.1, 1.9, 4.0, 10.6, 7.9:
        rig.advance_time(gap_s)
        admissions.append(inject_reply())
    assert any(admissions)


def test_other_contacts_only_copy_of_a_reply_is_no_stock_retry():
    rig, gateway, handheld, inject_reply = create_contact(has_ratchet=True)
    send_data(gateway, handheld, generate_identity(rig.random))
    for index in range(9):  # A tenth unproven reply counts as a flood.
        assert inject_reply(), index
        rig.advance_time(13)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other replies' copies count as a flood")
def test_one_attempt_of_each_long_reply_in_a_burst_passes():
    rig, _, _, inject_reply = create_contact(has_ratchet=True)
    attempts = sorted((5 * index + delay_s, index) for index in range(7) for delay_s in (0, 11, 17, 27, 39))
    start_s, admitted_indexes = rig.now_s, set()
    for time_s, index in attempts:
        rig.advance_time(start_s + time_s - rig.now_s)
        if inject_reply():
            admitted_indexes.add(index)
    assert admitted_indexes == set(range(7))


def count_retry_drops(rig, gateway, handheld):
    """Return how many of nine unproven replies of one size `gateway` drops as retries."""
    previous_count = gateway.boundary.get_status()["backbone"]["drops"]["replayed"]
    for _ in range(9):
        packet = BackbonePacket(PacketType.DATA, rig.identities[handheld].address, rig.random.randbytes(400))
        gateway.inject_packet(packet)
        rig.advance_time(13)
    return gateway.boundary.get_status()["backbone"]["drops"]["replayed"] - previous_count


@pytest.mark.parametrize("disk", [None, "kept", "stale", "empty"], ids=lambda disk: f"restart_{disk}")
def test_later_stock_contact_does_not_hide_another_contact(disk):
    rig, gateway, handheld, _ = create_contact(has_ratchet=True, gateway_count=3)
    stale_disk = bytes(gateway.flash.data)
    contact_outsider(rig, gateway, handheld, has_ratchet=False)
    rig.advance_time(2)
    if disk:
        gateway.crash_node()
        gateway.flash = {"stale": SimulatedFlash(stale_disk), "empty": SimulatedFlash()}.get(
            disk, gateway.flash
        )
        gateway.start_node()
        rig.advance_time(12)
    contact_outsider(rig, gateway, handheld, has_ratchet=True)
    assert count_retry_drops(rig, gateway, handheld) == 0


@pytest.mark.parametrize("send_packet", [send_data, open_link])
def test_second_stock_contact_keeps_the_filter(send_packet):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    first_client = contact_outsider(rig, gateway, handheld, has_ratchet=True)
    contact_outsider(rig, gateway, handheld, has_ratchet=True)
    send_packet(gateway, handheld, first_client)
    assert count_retry_drops(rig, gateway, handheld) > 0


def test_filter_returns_when_the_other_contact_has_expired():
    rig, gateway, handheld, _ = create_contact(has_ratchet=False)
    for delay_s, is_filtered in (1680, False), (20, True):
        rig.advance_time(delay_s)
        contact_outsider(rig, gateway, handheld, has_ratchet=True)
        assert bool(count_retry_drops(rig, gateway, handheld)) == is_filtered


@pytest.mark.parametrize("has_ratchet", [False, True])
def test_path_owner_knows_the_kind_of_a_contact_through_another_gateway(has_ratchet):
    rig, owner, handheld, _ = create_contact(has_ratchet=True, gateway_count=2)
    rig.gateways[1].attach_handheld(handheld)
    rig.advance_time(5)
    contact_outsider(rig, rig.gateways[1], handheld, has_ratchet)
    rig.advance_time(2)
    assert bool(count_retry_drops(rig, owner, handheld)) == has_ratchet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any packet may be the other contact's reply")
def test_retries_of_a_stock_contact_get_no_spare_airtime_beside_another_contact():
    rig, gateway, handheld, inject_reply = create_contact(has_ratchet=False)
    contact_outsider(rig, gateway, handheld, has_ratchet=True)
    admissions = []
    for gap_s in ATTEMPT_GAPS_S:
        admissions.append(inject_reply())
        rig.advance_time(gap_s)
    assert not all(admissions)
