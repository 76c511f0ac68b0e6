"""Hypothesis strategies for values that the radio's codecs represent exactly."""

from hypothesis import strategies as st

from ridgemesh.radio.wire import routing_items
from ridgemesh.radio.wire.addresses import ADDRESS_MASK
from ridgemesh.radio.wire.routing_items import Advertisement, Beacon, SequenceRequest


def draw_multiple(step, count_min, count_max):
    return st.integers(count_min, count_max).map(lambda count: count * step)


_BOUNDARY_ADDRESSES = 1, 222, 223, 224, 256, ADDRESS_MASK - 1, ADDRESS_MASK  # Of the compact encoding.
addresses = st.sampled_from(_BOUNDARY_ADDRESSES) | st.integers(1, ADDRESS_MASK)
address_lists = st.lists(addresses, max_size=4).map(tuple)
four_bytes = st.binary(min_size=4, max_size=4)
advertisements = st.builds(
    Advertisement,
    st.booleans(),
    draw_multiple(0.25, 0, 127),
    draw_multiple(0.5, 0, 15),
    draw_multiple(0.05, 0, 14),
    st.none(),
) | st.builds(
    Advertisement,
    st.booleans(),
    st.just(31.75),
    draw_multiple(0.5, 0, 15),
    st.just(0),
    st.integers(0, routing_items.SEQUENCE_CODE_COUNT - 1),
)
beacons = st.builds(
    Beacon,
    four_bytes,
    draw_multiple(0.25, 0, 2**32 - 1),
    draw_multiple(routing_items.UPTIME_STEP_S, 0, 255),
    draw_multiple(routing_items.INTERVAL_STEP_S, 1, 255),
    st.integers(0, 255),
    addresses,
    st.binary(max_size=routing_items.DEPTH_MAX - 1),
    address_lists,
    st.lists(four_bytes, max_size=5).map(tuple),
    st.booleans(),
    st.booleans(),
    st.integers(0, routing_items.SEQUENCE_AGE_MAX_S),
    st.none() | st.builds(SequenceRequest, addresses, st.integers(0, routing_items.REQUEST_AGE_MAX_S)),
    st.booleans(),
)
