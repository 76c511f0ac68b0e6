"""Radio frames for tests that script what a node transmits."""

from ridgemesh.radio.frame import TAG_BYTES, Hop, encode_header, encode_hop, parse_frame


def encode_packet_frame(sender, next_hop, packets, is_upward):
    """Return a frame with `packets` and an invalid tag."""
    items = b"".join(encode_hop(Hop(packet, next_hop, is_upward), sender, None) for packet in packets)
    return encode_header(sender, 0) + items + bytes(TAG_BYTES)


def create_frame(sender, *items, sequence=0, tag=bytes(TAG_BYTES)):
    """Return the parsed frame that has the encoded `items`."""
    return parse_frame(encode_header(sender, sequence) + b"".join(items) + tag)
