import asyncio

import pytest

from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler


@pytest.mark.parametrize(("stall_start_s", "expected_share"), [(None, 0), (20, 0), (150, 0.099)])
def test_only_a_stall_after_the_warmup_counts_as_late(stall_start_s, expected_share):
    async def measure_share():
        loop, clock_s = asyncio.get_running_loop(), 0
        loop.time = lambda: clock_s
        scheduler = RealTimeScheduler(end_s=200, warmup_s=100)
        for time_s in range(200):
            scheduler.call_at(time_s, lambda: None)
        scheduler.start_clock()
        for clock_s in range(201):
            if stall_start_s is None or not stall_start_s <= clock_s < stall_start_s + 10:
                scheduler.advance_clock()
        return scheduler.late_share

    assert asyncio.run(measure_share()) == pytest.approx(expected_share)
