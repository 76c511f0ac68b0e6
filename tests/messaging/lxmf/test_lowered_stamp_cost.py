"""An outsider lowers a stamp cost that was above the limit."""

import pytest

from ridgemesh.backbone.announce import create_announce, encode_app_data
from ridgemesh.core import payloads
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.radio.translation import create_path_announce


class MockClient:
    """Answers lookups, and counts all other packets."""

    def __init__(self, network, sender, stamp_cost):
        self.identity, self.stamp_cost, self.packet_count = generate_identity(network.random), stamp_cost, 0
        self._messenger = sender.messenger
        network.transmit_packet = lambda packet: network.call_later(2, self._receive_packet, packet)

    def _receive_packet(self, packet, now_s):
        if isinstance(payloads.parse_payload(packet), payloads.PathRequest):
            announce = create_announce(self.identity, int(now_s), encode_app_data("Desk", self.stamp_cost))
            self._messenger.receive_payload(create_path_announce(announce.to_packet()), now_s)
        else:
            self.packet_count += 1


@pytest.mark.parametrize(("is_emergency", "interval_s"), [(False, 120), (True, 120), (True, 7200)])
def test_new_text_is_sent_after_an_excessive_stamp_cost_is_lowered(network, sender, is_emergency, interval_s):
    client = MockClient(network, sender, stamp_cost=20)
    sender.send_message(client, "Radio check", expiry_s=60)
    network.advance_time(interval_s)
    client.stamp_cost = 2
    sender.send_message(client, "Send the helicopter", is_emergency=is_emergency)
    network.advance_time(3500 if is_emergency else 600)
    assert client.packet_count
