"""A host's suspension advances `CLOCK_BOOTTIME`, but not the event loop's clock."""

import asyncio
import math
import time
from random import Random

from ridgemesh.daemon.driver import Driver


class DeadlineNode:
    def __init__(self, deadline_s):
        self.deadline_s = deadline_s
        self.expired = asyncio.Event()

    def get_timer(self):
        return math.inf if self.expired.is_set() else self.deadline_s

    def handle_timer(self, now_s):
        if now_s >= self.deadline_s:
            self.expired.set()


def test_deadline_that_passed_during_a_suspension_is_handled_without_any_input(monkeypatch):
    read_clock_s = time.clock_gettime

    def read_resumed_clock_s(clock_id):
        return read_clock_s(clock_id) + (8 * 3600 if clock_id == time.CLOCK_BOOTTIME else 0)

    async def suspend_host():
        driver = Driver(Random(1))
        node = DeadlineNode(driver.get_time_s() + 3600)
        driver.start_node(node)
        monkeypatch.setattr(time, "clock_gettime", read_resumed_clock_s)
        assert driver.get_time_s() > node.deadline_s
        await asyncio.wait_for(node.expired.wait(), 30)

    asyncio.run(suspend_host())
