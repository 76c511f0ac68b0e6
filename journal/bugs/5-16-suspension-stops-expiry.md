# A suspension stopped every timer

- **Found by** the tester of messaging leads, a model.
- **Symptom.** After a laptop slept for 8 hours, it sent a one-hour order, which became `delivered`.
- **Cause.** `Driver.get_time_s` and its timer followed `CLOCK_MONOTONIC`, which stops in a suspension.
- **Fix.** The driver reads `CLOCK_BOOTTIME`. The event loop's timers still stop, so the driver compares its deadline with that clock every second.
- **Test.** `tests/daemon/test_suspension.py`. The suspension is emulated, also on real processes.
- **Cost.** At most one more wake-up a second, which does not call the node.
