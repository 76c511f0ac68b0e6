"""Records routine traffic beside an SOS that no coordinator can prove, and then restarts every gateway.

    python benchmarks/client_check/record_emergency.py OUTPUT_DIRECTORY --seed 1 --sos-count 1
    python benchmarks/client_check/check.py OUTPUT_DIRECTORY

`--sos-count 0` is the control run.
"""

import asyncio
from random import Random

from record import WARMUP_S, Workload, main

PROBE_INTERVAL_S = 20


class EmergencyWorkload(Workload):
    EMERGENCY_SHARE = 0  # A second handheld's emergency would end the pause of routine frames.

    async def send_probes(self, end_s):
        random = Random(f"{self.options.seed}/probes")
        while (time_s := self.get_time_s()) < end_s:
            sender, recipient, other = random.sample(self.list_running_names("handheld"), 3)
            outsider, text = random.choice(self.list_names("outsider")), f"Probe at {time_s:.0f}"
            self.start_task(self.send_message(sender, recipient, text=text))
            self.start_task(self.exchange_outsider_messages(other, outsider, text))
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def restart_when_running(self, name):
        while name in self.faulty_names:
            await asyncio.sleep(0.1)
        await self.inject_fault(name, "crash", 3)

    async def run_shifts(self):
        first, second, *others = coordinators = self.list_names("coordinator")
        shift_s = self.options.shift_s
        await self.end_duty(self.silent_name, "empty")
        senders = self.random.sample(self.list_running_names("handheld"), self.options.sos_count)
        self.sos_senders.update(senders)
        await self.sleep_until(WARMUP_S - 20)
        for name in coordinators:
            await self.end_duty(name)
        await self.sleep_until(WARMUP_S)
        for name in senders:
            await self.clients.post_request(name, "/sos", text="Injury", idempotency_key=self.create_key())
        await self.send_probes(WARMUP_S + 1.5 * shift_s)
        await self.sleep_until(WARMUP_S + 2 * shift_s)
        self.start_duty(first)
        await self.sleep_until(WARMUP_S + 3 * shift_s)
        await self.end_duty(first)
        # The gateways lose their copies, so only the sender can tell the next coordinator.
        await asyncio.gather(*map(self.restart_when_running, self.list_names("gateway")))
        self.start_duty(second)
        await asyncio.sleep(shift_s)
        for name in first, *others:
            self.start_duty(name)


if __name__ == "__main__":
    main(EmergencyWorkload, __doc__)
