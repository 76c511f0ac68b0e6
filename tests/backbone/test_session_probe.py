import asyncio
import time
from random import Random

import pytest
from support.stock import LOOPBACK_HOST

from ridgemesh.backbone.session import HUB_CHECK_INTERVAL_S
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.daemon.uplink import probe_hub
from ridgemesh.node.config import TcpAddress


@pytest.mark.interop
def test_quiet_stock_hub_answers_repeated_probes(stock):
    address, identity = TcpAddress(LOOPBACK_HOST, stock.start_hub().port), generate_identity(Random(1))
    for _ in range(4):
        next_probe_s = time.monotonic() + HUB_CHECK_INTERVAL_S
        assert asyncio.run(asyncio.wait_for(probe_hub(address, identity), HUB_CHECK_INTERVAL_S))
        time.sleep(max(0, next_probe_s - time.monotonic()))
