"""Radio frames for tests that script what a node transmits."""

from ridgemesh.radio.wire.frame import TAG_BYTES, Frame, Hop, encode_frame
from ridgemesh.radio.wire.routing_items import Advertisement


def encode_packet_frame(sender, next_hop, packets, is_upward):
    """Return a relay's frame with `packets` and an invalid tag."""
    hops = [Hop(packet, next_hop, is_upward) for packet in packets]
    return encode_frame(Frame(sender, hops, advertisement=Advertisement())) + bytes(TAG_BYTES)
