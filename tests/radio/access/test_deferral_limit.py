"""The longest time for which an RNode handheld withholds routine frames."""

import math
from dataclasses import replace
from unittest.mock import Mock

import pytest
from support.radio_context import FIRST_HANDHELD, create_context

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.modem import Modem
from ridgemesh.testbed.report.summary import ON_TIME_LIMIT_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the deferral lasts up to 600 s")
def test_congested_handheld_may_transmit_again_in_time():
    context = replace(create_context(FIRST_HANDHELD), parameters=RadioParameters(csma_slot_s=0.1))
    modem = Modem(context, Mock(), None, lambda: math.inf)
    for index in range(6):
        now_s = modem.timeout_s if index else 0
        modem.finish_frame(False)
        modem.transmit_frame(bytes([index]) * 30, 127, 6, now_s)
    assert modem.timeout_s - now_s < ON_TIME_LIMIT_S
