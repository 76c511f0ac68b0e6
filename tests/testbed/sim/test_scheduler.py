import math
from itertools import count
from random import Random

from ridgemesh.testbed.sim.scheduler import VirtualScheduler


def test_callbacks_run_in_order_of_time_and_then_of_addition():
    random, scheduler, sequence = Random(1), VirtualScheduler(), count()
    scheduled, executed = [], []

    def schedule_callback():
        delay_s = random.choice([0, 0.25, 1, random.random() / 10, 100 * random.random()])
        scheduled.append((scheduler.now_s + delay_s, next(sequence)))
        scheduler.call_at(scheduled[-1][0], run_callback, scheduled[-1][1])

    def run_callback(index):
        executed.append((scheduler.now_s, index))
        if random.random() < 0.8:
            schedule_callback()

    for end_s in range(500):
        schedule_callback()
        scheduler.run_until(end_s)
        assert executed == sorted(entry for entry in scheduled if entry[0] <= end_s)
    scheduler.run_until(10**6)
    assert executed == sorted(scheduled)
    assert scheduler.find_next_time_s() == math.inf
