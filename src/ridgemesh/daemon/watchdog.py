"""Ends the process when its event loop stalls.

Neither detector reads the wall clock, so a process that was stopped or suspended is not ended when it
resumes. A thread counts consecutive heartbeats that the loop leaves unanswered; a pause freezes the
thread too and costs at most one. A kernel timer on CPU time covers native code that spins while holding
the interpreter lock, when the thread cannot run.
"""

import asyncio
import faulthandler
import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

WATCHDOG_SIGNAL = signal.SIGVTALRM
MISSED_HEARTBEAT_COUNT_MAX = 6


@contextmanager
def run_watchdog(timeout_s: float) -> Iterator[None]:
    """Print all stacks and terminate by `WATCHDOG_SIGNAL` if the running loop stalls for `timeout_s`."""
    loop = asyncio.get_running_loop()
    stop_requested = threading.Event()
    heartbeat_answered = threading.Event()

    def answer_heartbeat() -> None:
        if not stop_requested.is_set():
            heartbeat_answered.set()
            signal.setitimer(signal.ITIMER_VIRTUAL, timeout_s)

    def monitor_loop() -> None:
        missed_count = 0
        while not stop_requested.wait(timeout_s / MISSED_HEARTBEAT_COUNT_MAX):
            if heartbeat_answered.is_set():
                missed_count = 0
                heartbeat_answered.clear()
                loop.call_soon_threadsafe(answer_heartbeat)
            else:
                missed_count += 1
            if missed_count > MISSED_HEARTBEAT_COUNT_MAX:
                faulthandler.unregister(WATCHDOG_SIGNAL)  # Printing the stacks blocked on a full stderr.
            if missed_count >= MISSED_HEARTBEAT_COUNT_MAX:
                os.kill(os.getpid(), WATCHDOG_SIGNAL)

    signal.signal(WATCHDOG_SIGNAL, signal.SIG_DFL)
    faulthandler.register(WATCHDOG_SIGNAL, file=2, chain=True)
    answer_heartbeat()
    thread = threading.Thread(target=monitor_loop, name="watchdog", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_requested.set()
        thread.join()
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        faulthandler.unregister(WATCHDOG_SIGNAL)
