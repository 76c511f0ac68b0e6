"""Stock rns 0.9.3 hubs and lxmf 0.6.2 clients as subprocesses on loopback.

Within `closing(StockNetwork(directory)) as stock`, call `stock.start_client(stock.start_hub().port)`.
"""

import json
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from support.processes import reserve_port

LOOPBACK_HOST = "127.0.0.1"
DEBUG_LOG_LEVEL = 6
POLL_INTERVAL_S = 0.05


def format_interface(name, **settings):
    return f"[[{name}]]\nenabled = Yes\n" + "".join(f"{key} = {value}\n" for key, value in settings.items())


def format_client_interface(port, has_ingress_control=True):
    return format_interface(
        "uplink",
        type="TCPClientInterface",
        target_host=LOOPBACK_HOST,
        target_port=port,
        ingress_control="Yes" if has_ingress_control else "No",
    )


class StockProcess:
    """A running `stock_peer.py`. `address` is a hub's transport id or a client's LXMF address."""

    def __init__(self, directory, interfaces, client_options=None, log_level=DEBUG_LOG_LEVEL):
        self.directory = directory
        self._client_options = client_options
        directory.mkdir(parents=True)
        (directory / "config").write_text(
            f"[reticulum]\nenable_transport = {client_options is None}\nshare_instance = No\n"
            f"[logging]\nloglevel = {log_level}\n[interfaces]\n{interfaces}"
        )

    def start_process(self):
        self.events = []
        script_path = Path(__file__).with_name("stock_peer.py")
        self._process = subprocess.Popen(
            [sys.executable, "-P", script_path, self.directory, json.dumps(self._client_options)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.process_id = self._process.pid
        self._reader = threading.Thread(target=self._read_events, daemon=True)
        self._reader.start()
        self.address = bytes.fromhex(self.wait_for_event("ready", timeout_s=60)["address"])

    def stop_process(self, is_graceful=False):
        if is_graceful:
            self._process.terminate()
        else:
            self._process.kill()
        self._process.wait(timeout=30)
        self._process.stdin.close()
        self._reader.join()

    def find_events(self, event, **expected_values):
        expected_items = {"event": event, **expected_values}.items()
        return [candidate for candidate in self.events if expected_items <= candidate.items()]

    def wait_for_event(self, event, timeout_s=30, advance_time=time.sleep, **expected_values):
        """Remove and return the first `event` that has `expected_values`."""
        deadline_s = time.monotonic() + timeout_s
        while not (matches := self.find_events(event, **expected_values)):
            assert self._process.poll() is None, f"stock peer exited; see {self.directory / 'logfile'}"
            assert time.monotonic() < deadline_s, (
                f"no {event} {expected_values} in {timeout_s=}: {self.events}"
            )
            advance_time(POLL_INTERVAL_S)
        self.events.remove(matches[0])
        return matches[0]

    def _read_events(self):
        with self._process.stdout as output:
            for line in output:
                if line.startswith("{"):
                    self.events.append(json.loads(line))

    def _call_method(self, method_name, **arguments):
        print(json.dumps([method_name, arguments]), file=self._process.stdin, flush=True)


class StockHub(StockProcess):
    """A transport node with a default TCP server, chained to the hub at `upstream_port` if one is given."""

    def __init__(self, directory, port, upstream_port=None, log_level=DEBUG_LOG_LEVEL):
        self.port = port
        interfaces = format_interface(
            "server", type="TCPServerInterface", listen_ip=LOOPBACK_HOST, listen_port=self.port
        )
        if upstream_port is not None:
            interfaces += format_client_interface(upstream_port)
        super().__init__(directory, interfaces, log_level=log_level)


class StockClient(StockProcess):
    """An LXMF client. Its events are `received`, `delivered` and `failed`, each with `content`."""

    def __init__(self, directory, hub_port, display_name="Stock", stamp_cost=None, has_ingress_control=True):
        interfaces = format_client_interface(hub_port, has_ingress_control)
        super().__init__(directory, interfaces, {"display_name": display_name, "stamp_cost": stamp_cost})

    def send_announce(self):
        self._call_method("send_announce")

    def report_path(self, address, advance_time=time.sleep):
        """Return the client's `has_path` and `display_name` for `address`, without a path request."""
        self._call_method("report_path", address=address.hex())
        return self.wait_for_event("path", advance_time=advance_time)

    def has_reply_link(self, address):
        """Return whether `address` has opened a link to the client and identified itself."""
        self._call_method("report_reply_link", address=address.hex())
        return self.wait_for_event("reply_link")["has_link"]

    def resolve_path(self, address, timeout_s=30, advance_time=time.sleep):
        """Request a path every 2 s until the client has one, and return the announced display name."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            report = self.report_path(address, advance_time)
            if report["has_path"]:
                return report["display_name"]
            assert time.monotonic() < deadline_s, f"no path to {address.hex()} in {timeout_s=}"
            self._call_method("request_path", address=address.hex())
            advance_time(2)

    def send_message(self, address, content, is_direct=False, fields=None):
        """Send the string `content` to a resolved `address`. The values of `fields` are bytes."""
        hex_fields = {key: value.hex() for key, value in (fields or {}).items()}
        self._call_method(
            "send_message", address=address.hex(), content=content, is_direct=is_direct, fields=hex_fields
        )


class StockNetwork:
    """Starts stock processes under `directory`, and stops them all in `close`."""

    def __init__(self, directory):
        self._directory = directory
        self._processes = []
        self._ports = ExitStack()

    def start_hub(self, **options):
        return self._start_process(StockHub, port=self._ports.enter_context(reserve_port()), **options)

    def start_client(self, hub_port, **options):
        return self._start_process(StockClient, hub_port=hub_port, **options)

    def close(self):
        for process in self._processes:
            process.stop_process()
        self._ports.close()

    def _start_process(self, process_type, **options):
        process = process_type(self._directory / f"stock-{len(self._processes)}", **options)
        self._processes.append(process)
        process.start_process()
        return process
