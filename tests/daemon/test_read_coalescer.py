"""The rates at which uplink reads are batched."""

from unittest.mock import Mock

import pytest

from ridgemesh.daemon.read_coalescer import INTERVAL_S, ReadCoalescer


@pytest.mark.parametrize(("packets_per_s", "is_pause_expected"), [(5, False), (300, True), (30_000, False)])
def test_only_a_moderate_rate_pauses_and_each_pause_ends(packets_per_s, is_pause_expected):
    transport, loop = Mock(), Mock()
    loop.time = (index / packets_per_s for index in range(packets_per_s + 1)).__next__
    coalescer = ReadCoalescer(transport, loop)
    for _ in range(packets_per_s):
        coalescer.record_read(200)
    assert transport.pause_reading.called == is_pause_expected
    expected_calls = [(INTERVAL_S, transport.resume_reading)] * transport.pause_reading.call_count
    assert [call.args for call in loop.call_later.call_args_list] == expected_calls


def test_slow_reader_with_a_backlog_is_not_paused():
    transport, loop = Mock(), Mock()
    loop.time = (index / 4 for index in range(9)).__next__
    coalescer = ReadCoalescer(transport, loop)
    for _ in range(8):
        coalescer.record_read(16_384, is_full=True)
    assert not transport.pause_reading.called
