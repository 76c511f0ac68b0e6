"""The users of the endpoints, who record what they send and see as JSON Lines."""

import json
import threading
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import count
from pathlib import Path
from typing import Any, TextIO

from support.power_loss.settings import (
    API_PORTS,
    API_TOKEN,
    DISTRICT,
    EXPIRY_S,
    SCENARIO,
    SEED,
    SHORT_EXPIRY_S,
    SHORT_EXPIRY_SHARE,
    TRAFFIC_WEIGHTS,
)

from ridgemesh.daemon.schema import API_PREFIX, PAGE_SIZE_MAX
from ridgemesh.node.config import ENDPOINT_ROLES
from ridgemesh.testbed.scenario.district import create_random

POLL_INTERVAL_S = 0.5
POLL_PAGE_SIZE = 40

_RECORD_LOCK = threading.Lock()


class RecordingClient:
    """One endpoint's user. It records each request, each response and each change that a poll shows."""

    def __init__(self, name: str, host: str, record_file: TextIO) -> None:
        self._name, self._host, self._record_file = name, host, record_file
        self._random = create_random(SEED, name)
        self.is_drained = False
        self._observations: set[tuple[str, int, str | None]] = set()

    def send_messages(
        self, duration_s: float, messages_per_hour: float, clients: list["RecordingClient"]
    ) -> None:
        """Send for `duration_s`, then poll until none of `clients` has a pending message."""
        share = TRAFFIC_WEIGHTS[self._name] / sum(TRAFFIC_WEIGHTS.values())
        send_probability = share * messages_per_hour * POLL_INTERVAL_S / 3600
        end_s = time.monotonic() + duration_s
        indexes, request = count(), None
        while request or (time.monotonic() < end_s + EXPIRY_S + 5 and not all(c.is_drained for c in clients)):
            time.sleep(POLL_INTERVAL_S)
            if not request and time.monotonic() < end_s and self._random.random() < send_probability:
                request = self._create_request(next(indexes))
                self._write_event("request", request)
            # A power loss can truncate a response. The next iteration repeats `request` with its key.
            with suppress(OSError, HTTPException, json.JSONDecodeError):
                if request:
                    response = self._request_json("POST", "/outbox", json.dumps(request))
                    self._write_event("accepted", response | {"request": request})
                    request, end_s = None, max(end_s, time.monotonic())
                self._poll_messages()
                if time.monotonic() > end_s:
                    self.is_drained = not self._request_json("GET", "/outbox?status=pending")["messages"]

    def record_final_messages(self, box: str) -> None:
        cursor = ""
        while page := self._request_json("GET", f"/{box}?limit={PAGE_SIZE_MAX}{cursor}")["messages"]:
            for message in page:
                self._write_event(f"final_{box}", message)
            cursor = f"&before_row_id={page[-1]['row_id']}"

    def _create_request(self, index: int) -> dict[str, Any]:
        random = self._random
        recipients = [name for name in SCENARIO.get_names(*ENDPOINT_ROLES) if name != self._name]
        (recipient,) = random.choices(recipients, [TRAFFIC_WEIGHTS[name] for name in recipients])
        text = f"{index} {random.randbytes(random.choice([5, 10, 20, 200])).hex()}"
        location = {"lat": 46, "lon": 7, "altitude_m": index, "accuracy_m": 5}
        return {
            "to": DISTRICT.identities[recipient].address.hex(),
            "is_private": True,
            "expiry_s": SHORT_EXPIRY_S if random.random() < SHORT_EXPIRY_SHARE else EXPIRY_S,
            "is_emergency": random.random() < 0.1,
            "is_direct": random.random() < 0.3,
            "idempotency_key": str(index),
            **({"text": text} if random.random() < 0.7 else {"location": location}),
        }

    def _poll_messages(self) -> None:
        for box in "inbox", "outbox":
            for message in self._request_json("GET", f"/{box}?limit={POLL_PAGE_SIZE}")["messages"]:
                observation = message["message_id"], message["row_id"], message.get("status")
                if observation not in self._observations:
                    self._observations.add(observation)
                    self._write_event(box, message)

    def _request_json(self, method: str, path: str, body: str | None = None) -> Any:
        headers = {"Authorization": f"Bearer {API_TOKEN}", "Content-Type": "application/json"}
        with closing(HTTPConnection(self._host, API_PORTS[self._name], timeout=3)) as connection:
            connection.request(method, API_PREFIX + path, body, headers)
            response = connection.getresponse()
            assert response.status == 200, f"{self._name} answered {path} with {response.read()!r}"
            return json.load(response)

    def _write_event(self, event: str, message: dict[str, Any]) -> None:
        line = json.dumps({"at_s": time.time(), "node": self._name, "event": event, **message})
        with _RECORD_LOCK:
            self._record_file.write(line + "\n")


def record_traffic(
    record_path: Path, hosts: Mapping[str, str], duration_s: float, messages_per_hour: float
) -> None:
    """Send from every endpoint, drain, and record the stored messages. `hosts` is keyed by node name."""
    with record_path.open("w") as record_file, ThreadPoolExecutor(len(hosts)) as executor:
        clients = [RecordingClient(name, host, record_file) for name, host in hosts.items()]
        list(
            executor.map(lambda client: client.send_messages(duration_s, messages_per_hour, clients), clients)
        )
        for box in "outbox", "inbox":  # In this order, a late proof's message is in the recorded inbox.
            for client in clients:
                client.record_final_messages(box)
