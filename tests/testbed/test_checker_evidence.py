"""The limits of the evidence that clears a reply in the P5 check, with scripted frames and statuses."""

from random import Random

import pytest
from support.simulation import create_scenario_document

from ridgemesh.backbone.member_packet import MemberPacket, MemberPacketCodec
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core.arena import Arena
from ridgemesh.radio import frame, payloads
from ridgemesh.radio.authentication import FrameAuthenticator
from ridgemesh.radio.beacon import Beacon, encode_beacon
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.queue import compute_digest
from ridgemesh.testbed.checker.boundary import BoundaryChecker
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.district import create_district
from ridgemesh.testbed.scenario import parse_scenario
from ridgemesh.testbed.scheduler import VirtualScheduler

REPLY, OTHER_REPLY = b"first reply", b"second answer"


class Script:
    """What the checker observes after handheld0 has written to coordinator0 through gateway0."""

    def __init__(self):
        scenario = parse_scenario(create_scenario_document(gateway_count=2, relay_count=1))
        self._district = create_district(scenario)
        self._addresses = self._district.short_addresses
        self._scheduler = VirtualScheduler()
        self._violations = []
        self._context = CheckContext(
            scenario, self._district, self._scheduler, lambda *args: self._violations.append(args)
        )
        self._checker = BoundaryChecker(self._context)
        request = self._create_packet("handheld0", "coordinator0", b"request")
        hop = frame.Hop(request, self._addresses["gateway0"], is_upward=True)
        self._receive_frame("handheld0", frame.encode_hop(hop, request.source, None))
        self._checker.record_uplink_packet(
            "gateway0", self._tag_packet("gateway0", request), is_outbound=True
        )

    def receive_reply(self, at_s, content=REPLY, gateway="gateway0", handheld="handheld0"):
        self._scheduler.run_until(at_s)
        packet = self._tag_packet("coordinator0", self._create_packet("coordinator0", handheld, content))
        self._checker.record_uplink_packet(gateway, packet, is_outbound=False)

    def forward_reply(self, sender, recipient, content=REPLY):
        packet = BackbonePacket(PacketType.DATA, self._district.identities[recipient].address, content)
        self._checker.record_uplink_packet(sender, packet, is_outbound=True)
        self._checker.record_uplink_packet(recipient, packet, is_outbound=False)

    def transmit_replies(self, at_s, contents=(REPLY,), is_in_slot=False):
        self._scheduler.run_until(at_s)
        items = frame.encode_control(frame.ControlType.DOWN_SLOT, b"\0") if is_in_slot else b""
        for packet in map(self._create_reply, contents):
            hop = frame.Hop(packet, packet.destination, is_upward=False)
            items += frame.encode_hop(hop, self._addresses["gateway0"], None)
        self._checker.record_transmission("gateway0", self._create_frame("gateway0", items))

    def receive_ack(self, at_s, content=REPLY, sender="handheld0"):
        self._scheduler.run_until(at_s)
        ack = compute_digest(self._create_reply(content), is_upward=False)[: frame.ACK_BYTES]
        self._receive_frame(sender, frame.encode_acks([ack]))

    def report_status(self, at_s, queued_contents, refusal_count=0):
        self._scheduler.run_until(at_s)
        status = {
            "backbone": {"drops": {"radio_unavailable": refusal_count}},
            "radio": {"queued_payload_suffixes": [content[-8:].hex() for content in queued_contents]},
        }
        self._checker.record_status("gateway0", status)

    def forward_path_response(self, requester):
        """Return the violations after `requester` asks gateway1, and gateway0 answers handheld0."""
        target, source = self._district.identities["coordinator0"], self._addresses[requester]
        request = payloads.create_outbound_packet(source, payloads.PathRequest(target.address))
        item = frame.encode_hop(frame.Hop(request, self._addresses["gateway1"], True), source, None)
        self._checker.record_reception("gateway1", self._create_frame(requester, item))
        address = self._district.identities["gateway0"].address
        packet = BackbonePacket(PacketType.DATA, address, target.public_key)
        self._checker.record_uplink_packet("gateway0", packet, is_outbound=False)
        handheld = self._addresses["handheld0"]
        response = payloads.create_inbound_packet(handheld, payloads.PathResponse(target.public_key))
        item = frame.encode_hop(frame.Hop(response, handheld, False), self._addresses["gateway0"], None)
        self._checker.record_transmission("gateway0", self._create_frame("gateway0", item))
        return [promise for promise, _, _ in self._violations]

    def restart_gateway(self, at_s):
        self._scheduler.run_until(at_s)
        self._context.record_fault("gateway0", "crash", is_active=False)

    def lose_every_copy(self, at_s):
        self._scheduler.run_until(at_s)
        for name in "gateway0", "gateway1":
            self._context.record_disk_loss(name)
            self._context.record_fault(name, "crash", is_active=False)

    def relay_message(self, at_s, gateway_beacon, relay_beacon):
        self._scheduler.run_until(at_s)
        own, other = (
            frame.encode_control(frame.ControlType.BEACON, encode_beacon(beacon))
            for beacon in (gateway_beacon, relay_beacon)
        )
        self._checker.record_transmission("gateway0", self._create_frame("gateway0", own))
        hop = frame.Hop(
            self._create_packet("handheld0", "coordinator0", b"x"), self._addresses["gateway0"], True
        )
        self._receive_frame("relay0", other + frame.encode_hop(hop, self._addresses["relay0"], None))

    def attach_handheld(self, at_s, gateway_beacon, timebase_id):
        self._scheduler.run_until(at_s)
        item = frame.encode_control(frame.ControlType.BEACON, encode_beacon(gateway_beacon))
        self._checker.record_transmission("gateway0", self._create_frame("gateway0", item))
        packet = self._create_packet("handheld0", "coordinator0", b"x")
        item = frame.encode_hop(frame.Hop(packet, self._addresses["gateway0"], True), packet.source, None)
        clock = MeshClock(Random(0), True, at_s)
        clock.adopt_timebase(timebase_id, gateway_beacon.mesh_time_s, at_s)
        authenticator = FrameAuthenticator(self._district.district_key, clock, Arena(4096), 1)
        sealed = authenticator.seal_frame(frame.encode_header(packet.source, 0) + item, at_s)
        self._checker.record_reception("gateway0", sealed)

    def count_outcomes(self):
        self._scheduler.run_until(1000)
        outcomes = self._checker.count_reply_outcomes()
        assert sum(promise == "P5" for promise, _, _ in self._violations) == outcomes.get("dropped", 0)
        return outcomes

    def _create_packet(self, source, destination, content):
        return Packet(PacketKind.MESSAGE, self._addresses[source], self._addresses[destination], content)

    def _create_reply(self, content):
        return self._create_packet("coordinator0", "handheld0", content)

    def _tag_packet(self, origin, packet):
        codec = MemberPacketCodec(self._district.district_key, self._addresses[origin], Random(0))
        address = self._district.roster.get_member(packet.destination).address
        body = codec.encode_packet(address, MemberPacket(False, packet.source, packet.payload), 0)
        return BackbonePacket(PacketType.DATA, address, body)

    def _create_frame(self, sender, items):
        return frame.encode_header(self._addresses[sender], 0) + items + bytes(frame.TAG_BYTES)

    def _receive_frame(self, sender, items):
        self._checker.record_reception("gateway0", self._create_frame(sender, items))


@pytest.fixture
def script():
    return Script()


def get_retry_outcomes(is_covered):
    return {"forwarded": 2} if is_covered else {"forwarded": 1, "dropped": 1}


@pytest.mark.parametrize(
    ("ack", "is_covered"),
    [
        ({"at_s": 38}, True),
        ({"at_s": 38, "sender": "handheld1"}, False),
        ({"at_s": 38, "content": OTHER_REPLY}, False),
        (None, False),
    ],
)
def test_untransmitted_retry_needs_the_ack_of_its_earlier_copy(script, ack, is_covered):
    script.receive_reply(0)
    script.transmit_replies(1)
    script.receive_reply(35)
    if ack:
        script.receive_ack(**ack)
    assert script.count_outcomes() == get_retry_outcomes(is_covered)


@pytest.mark.parametrize(("ack_time_s", "is_covered"), [(155, True), (165, False)])
def test_ack_must_be_recent_enough_to_answer_the_transmission(script, ack_time_s, is_covered):
    script.receive_reply(0)
    script.transmit_replies(1)
    script.receive_reply(100)
    script.receive_ack(ack_time_s)
    assert script.count_outcomes() == get_retry_outcomes(is_covered)


@pytest.mark.parametrize("is_ack_repeated", [False, True])
def test_ack_does_not_cover_a_later_retry(script, is_ack_repeated):
    script.receive_reply(0)
    script.transmit_replies(1)
    script.receive_ack(30)
    script.receive_reply(35)
    if is_ack_repeated:
        script.receive_ack(38)
    assert script.count_outcomes() == get_retry_outcomes(is_covered=False)


@pytest.mark.parametrize("is_in_slot", [False, True])
def test_ack_covers_the_whole_frame_only_in_a_slot(script, is_in_slot):
    script.receive_reply(0)
    script.transmit_replies(1, [OTHER_REPLY, REPLY], is_in_slot)
    script.receive_reply(35)
    script.receive_ack(38, OTHER_REPLY)
    assert script.count_outcomes() == get_retry_outcomes(is_covered=is_in_slot)


def test_ack_does_not_cover_content_that_was_never_transmitted(script):
    script.receive_reply(0)
    script.receive_ack(5)
    assert script.count_outcomes() == {"dropped": 1}


@pytest.mark.parametrize(
    ("age_s", "queued_contents", "expected_outcome"),
    [(65, [REPLY], "queued"), (65, [], "dropped"), (80, [], "expired")],
)
def test_queued_reply_must_stay_queued(script, age_s, queued_contents, expected_outcome):
    script.receive_reply(0)
    script.report_status(age_s - 60, [REPLY])
    script.report_status(age_s, queued_contents)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(
    ("earlier_count", "refusal_count", "expected_outcome"),
    [(6, 1, "congested"), (6, 0, "dropped"), (5, 1, "dropped")],
)
def test_stalled_backlog_explains_only_a_counted_refusal(
    script, earlier_count, refusal_count, expected_outcome
):
    contents = [bytes([index]) * 100 for index in range(6)]
    script.report_status(0, [])
    for index, content in enumerate([*contents[:earlier_count], REPLY, *contents[earlier_count:]]):
        script.receive_reply(1 + index, content)
    script.report_status(60, contents, refusal_count)
    assert script.count_outcomes() == {"queued": 6, expected_outcome: 1}


@pytest.mark.parametrize(
    ("ack_time_s", "refusal_count", "expected_outcome"),
    [(20, 1, "congested"), (20, 0, "dropped"), (5, 1, "dropped")],
)
def test_unacknowledged_packets_are_backlog(script, ack_time_s, refusal_count, expected_outcome):
    contents = [bytes([index]) * 100 for index in range(6)]
    script.report_status(0, [])
    script.transmit_replies(1, contents, is_in_slot=True)
    events = {
        10: lambda: script.receive_reply(10),
        ack_time_s: lambda: script.receive_ack(ack_time_s, contents[0]),
    }
    for time_s in sorted(events):
        events[time_s]()
    script.report_status(60, [], refusal_count)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize("is_transmitted", [False, True])
def test_reply_from_the_path_owner_must_leave_the_serving_gateway(script, is_transmitted):
    script.receive_reply(0, gateway="gateway1")
    script.forward_reply("gateway1", "gateway0")
    if is_transmitted:
        script.transmit_replies(1)
    assert script.count_outcomes() == {"forwarded" if is_transmitted else "dropped": 1}


@pytest.mark.parametrize(("requester", "expected_violations"), [("handheld0", []), ("handheld1", ["P4"])])
def test_path_response_from_a_peer_needs_a_request_by_its_recipient(script, requester, expected_violations):
    assert script.forward_path_response(requester) == expected_violations


@pytest.mark.parametrize(
    ("changes", "expected_outcome"),
    [({}, "dropped"), ({"has_uplink": False}, "no_replica"), ({"timebase_id": b"next"}, "no_replica")],
)
def test_lost_entry_must_return_with_a_frame_that_the_gateway_can_use(script, changes, expected_outcome):
    beacon = Beacon(b"base", 0, 1, 0, 0, True, False, False, (), (bytes(4),), False)
    script.lose_every_copy(1)
    script.relay_message(2, beacon._replace(**changes), beacon)
    script.receive_reply(3)
    assert script.count_outcomes() == {expected_outcome: 1}


@pytest.mark.parametrize(("earlier_count", "later_count"), [(3, 0), (0, 1)])
def test_backlog_from_before_a_restart_explains_no_drop(script, earlier_count, later_count):
    contents = [bytes([index]) * 100 for index in range(6)]
    script.report_status(0, [], earlier_count)
    script.transmit_replies(1, contents, is_in_slot=True)
    script.restart_gateway(5)
    script.receive_reply(10)
    script.receive_ack(20, contents[0])
    script.report_status(60, [], later_count)
    assert script.count_outcomes() == {"dropped": 1}


@pytest.mark.parametrize(("later_count", "expected_outcome"), [(0, "dropped"), (1, "congested")])
def test_counter_reset_is_no_refusal(script, later_count, expected_outcome):
    contents = [bytes([index]) * 100 for index in range(6)]
    script.report_status(0, [], refusal_count=3)
    script.restart_gateway(5)
    script.transmit_replies(8, contents, is_in_slot=True)
    script.receive_reply(10)
    script.receive_ack(20, contents[0])
    script.report_status(60, [], later_count)
    assert script.count_outcomes() == {expected_outcome: 1}


def test_packets_from_the_path_owner_are_backlog_without_a_contact(script):
    contents = [bytes([index]) * 100 for index in range(6)]
    script.report_status(0, [])
    for content in contents:
        script.receive_reply(1, content, "gateway1", "handheld1")
        script.forward_reply("gateway1", "gateway0", content)
    script.receive_reply(10)
    script.report_status(60, contents, 1)
    assert script.count_outcomes() == {"congested": 1}


def test_return_to_the_uplink_covers_no_later_copy(script):
    script.receive_reply(1)
    script.forward_reply("gateway0", "gateway1")
    script.receive_reply(2)
    assert script.count_outcomes() == {"forwarded": 1, "dropped": 1}


@pytest.mark.parametrize(("timebase_id", "expected_outcome"), [(b"base", "dropped"), (b"past", "no_replica")])
def test_lost_entry_must_return_with_a_handheld_frame_of_the_same_timebase(
    script, timebase_id, expected_outcome
):
    script.lose_every_copy(1)
    script.attach_handheld(2, Beacon(b"base", 0, 1, 0, 0, True, False, False, (), (bytes(4),)), timebase_id)
    script.receive_reply(3)
    assert script.count_outcomes() == {expected_outcome: 1}
