import os
import signal
import subprocess
import sys
import time

import pytest
from support.processes import TIMEOUT_S

from ridgemesh.daemon.watchdog import WATCHDOG_SIGNAL

PROGRAM = """
import asyncio, os, signal, time
from ridgemesh.daemon.watchdog import run_watchdog

async def run_statement():
    with run_watchdog(timeout_s=1):
        {statement}
        await asyncio.sleep(1.5)

asyncio.run(run_statement())
"""


def start_program(statement):
    command = [sys.executable, "-c", PROGRAM.format(statement=statement)]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize(
    "statement", ["time.sleep(60)", "sum(range(10**10))"], ids=["blocked", "native_loop"]
)
def test_stalled_process_is_ended_with_its_stack(statement):
    process = start_program(statement)
    _, log = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == -WATCHDOG_SIGNAL
    assert "run_statement" in log


def test_paused_process_survives():
    process = start_program("os.kill(os.getpid(), signal.SIGSTOP)")
    os.waitpid(process.pid, os.WUNTRACED)
    time.sleep(2.5)
    process.send_signal(signal.SIGCONT)
    process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0
