"""The limits of each cause that excuses a missing reply, with scripted frames, uplinks and statuses."""

from random import Random
from zlib import crc32

import pytest
from support.frames import encode_packet_frame
from support.simulation import create_scenario_document

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import (
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
    create_path_request,
    create_proof,
    create_tunnel_synthesis,
)
from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.gateway.peers.messages import DeliveryResult, Result
from ridgemesh.testbed.checker.boundary import BoundaryChecker
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.member_channel import ChannelPacket, MemberChannelDecoder
from ridgemesh.testbed.scenario.district import create_district
from ridgemesh.testbed.scenario.model import parse_event, parse_scenario
from ridgemesh.testbed.sim.medium import RadioLink
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

REPLY, OTHER_REPLY = b"first reply", b"second answer"


class Script:
    """What the checker observes after handheld0 has written to coordinator0 through relay0 and gateway0."""

    def __init__(self, monkeypatch):
        monkeypatch.setattr(MemberChannelDecoder, "decode_packet", self._decode_packet)
        self._scenario = parse_scenario(
            create_scenario_document(gateway_count=2, relay_count=1, outsider_count=1)
        )
        self._district = create_district(self._scenario)
        self._addresses = self._district.short_addresses
        self._scheduler = VirtualScheduler()
        self._channel_packets = {}  # By body; they stand in for the member channel's format.
        self.violations = []
        self._context = CheckContext(
            self._scenario, self._district, self._scheduler, lambda *args: self.violations.append(args[:2])
        )
        self._checker = BoundaryChecker(self._context)
        self.send_request(0)

    def send_request(self, at_s, gateway="gateway0"):
        self._scheduler.run_until(at_s)
        request = self._create_packet("handheld0", "coordinator0", b"request")
        self._receive_radio_packet(gateway, request)
        self._checker.record_uplink_packet(gateway, self._tag_packet("coordinator0", request), True)

    def contact_outsider(self):
        address = self._district.identities["outsider0"].address
        self._receive_payload("gateway0", "handheld0", payloads.OutboundData(address, bytes(96)))
        self._checker.record_uplink_packet(
            "gateway0", BackbonePacket(PacketType.DATA, address, bytes(96)), True
        )

    def receive_reply(self, at_s, content=REPLY, gateway="gateway0", delivery_id=None, age_s=0):
        self._scheduler.run_until(at_s)
        reply = self._create_packet("coordinator0", "handheld0", content)
        packet = self._tag_packet(gateway, reply, delivery_id=delivery_id, age_s=age_s)
        self._checker.record_uplink_packet(gateway, packet, is_outbound=False)

    def receive_command_reply(self, at_s, content, alternative_id, delivery_id=None):
        self._scheduler.run_until(at_s)
        request = Packet(
            PacketKind.MESSAGE, self._addresses["handheld0"], payloads.COMMAND_ADDRESS, b"request"
        )
        self._checker.record_uplink_packet("gateway0", self._tag_packet("coordinator0", request), True)
        reply = self._create_packet("coordinator0", "handheld0", content)
        self._checker.record_uplink_packet(
            "gateway0", self._tag_packet("gateway0", reply, alternative_id, delivery_id=delivery_id), False
        )

    def receive_outsider_reply(self, at_s, is_proven=False):
        self._scheduler.run_until(at_s)
        address = self._district.identities["handheld0"].address
        packet = BackbonePacket(PacketType.DATA, address, at_s.to_bytes(2) * 120)
        self._checker.record_uplink_packet("gateway0", packet, is_outbound=False)
        if is_proven:
            self._checker.record_uplink_packet(
                "gateway0", create_proof(packet.compute_hash(), bytes(64)), True
            )
        return packet.body

    def receive_link_proof_after_close(self, gateway, handheld, is_same_link):
        """Have handheld0 request a link through gateway0, and `gateway` decode a close by `handheld`."""
        address = self._district.identities["outsider0"].address
        request = BackbonePacket(PacketType.LINK_REQUEST, address, bytes(64))
        link_id = compute_link_id(request)
        self._receive_payload("gateway0", "handheld0", payloads.OutboundLinkRequest(address, request.body))
        prefix = (link_id if is_same_link else address)[: payloads.PREFIX_BYTES]
        self._receive_payload(gateway, handheld, payloads.LinkData(prefix, Context.LINK_CLOSE, b""))
        self._checker.record_uplink_packet("gateway0", request, is_outbound=True)
        proof = BackbonePacket(PacketType.PROOF, link_id, bytes(range(96)), DestinationType.LINK)
        self._checker.record_uplink_packet("gateway0", proof, is_outbound=False)

    def defer_reply(self, delivery_id, retry_delay_s):
        result = DeliveryResult(delivery_id, self._addresses["handheld0"], Result.BUSY, retry_delay_s)
        self._channel_packets[b"result"] = ChannelPacket(b"", is_tagged=True, result=result)
        packet = BackbonePacket(PacketType.DATA, self._district.identities["coordinator0"].address, b"result")
        self._checker.record_uplink_packet("gateway0", packet, is_outbound=True)

    def forward_reply(self, sender, recipient):
        packet = self._tag_packet(recipient, self._create_packet("coordinator0", "handheld0", REPLY))
        self._checker.record_uplink_packet(sender, packet, is_outbound=True)

    def challenge_reply(self):
        self._channel_packets[b"challenge"] = ChannelPacket(REPLY, is_tagged=True)
        address = self._district.identities["coordinator0"].address
        self._checker.record_uplink_packet(
            "gateway0", BackbonePacket(PacketType.DATA, address, b"challenge"), True
        )

    def transmit_reply(self, at_s, content=REPLY, sender="gateway0", decoder=None):
        self._scheduler.run_until(at_s)
        frame = self._transmit_packet(sender, self._create_packet("coordinator0", "handheld0", content))
        if decoder:
            self._checker.record_reception(decoder, frame)

    def discard_replies(self, at_s, contents):
        """Have the modem of gateway0 lose a frame for each of `contents`."""
        self._scheduler.run_until(at_s)
        packets = [self._create_packet("coordinator0", "handheld0", content) for content in contents]
        frames = [self._encode_frame("gateway0", packet) for packet in packets]
        self._checker.record_discarded_frames("gateway0", frames)

    def occupy_channel(self, share, relay_frequency=0, gateway_frequency=0):
        """Have relay0 transmit for `share` of the first 900 s."""
        self._context.frequencies.update(relay0=relay_frequency, gateway0=gateway_frequency)
        frame = bytes(100)
        interval_s = self._scenario.radio.get_airtime_s(len(frame)) / share
        for index in range(int(900 / interval_s)):
            self._scheduler.call_at(index * interval_s, self._checker.record_transmission, "relay0", frame)

    def report_status(
        self,
        at_s,
        is_waiting=False,
        refusals=(),
        refusal_count=None,
        row_count=1,
        member_bytes=0,
        capacity_bytes=15_000,
    ):
        """`refusals` has pairs of a packet's body and the outsiders' bytes that were queued."""
        self._scheduler.run_until(at_s)
        backlog = {
            "waiting_handhelds": [self._addresses["handheld0"]] * is_waiting,
            "refusal_count": refusal_count or len(refusals),
            "latest_refusals": [
                {
                    "body_crc32": crc32(body),
                    "queued_bytes": size + member_bytes,
                    "outsider_bytes": size,
                    "capacity_bytes": capacity_bytes,
                }
                for body, size in refusals
            ],
        }
        whitelist = {table: {"count": row_count} for table in ("remote_addresses", "awaited_proofs")}
        self._checker.record_status("gateway0", {"backlog": backlog, "whitelist": whitelist})

    def forward_path_response(self, requester):
        """Have `requester` ask gateway1, and gateway0 answer handheld0."""
        target = self._district.identities["outsider0"]
        self._receive_payload("gateway1", requester, payloads.PathRequest(target.address))
        address = self._district.identities["gateway0"].address
        packet = BackbonePacket(PacketType.DATA, address, target.public_key)
        self._checker.record_uplink_packet("gateway0", packet, is_outbound=False)
        response = payloads.PathResponse(target.public_key)
        self._transmit_packet(
            "gateway0", payloads.create_inbound_packet(self._addresses["handheld0"], response)
        )

    def receive_own_announce(self, at_s):
        """Have handheld0 look itself up, and gateway0 receive the response. Return that announce."""
        self.contact_outsider()
        self._scheduler.run_until(at_s)
        identity = self._district.identities["handheld0"]
        self._receive_payload("gateway0", "handheld0", payloads.PathRequest(identity.address))
        self.send_packet(at_s, create_path_request(identity.address, Random(1)))
        announce = create_announce(identity, 1)
        self._checker.record_uplink_packet("gateway0", announce.to_packet(is_path_response=True), False)
        return announce

    def send_packet(self, at_s, packet):
        self._scheduler.run_until(at_s)
        self._checker.record_uplink_packet("gateway0", packet, is_outbound=True)

    def transmit_payload(self, at_s, payload):
        self._scheduler.run_until(at_s)
        self._transmit_packet(
            "gateway0", payloads.create_inbound_packet(self._addresses["handheld0"], payload)
        )

    def inject_fault(self, name, fault_type, start_s, end_s, is_disk_lost=False, connection_delay_s=1):
        self._scheduler.call_at(start_s, self._context.record_fault, name, fault_type, True)
        if is_disk_lost:
            self._scheduler.call_at(start_s, self._context.record_disk_loss, name)
        self._scheduler.call_at(end_s, self._context.record_fault, name, fault_type, False)
        if name.startswith("gateway"):
            self._scheduler.call_at(end_s + connection_delay_s, self._open_tunnels, name)

    def inject_hub_outage(self, name, start_s, end_s):
        self._scheduler.call_at(end_s, self._context.record_hub_outage, name, end_s - start_s)

    def inject_flood(self, target, duration_s):
        flood = {"type": "backbone_flood", "at_s": 0, "kind": "data", "rate_per_s": 1}
        flood |= {"target": target, "duration_s": duration_s}
        self._checker.record_flood(parse_event(flood, 0, self._scenario.roles, self._scenario.expiry_s))

    def move_handheld(self, at_s, neighbor, loss=0):
        self._scheduler.run_until(at_s)
        self._context.record_link_change("handheld0", [RadioLink("handheld0", neighbor, 20, loss)])

    def count_outcomes(self, at_s=1000):
        self._scheduler.run_until(at_s)
        self._checker.check_deadlines()
        outcomes = self._checker.count_reply_outcomes()
        assert sum(promise == "P5" for promise, _ in self.violations) == outcomes.get("dropped", 0)
        return outcomes

    def _open_tunnels(self, gateway):
        for tunnel_name in b"a" * 32, b"b" * 32:
            packet = create_tunnel_synthesis(self._district.identities[gateway], Random(1), tunnel_name)
            self._checker.record_uplink_packet(gateway, packet, is_outbound=True)

    def _decode_packet(self, packet):
        return self._channel_packets.get(packet.body, ChannelPacket(packet.body))

    def _create_packet(self, source, destination, content):
        return Packet(PacketKind.MESSAGE, self._addresses[source], self._addresses[destination], content)

    def _tag_packet(self, recipient, packet, alternative_id=None, delivery_id=None, age_s=0):
        body = len(self._channel_packets).to_bytes(8)
        self._channel_packets[body] = ChannelPacket(
            packet.payload,
            packet,
            True,
            alternative_id,
            delivery_id,
            sender_clock_s=5000 + self._scheduler.now_s - age_s,
        )
        return BackbonePacket(PacketType.DATA, self._district.identities[recipient].address, body)

    def _receive_payload(self, gateway, handheld, payload):
        self._receive_radio_packet(
            gateway, payloads.create_outbound_packet(self._addresses[handheld], payload)
        )

    def _receive_radio_packet(self, gateway, packet):
        frame = encode_packet_frame(packet.source, self._addresses[gateway], [packet], is_upward=True)
        self._checker.record_reception(gateway, frame)

    def _encode_frame(self, sender, packet):
        return encode_packet_frame(
            self._addresses[sender], self._addresses["relay0"], [packet], is_upward=False
        )

    def _transmit_packet(self, sender, packet):
        frame = self._encode_frame(sender, packet)
        self._checker.record_transmission(sender, frame)
        return frame


@pytest.fixture
def script(monkeypatch):
    return Script(monkeypatch)


@pytest.mark.parametrize(
    ("decoder", "retry_time_s", "expected_outcome"),
    [
        ("relay0", 35, "duplicate"),
        ("handheld0", 115, "duplicate"),
        ("handheld0", 125, "dropped"),
        ("handheld1", 5, "dropped"),
        ("gateway1", 5, "dropped"),
        (None, 5, "dropped"),
    ],
)
def test_untransmitted_retry_needs_a_recently_decoded_copy(script, decoder, retry_time_s, expected_outcome):
    script.receive_reply(0)
    script.transmit_reply(1, decoder=decoder)
    script.receive_reply(retry_time_s)
    assert script.count_outcomes() == {"forwarded": 1, expected_outcome: 1}


@pytest.mark.parametrize(
    ("at_s", "alternative_id", "expected_outcome"),
    [(2, 7, "duplicate"), (2, 8, "dropped"), (200, 7, "dropped")],
)
def test_one_reply_from_command_covers_only_its_alternatives(script, at_s, alternative_id, expected_outcome):
    script.receive_command_reply(0, REPLY, 7)
    script.transmit_reply(1)
    script.receive_command_reply(at_s, OTHER_REPLY, alternative_id)
    assert script.count_outcomes() == {"forwarded": 1, expected_outcome: 1}


def test_retry_with_the_same_bytes_does_not_change_the_alternatives_of_an_earlier_reply(script):
    script.receive_command_reply(0, REPLY, 7, delivery_id=1)
    script.transmit_reply(1)
    script.receive_command_reply(2, OTHER_REPLY, 7, delivery_id=2)
    script.report_status(20)
    script.receive_command_reply(60, OTHER_REPLY, 8, delivery_id=3)
    script.transmit_reply(61, OTHER_REPLY)
    assert script.count_outcomes() == {"forwarded": 2, "duplicate": 1}


@pytest.mark.parametrize(("alternative_id", "expected_outcome"), [(7, "duplicate"), (9, "dropped")])
def test_reply_that_is_retried_while_it_waits_covers_its_first_alternatives(
    script, alternative_id, expected_outcome
):
    script.receive_command_reply(0, REPLY, 7, delivery_id=1)
    script.receive_command_reply(0.5, OTHER_REPLY, alternative_id, delivery_id=2)
    script.receive_command_reply(10, REPLY, 8, delivery_id=3)
    script.transmit_reply(11)
    assert script.count_outcomes() == {"forwarded": 1, expected_outcome: 1}


@pytest.mark.parametrize(
    ("pause_interval_s", "is_challenged", "is_answered", "expected_outcomes"),
    [
        ((10, 50), True, False, {"gateway_down": 1}),
        ((10, 50), True, True, {"gateway_down": 1, "dropped": 1}),
        ((10, 50), False, False, {"dropped": 1}),
        ((45, 50), True, False, {"dropped": 1}),
        ((10, 45), True, False, {"dropped": 1}),
    ],
)
def test_pause_excuses_only_a_reply_that_is_too_old_for_its_challenge(
    script, pause_interval_s, is_challenged, is_answered, expected_outcomes
):
    script.inject_fault("gateway0", "pause", *pause_interval_s)
    script.receive_reply(50, delivery_id=7)
    if is_challenged:
        script.challenge_reply()
    if is_answered:
        script.receive_reply(50.3, delivery_id=7)
    assert script.count_outcomes() == expected_outcomes


@pytest.mark.parametrize(
    ("age_s", "expected_outcome"), [(35, "gateway_down"), (10, "gateway_down"), (8, "dropped")]
)
def test_pause_does_not_excuse_a_reply_whose_challenge_must_be_answered(script, age_s, expected_outcome):
    script.receive_reply(1, OTHER_REPLY)
    script.transmit_reply(2, OTHER_REPLY)
    script.inject_fault("gateway0", "pause", 10, 50)
    script.receive_reply(50, delivery_id=7, age_s=age_s)
    script.challenge_reply()
    assert script.count_outcomes() == {"forwarded": 1, expected_outcome: 1}


@pytest.mark.parametrize(("second_id", "expected_outcomes"), [(7, {}), (8, {"dropped": 1})])
def test_repeated_delivery_needs_only_one_transmission(script, second_id, expected_outcomes):
    script.receive_reply(0, delivery_id=7)
    script.transmit_reply(1)
    script.receive_reply(2, delivery_id=second_id)
    assert script.count_outcomes() == {"forwarded": 1} | expected_outcomes


@pytest.mark.parametrize(("is_transmitted", "expected_outcome"), [(True, "forwarded"), (False, "dropped")])
def test_wait_in_a_moving_queue_leaves_the_next_gateway_its_time(script, is_transmitted, expected_outcome):
    script.receive_reply(100)
    script.transmit_reply(200, OTHER_REPLY)
    script.report_status(230, is_waiting=True)
    script.forward_reply("gateway0", "gateway1")
    script.receive_reply(231, gateway="gateway1")
    script.report_status(232)
    if is_transmitted:
        script.transmit_reply(240, sender="gateway1")
    assert script.count_outcomes() == {expected_outcome: 1}


def test_hand_overs_do_not_extend_the_time_of_a_reply(script):
    script.occupy_channel(0.6)
    script.receive_reply(0)
    for index in range(1, 13):
        sender, recipient = f"gateway{1 - index % 2}", f"gateway{index % 2}"
        script.transmit_reply(50 * index, OTHER_REPLY, sender)
        script.forward_reply(sender, recipient)
        script.receive_reply(50 * index, gateway=recipient)
    assert script.count_outcomes(601) == {"dropped": 1}


def test_decoded_frame_covers_only_its_own_content(script):
    script.receive_reply(0)
    script.receive_reply(0, OTHER_REPLY)
    script.transmit_reply(1, OTHER_REPLY, decoder="relay0")
    assert script.count_outcomes() == {"forwarded": 1, "dropped": 1}


@pytest.mark.parametrize(
    ("queued_sizes", "refusal_count", "expected_outcomes"),
    [
        ([4501, 4501, None], None, {"congested": 2}),
        ([4501, None, 4501], None, {"congested": 1, "dropped": 1}),  # One refusal is another packet's.
        ([1000, 4500, None], None, {"dropped": 2}),
        ([None, None, None], None, {"dropped": 2}),
        ([None, None, 4501], 2, {"congested": 1, "dropped": 1}),  # The log has overwritten one refusal.
    ],
)
def test_congestion_needs_the_refusal_of_that_packet_at_a_full_queue(
    script, queued_sizes, refusal_count, expected_outcomes
):
    script.contact_outsider()
    script.occupy_channel(0.9)
    bodies = script.receive_outsider_reply(40), script.receive_outsider_reply(41), b"other packet"
    refusals = [(body, size) for body, size in zip(bodies, queued_sizes, strict=True) if size]
    script.report_status(60, refusals=refusals, refusal_count=refusal_count)
    assert script.count_outcomes() == expected_outcomes


@pytest.mark.parametrize(
    ("arrival_times_s", "is_proven", "is_excused"),
    [
        (range(18), False, True),
        (range(14), False, False),
        (range(18), True, False),
        ([*range(18), *range(100, 110)], False, True),
        ([*range(18), *range(100, 106)], False, False),
        ([*range(18), *range(1000, 1010)], False, False),
        (range(40), True, True),
        (range(32), True, False),
        (range(0, 700, 7), True, False),
    ],
)
def test_refusal_at_a_short_queue_needs_an_exceeded_airtime_limit(
    script, arrival_times_s, is_proven, is_excused
):
    """Each reply takes 2 s, and the gateway refuses the last one."""
    script.contact_outsider()
    bodies = [script.receive_outsider_reply(at_s, is_proven) for at_s in arrival_times_s]
    script.report_status(arrival_times_s[-1] + 1, refusals=[(bodies[-1], 2000)])
    assert script.count_outcomes(1700).get("congested", 0) == is_excused


@pytest.mark.parametrize(
    ("delivery_id", "retry_delay_s", "expected_outcome"),
    [(7, 12, "deferred"), (8, 12, "dropped"), (7, 0, "dropped"), (7, 1, "dropped")],
)
def test_members_reply_is_excused_only_by_its_own_deferral_behind_a_backlog(
    script, delivery_id, retry_delay_s, expected_outcome
):
    script.occupy_channel(0.9)
    script.receive_reply(40, delivery_id=7)
    script.defer_reply(delivery_id, retry_delay_s)
    script.report_status(60, refusals=[(b"other packet", 4501)], refusal_count=9)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(("is_transmitted", "expected_outcome"), [(True, "forwarded"), (False, "dropped")])
def test_search_after_a_deferral_leaves_the_reply_with_the_gateway_that_queued_it(
    script, is_transmitted, expected_outcome
):
    script.move_handheld(10, "gateway1")
    script.send_request(30, "gateway1")
    script.receive_reply(40, delivery_id=7)
    script.defer_reply(7, 12)
    script.receive_reply(45, gateway="gateway1", delivery_id=7)
    script.receive_reply(46, delivery_id=7)
    for at_s in 60, 80:  # The first finds it missing at gateway0, whose modem is empty by the second.
        script.report_status(at_s)
    if is_transmitted:
        script.transmit_reply(100, sender="gateway1")
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("gateway", "handheld", "is_same_link", "expected_outcomes"),
    [
        ("gateway0", "handheld0", True, {"link_closed": 1}),
        ("gateway0", "handheld0", False, {"dropped": 1}),
        ("gateway0", "handheld1", True, {"dropped": 1}),
        ("gateway1", "handheld0", True, {"dropped": 1}),
    ],
)
def test_link_proof_is_a_reply_unless_its_handheld_has_closed_that_link(
    script, gateway, handheld, is_same_link, expected_outcomes
):
    script.receive_link_proof_after_close(gateway, handheld, is_same_link)
    assert script.count_outcomes() == expected_outcomes


def test_deferral_does_not_excuse_the_next_offer(script):
    script.receive_reply(40, delivery_id=7)
    script.defer_reply(7, 12)
    script.receive_reply(55, delivery_id=7)
    assert script.count_outcomes() == {"dropped": 1}


@pytest.mark.parametrize(
    ("is_waiting", "is_queue_moving", "expected_outcome"),
    [(True, True, "undecided"), (False, True, "dropped"), (True, False, "dropped")],
)
def test_reply_may_wait_in_a_moving_queue_but_not_indefinitely(
    script, is_waiting, is_queue_moving, expected_outcome
):
    script.occupy_channel(0.6)
    script.receive_reply(1)
    for at_s in range(60, 660, 60):
        if is_queue_moving:
            script.transmit_reply(at_s, OTHER_REPLY)
        script.report_status(at_s, is_waiting)
        if at_s == 180:
            assert script.count_outcomes(at_s) == {expected_outcome: 1}
    assert script.count_outcomes(601) == {"dropped": 1}


@pytest.mark.parametrize(
    ("frequencies", "expected_outcome"),
    [((0, 0), "undecided"), ((3, 3), "undecided"), ((3, 0), "dropped"), ((0, 3), "dropped")],
)
def test_only_frames_on_its_own_frequency_explain_a_wait_in_the_modem(script, frequencies, expected_outcome):
    script.occupy_channel(0.97, *frequencies)
    script.receive_reply(1)
    script.report_status(20)
    assert script.count_outcomes(180) == {expected_outcome: 1}


def test_retry_does_not_excuse_a_copy_that_never_entered_the_queue(script):
    script.receive_reply(1, delivery_id=7)
    script.report_status(20)
    script.receive_reply(40, delivery_id=8)
    script.transmit_reply(41)
    assert script.count_outcomes() == {"forwarded": 1, "dropped": 1}


@pytest.mark.parametrize(
    ("step_count", "expected_violations"),
    [(0, [("P5", "gateway0")]), (1, [("P5", "gateway0")]), (2, [("P5", "gateway1")]), (3, [])],
)
def test_reply_must_follow_a_handheld_to_its_new_gateway(script, step_count, expected_violations):
    script.move_handheld(2000, "gateway1")
    script.send_request(2010, "gateway1")
    script.receive_reply(2020)
    if step_count >= 1:
        script.forward_reply("gateway0", "gateway1")
    if step_count >= 2:
        script.receive_reply(2021, gateway="gateway1")
    if step_count >= 3:
        script.transmit_reply(2022, sender="gateway1")
    script.count_outcomes(3000)
    assert script.violations == expected_violations


@pytest.mark.parametrize(
    ("neighbor", "loss", "expected_outcome"),
    [
        ("relay0", 0, "dropped"),
        ("gateway0", 0.2, "dropped"),
        ("relay0", 0.8, "unreachable"),
        ("gateway1", 0, "unreachable"),  # No gateway has heard it there.
    ],
)
def test_move_excuses_a_reply_only_if_it_ends_the_radio_path(script, neighbor, loss, expected_outcome):
    script.move_handheld(10, neighbor, loss)
    script.receive_reply(20)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("name", "start_s", "end_s", "expected_outcome"),
    [
        ("gateway0", 301, 310, "gateway_down"),
        ("gateway0", 290, 299, "dropped"),
        ("relay0", 290, 310, "unreachable"),
        ("handheld0", 290, 310, "unreachable"),
        ("relay0", 200, 265, "dropped"),
        ("relay0", 320, 330, "dropped"),
        ("relay0", 400, 500, "unreachable"),
        ("gateway1", 290, 310, "dropped"),
    ],
)
def test_crash_excuses_only_the_replies_that_it_affects(script, name, start_s, end_s, expected_outcome):
    script.inject_fault(name, "crash", start_s, end_s)
    script.receive_reply(300)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("content", "expected_outcome"), [(REPLY, "gateway_down"), (OTHER_REPLY, "dropped"), (None, "dropped")]
)
def test_crash_excuses_a_dequeued_reply_only_if_the_modem_held_it(script, content, expected_outcome):
    script.occupy_channel(0.9)
    script.inject_fault("gateway0", "crash", 310, 315)
    script.receive_reply(290)
    script.report_status(305)
    script.discard_replies(310, [content] if content else [])
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("start_s", "end_s", "expected_outcome"),
    [(90, 110, "backbone_down"), (60, 80, "backbone_down"), (50, 65, "dropped"), (110, 130, "dropped")],
)
def test_reply_that_is_returned_to_its_sender_must_come_back(script, start_s, end_s, expected_outcome):
    script.inject_fault("coordinator0", "uplink_outage", start_s, end_s)
    script.receive_reply(100)
    script.forward_reply("gateway0", "coordinator0")
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("name", "start_s", "is_returned", "expected_outcome"),
    [
        ("gateway0", 102, True, "backbone_down"),
        ("gateway0", 102, False, "dropped"),
        ("gateway0", 96, True, "dropped"),
        ("gateway0", 106, True, "dropped"),
        ("gateway1", 102, True, "dropped"),
    ],
)
def test_hub_outage_excuses_only_a_reply_that_was_sent_through_that_hub(
    script, name, start_s, is_returned, expected_outcome
):
    script.inject_hub_outage(name, start_s, start_s + 3)
    script.receive_reply(100)
    if is_returned:
        script.challenge_reply()
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("gateways", "expected_outcome"), [(["gateway1"], "backbone_down"), (["gateway1", "gateway0"], "dropped")]
)
def test_outage_excuses_a_reply_only_if_it_never_reaches_the_handhelds_gateway(
    script, gateways, expected_outcome
):
    script.inject_fault("gateway0", "uplink_outage", 1, 30)
    for gateway in gateways:
        script.receive_reply(40, gateway=gateway)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("is_peer_down", "is_heard_again", "expected_outcome"),
    [(True, False, "no_replica"), (True, True, "dropped"), (False, False, "dropped")],
)
def test_disk_loss_excuses_a_reply_until_the_handheld_is_heard(
    script, is_peer_down, is_heard_again, expected_outcome
):
    for name in ["gateway0", "gateway1"][: 1 + is_peer_down]:
        script.inject_fault(name, "crash", 1, 2, is_disk_lost=True)
    if is_heard_again:
        script.send_request(3)
    script.receive_reply(4)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("flood_target", "flood_duration_s", "expected_outcome"),
    [
        (None, 900, "dropped"),
        ("handheld1", 900, "dropped"),
        ("handheld0", 335, "dropped"),
        ("handheld0", 380, "targeted_flood"),
        ("handheld0", 900, "targeted_flood"),
    ],
)
def test_airtime_limit_excuses_outsiders_replies_only_under_a_targeted_flood(
    script, flood_target, flood_duration_s, expected_outcome
):
    script.contact_outsider()
    script.inject_flood(flood_target, flood_duration_s)
    for index in range(14):
        script.receive_outsider_reply(400 + 15 * index)
        script.report_status(401 + 15 * index)
    assert script.count_outcomes() == {expected_outcome: 14}


def test_retransmissions_on_an_idle_channel_excuse_no_rate_limit(script):
    script.contact_outsider()
    script.receive_reply(390)
    script.transmit_reply(391)
    for index in range(5):
        script.transmit_reply(399 + 15 * index)
        script.receive_outsider_reply(400 + 15 * index)
        script.report_status(401 + 15 * index)
    assert script.count_outcomes(2000) == {"forwarded": 1, "dropped": 5}


@pytest.mark.parametrize(
    ("connection_delay_s", "outage_end_s", "expected_violations"),
    [(55, 0, []), (65, 0, [("P5", "gateway0")]), (65, 150, [])],
)
def test_restarted_gateway_must_be_online_in_a_minute(
    script, connection_delay_s, outage_end_s, expected_violations
):
    script.inject_fault("gateway0", "crash", 90, 100, connection_delay_s=connection_delay_s)
    script.inject_fault("gateway0", "uplink_outage", 0, outage_end_s, connection_delay_s=20)
    script.report_status(200)
    assert script.violations[:1] == expected_violations


@pytest.mark.parametrize(("at_s", "expected_count"), [(1790, 2), (1810, 0)])
def test_gateway_must_list_its_contacts_for_thirty_minutes(script, at_s, expected_count):
    script.contact_outsider()
    script.report_status(at_s, row_count=0)
    assert script.violations == [("P5", "gateway0")] * expected_count


def test_targeted_flood_excuses_no_members_reply(script):
    script.inject_flood("handheld0", 900)
    script.receive_reply(1)
    assert script.count_outcomes() == {"dropped": 1}


@pytest.mark.parametrize(
    ("requester", "expected_violations"), [("handheld0", []), ("handheld1", [("P4", "gateway0")])]
)
def test_path_response_from_a_peer_needs_a_request_by_its_recipient(script, requester, expected_violations):
    script.forward_path_response(requester)
    assert script.violations == expected_violations


@pytest.mark.parametrize(("is_transmitted", "expected_outcome"), [(True, "forwarded"), (False, "dropped")])
def test_announce_hands_over_no_path_response_with_its_key(script, is_transmitted, expected_outcome):
    announce = script.receive_own_announce(10)
    script.send_packet(100, announce.to_packet())
    script.transmit_reply(100, OTHER_REPLY)
    script.report_status(200, is_waiting=True)
    if is_transmitted:
        script.transmit_payload(210, payloads.PathResponse(announce.public_key))
    assert script.count_outcomes() == {expected_outcome: 1}


def test_announce_excuses_no_dropped_path_response_with_its_key(script):
    """Its destination was taken for the next node, whose restart then counted as `backbone_down`."""
    script.inject_fault("handheld0", "crash", 50, 80)
    announce = script.receive_own_announce(10)
    script.send_packet(100, announce.to_packet())
    assert script.count_outcomes() == {"dropped": 1}


@pytest.mark.parametrize(
    ("outsider_bytes", "member_bytes", "capacity_bytes", "expected_outcome"),
    [
        (4501, 3000, 15_000, "congested"),
        (4500, 3000, 15_000, "dropped"),
        (0, 11_300, 15_000, "dropped"),
        (0, 11_301, 15_000, "congested"),
        (2000, 3000, 7000, "congested"),
        (1500, 3000, 3000, "dropped"),
    ],
)
def test_members_packets_excuse_a_refusal_only_by_filling_the_queue(
    script, outsider_bytes, member_bytes, capacity_bytes, expected_outcome
):
    script.contact_outsider()
    refusals = [(script.receive_outsider_reply(40), outsider_bytes)]
    script.report_status(60, refusals=refusals, member_bytes=member_bytes, capacity_bytes=capacity_bytes)
    assert script.count_outcomes() == {expected_outcome: 1}
