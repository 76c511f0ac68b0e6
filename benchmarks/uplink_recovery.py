"""Prints how long a session needs to become ready at a stock hub on loopback, after each kind of fault."""

import sys
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.hubs import SessionDriver, StockHarness
from support.stock import StockNetwork


def print_recovery_time(label, harness, driver):
    start_s = harness.now_s
    is_tunnel_restored = driver.wait_for_reports(len(driver.restoration_reports) + 1)[-1]
    print(f"{label:<18}{harness.now_s - start_s:.1f} s, {is_tunnel_restored=}")


def measure_recovery_times(stock_hub):
    with closing(StockHarness(stock_hub)) as harness:
        driver = SessionDriver(harness)
        print_recovery_time("first connection", harness, driver)
        driver.reset_connection()
        print_recovery_time("connection reset", harness, driver)
        for label, is_graceful in ("hub killed", False), ("hub stopped", True):
            stock_hub.stop_process(is_graceful)
            stock_hub.start_process()
            print_recovery_time(label, harness, driver)


if __name__ == "__main__":
    with TemporaryDirectory() as directory, closing(StockNetwork(Path(directory))) as stock:
        for _ in range(3):
            measure_recovery_times(stock.start_hub())
