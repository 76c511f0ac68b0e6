from contextlib import closing

import pytest
from support.hubs import ListeningHarness, StockHarness, VirtualHarness
from support.stock import StockNetwork


@pytest.fixture
def stock(tmp_path):
    with closing(StockNetwork(tmp_path)) as network:
        yield network


@pytest.fixture(params=["ours", pytest.param("stock", marks=pytest.mark.interop)])
def hub(request, stock):
    """A harness for our hub in virtual time, and one for a stock hub in real time."""
    if request.param == "ours":
        yield VirtualHarness()
        return
    harness = StockHarness(stock.start_hub()) if request.param == "stock" else ListeningHarness()
    with closing(harness):
        yield harness
