"""A stock client's retries take no spare airtime, and one attempt of each of its replies passes."""

from itertools import product

import pytest
from support.gateway_rig import create_attached_rig
from support.mentions import request_path, send_data

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.forwarding.limiter import RateLimiter
from ridgemesh.gateway.forwarding.retries import RetryDetector

ATTEMPT_GAPS_S = (11, 6, 10, 12, 21)  # The next reply follows a minute after the first attempt.
PROOF = payloads.OutboundProof(bytes(16), bytes(64))


def create_contact(has_ratchet):
    """Return a rig, its gateway, a handheld, and a function that returns whether a reply is admitted."""
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    client = generate_identity(rig.random)
    request_path(gateway, handheld, client)
    ratchet = generate_identity(rig.random).public_key[:32] if has_ratchet else None
    assert gateway.inject_packet(create_announce(client, 1, ratchet=ratchet).to_packet(is_path_response=True))
    send_data(gateway, handheld, client)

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gateway has forgotten the ratchet")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a packet does not name its sender")
def test_other_contact_s_only_copy_of_a_reply_is_no_stock_retry():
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
