import asyncio
from contextlib import ExitStack

import pytest

from ridgemesh.testbed.cluster.worker import MethodProxy, Worker
from ridgemesh.testbed.sim.scheduler import VirtualScheduler


class CallLog:
    def __init__(self, scheduler):
        self._scheduler, self._calls = scheduler, []
        self.part = self

    def record_call(self, value, delay_s=None):
        self._calls.append((self._scheduler.now_s, value))
        if delay_s is not None:
            self._scheduler.call_at(self._scheduler.now_s + delay_s, self.record_call, "timer")

    def list_calls(self):
        return self._calls


async def run_worker(send_calls):
    scheduler = VirtualScheduler()
    worker = Worker(CallLog, scheduler)
    with ExitStack() as resources:
        await worker.start_process(resources)
        send_calls(scheduler, MethodProxy(worker.send_call, "part"))
        worker.send_last_call("list_calls")
        return await worker.receive_result()


def test_calls_and_timers_keep_their_scenario_times():
    def send_calls(scheduler, proxy):
        for time_s, delay_s in (1, 2), (5, None):
            scheduler.run_until(time_s)
            proxy.record_call(b"call", delay_s=delay_s)

    assert asyncio.run(run_worker(send_calls)) == [(1, b"call"), (3, "timer"), (5, b"call")]


def test_exception_in_the_child_gives_no_result():
    with pytest.raises(RuntimeError, match="without a result"):
        asyncio.run(run_worker(lambda _, proxy: proxy.unknown_method()))
