"""The limits of each cause that excuses a missing reply, with scripted frames, uplinks and statuses."""

import pytest
from support.frames import encode_packet_frame
from support.simulation import create_scenario_document

from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.radio import payloads
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.testbed.checker.boundary import BoundaryChecker
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.member_channel import ChannelPacket, MemberChannelDecoder
from ridgemesh.testbed.district import create_district
from ridgemesh.testbed.medium import Link
from ridgemesh.testbed.scenario import parse_event, parse_scenario
from ridgemesh.testbed.scheduler import VirtualScheduler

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

    def receive_reply(self, at_s, content=REPLY, gateway="gateway0", delivery_id=None):
        self._scheduler.run_until(at_s)
        reply = self._create_packet("coordinator0", "handheld0", content)
        packet = self._tag_packet(gateway, reply, delivery_id=delivery_id)
        self._checker.record_uplink_packet(gateway, packet, is_outbound=False)

    def receive_command_reply(self, at_s, content, alternative_id):
        self._scheduler.run_until(at_s)
        request = Packet(
            PacketKind.MESSAGE, self._addresses["handheld0"], payloads.COMMAND_ADDRESS, b"request"
        )
        self._checker.record_uplink_packet("gateway0", self._tag_packet("coordinator0", request), True)
        reply = self._create_packet("coordinator0", "handheld0", content)
        self._checker.record_uplink_packet(
            "gateway0", self._tag_packet("gateway0", reply, alternative_id), False
        )

    def receive_outsider_reply(self, at_s):
        self._scheduler.run_until(at_s)
        address = self._district.identities["handheld0"].address
        packet = BackbonePacket(PacketType.DATA, address, at_s.to_bytes(2) * 120)
        self._checker.record_uplink_packet("gateway0", packet, is_outbound=False)

    def hand_on_reply(self, sender, recipient):
        packet = self._tag_packet(recipient, self._create_packet("coordinator0", "handheld0", REPLY))
        self._checker.record_uplink_packet(sender, packet, is_outbound=True)

    def transmit_reply(self, at_s, content=REPLY, sender="gateway0", decoder=None):
        self._scheduler.run_until(at_s)
        frame = self._transmit_packet(sender, self._create_packet("coordinator0", "handheld0", content))
        if decoder:
            self._checker.record_reception(decoder, frame)

    def occupy_channel(self, share):
        """Have relay0 transmit for `share` of the first 900 s."""
        frame = bytes(100)
        interval_s = self._scenario.radio.get_airtime_s(len(frame)) / share
        for index in range(int(900 / interval_s)):
            self._scheduler.call_at(index * interval_s, self._checker.record_transmission, "relay0", frame)

    def report_status(self, at_s, queued_bytes=0, refusal_count=0, discard_count=0, limited_count=0):
        self._scheduler.run_until(at_s)
        status = {
            "backbone": {"drops": {"radio_unavailable": refusal_count, "rate_limited": limited_count}},
            "radio": {"queued_bytes": queued_bytes, "packets_dropped": discard_count},
        }
        self._checker.record_status("gateway0", status)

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

    def inject_fault(self, name, fault_type, start_s, end_s, is_disk_lost=False):
        self._scheduler.call_at(start_s, self._context.record_fault, name, fault_type, True)
        if is_disk_lost:
            self._scheduler.call_at(start_s, self._context.record_disk_loss, name)
        self._scheduler.call_at(end_s, self._context.record_fault, name, fault_type, False)

    def inject_flood(self, target, duration_s):
        flood = {"type": "backbone_flood", "at_s": 0, "kind": "data", "rate_per_s": 1}
        flood |= {"target": target, "duration_s": duration_s}
        self._checker.record_flood(parse_event(flood, 0, self._scenario.roles, self._scenario.expiry_s))

    def move_handheld(self, at_s, neighbor, loss=0):
        self._scheduler.run_until(at_s)
        self._context.record_link_change("handheld0", [Link("handheld0", neighbor, 20, loss)])

    def count_outcomes(self, at_s=1000):
        self._scheduler.run_until(at_s)
        self._checker.check_deadlines()
        outcomes = self._checker.count_reply_outcomes()
        assert sum(promise == "P5" for promise, _ in self.violations) == outcomes.get("dropped", 0)
        return outcomes

    def _decode_packet(self, packet):
        return self._channel_packets.get(packet.body, ChannelPacket(packet.body))

    def _create_packet(self, source, destination, content):
        return Packet(PacketKind.MESSAGE, self._addresses[source], self._addresses[destination], content)

    def _tag_packet(self, recipient, packet, alternative_id=None, delivery_id=None):
        body = len(self._channel_packets).to_bytes(8)
        self._channel_packets[body] = ChannelPacket(packet.payload, packet, True, alternative_id, delivery_id)
        return BackbonePacket(PacketType.DATA, self._district.identities[recipient].address, body)

    def _receive_payload(self, gateway, handheld, payload):
        self._receive_radio_packet(
            gateway, payloads.create_outbound_packet(self._addresses[handheld], payload)
        )

    def _receive_radio_packet(self, gateway, packet):
        frame = encode_packet_frame(packet.source, self._addresses[gateway], [packet], is_upward=True)
        self._checker.record_reception(gateway, frame)

    def _transmit_packet(self, sender, packet):
        frame = encode_packet_frame(
            self._addresses[sender], self._addresses["relay0"], [packet], is_upward=False
        )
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


@pytest.mark.parametrize(("second_id", "expected_outcomes"), [(7, {}), (8, {"dropped": 1})])
def test_repeated_delivery_needs_only_one_transmission(script, second_id, expected_outcomes):
    script.receive_reply(0, delivery_id=7)
    script.transmit_reply(1)
    script.receive_reply(2, delivery_id=second_id)
    assert script.count_outcomes() == {"forwarded": 1} | expected_outcomes


@pytest.mark.parametrize(("is_transmitted", "expected_outcome"), [(True, "forwarded"), (False, "dropped")])
def test_wait_in_a_congested_queue_leaves_the_next_gateway_its_time(script, is_transmitted, expected_outcome):
    script.occupy_channel(0.6)
    script.receive_reply(100)
    script.report_status(230, queued_bytes=900)
    script.hand_on_reply("gateway0", "gateway1")
    script.receive_reply(231, gateway="gateway1")
    script.report_status(232)
    if is_transmitted:
        script.transmit_reply(240, sender="gateway1")
    assert script.count_outcomes() == {expected_outcome: 1}


def test_decoded_frame_covers_only_its_own_content(script):
    script.receive_reply(0)
    script.receive_reply(0, OTHER_REPLY)
    script.transmit_reply(1, OTHER_REPLY, decoder="relay0")
    assert script.count_outcomes() == {"forwarded": 1, "dropped": 1}


@pytest.mark.parametrize(
    ("share", "counts", "expected_outcomes"),
    [
        (0.5, {"refusal_count": 2}, {"congested": 2}),
        (0.5, {"refusal_count": 1}, {"congested": 1, "dropped": 1}),
        (0.5, {"discard_count": 2}, {"dropped": 2}),  # They could still have been on time.
        (0.5, {"limited_count": 2}, {"dropped": 2}),  # A member's packet has no airtime limit.
        (0.9, {}, {"dropped": 2}),
        (0.2, {"refusal_count": 2}, {"dropped": 2}),
        (0.2, {"queued_bytes": 2000, "discard_count": 2}, {"dropped": 2}),
    ],
)
def test_congestion_needs_a_busy_channel_and_a_counted_loss_for_each_reply(
    script, share, counts, expected_outcomes
):
    script.occupy_channel(share)
    script.receive_reply(40)
    script.receive_reply(41, OTHER_REPLY)
    script.report_status(60, **counts)
    assert script.count_outcomes() == expected_outcomes


def test_each_discard_explains_one_reply_that_waited_on_a_busy_channel(script):
    script.occupy_channel(0.5)
    script.receive_reply(40)
    script.receive_reply(41, OTHER_REPLY)
    script.report_status(60, queued_bytes=500)
    script.report_status(180, discard_count=1)
    assert script.count_outcomes() == {"congested": 1, "dropped": 1}


@pytest.mark.parametrize(
    ("is_restarted", "later_count", "expected_outcome"),
    [(False, 3, "dropped"), (False, 4, "congested"), (True, 0, "dropped"), (True, 1, "congested")],
)
def test_earlier_refusals_explain_no_drop(script, is_restarted, later_count, expected_outcome):
    script.occupy_channel(0.9)
    script.report_status(10, refusal_count=3)
    if is_restarted:
        script.inject_fault("gateway0", "crash", 15, 20)
    script.receive_reply(40)
    script.report_status(60, refusal_count=later_count)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("repetition_count", "queued_bytes", "expected_outcome"),
    [(1, 100, "undecided"), (1, 0, "dropped"), (0, 100, "dropped")],
)
def test_reply_may_wait_behind_a_lossy_link_but_not_indefinitely(
    script, repetition_count, queued_bytes, expected_outcome
):
    script.receive_reply(0, OTHER_REPLY)
    script.receive_reply(1)
    for index in range(1 + repetition_count):
        script.transmit_reply(2 + 30 * index, OTHER_REPLY)
    script.report_status(60, queued_bytes)
    assert script.count_outcomes(300) == {"forwarded": 1, expected_outcome: 1}
    assert script.count_outcomes() == {"forwarded": 1, "dropped": 1}


def test_retry_does_not_excuse_a_copy_that_never_entered_the_queue(script):
    script.receive_reply(1)
    script.report_status(20)
    script.receive_reply(30)
    script.transmit_reply(31)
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
        script.hand_on_reply("gateway0", "gateway1")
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
        ("relay0", 10, 170, "dropped"),
        ("gateway1", 290, 310, "dropped"),
    ],
)
def test_crash_excuses_only_the_replies_that_it_affects(script, name, start_s, end_s, expected_outcome):
    script.inject_fault(name, "crash", start_s, end_s)
    script.receive_reply(300)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(("has_outage", "expected_outcome"), [(False, "dropped"), (True, "backbone_down")])
def test_reply_that_is_returned_to_its_sender_must_come_back(script, has_outage, expected_outcome):
    script.receive_reply(1)
    script.hand_on_reply("gateway0", "coordinator0")
    if has_outage:
        script.inject_fault("coordinator0", "uplink_outage", 1, 30)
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
        ("handheld0", 60, "dropped"),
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
        script.report_status(401 + 15 * index, limited_count=index + 1)
    assert script.count_outcomes() == {expected_outcome: 14}


def test_retransmissions_on_an_idle_channel_excuse_no_rate_limit(script):
    script.contact_outsider()
    script.receive_reply(390)
    script.transmit_reply(391)
    for index in range(5):
        script.transmit_reply(399 + 15 * index)
        script.receive_outsider_reply(400 + 15 * index)
        script.report_status(401 + 15 * index, limited_count=index + 1)
    assert script.count_outcomes(2000) == {"forwarded": 1, "dropped": 5}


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
