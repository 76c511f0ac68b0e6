"""An HTTP client for each node of a cluster, which writes what it sends and reads to a JSON Lines record."""

import asyncio
import json
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress

POLL_INTERVAL_S = 3
PAGE_SIZE = 200
REQUEST_TIMEOUT_S = 60
STATUS_SECTIONS = "daemon", "state", "incident_log", "backbone", "membership", "custody"
REQUEST_ERRORS = (OSError, EOFError, ValueError, IndexError)


class Clients:
    def __init__(self, cluster, record_file):
        self.disk_numbers = Counter()  # By node name; it increases when the disk is replaced.
        self.view_paths = defaultdict(list)  # By node name: further GET routes to record when they change.
        self._cluster, self._record_file = cluster, record_file
        self._rows = defaultdict(dict)

    def write_entry(self, kind, name=None, **fields):
        entry = {"at_s": time.time(), "kind": kind, "node": name, "disk": self.disk_numbers[name], **fields}
        print(json.dumps(entry), file=self._record_file, flush=True)

    async def _open_request(self, name, path, body=None):
        if not self._cluster.clients[name].is_running():  # Another process may own a stale `api.port`.
            raise ConnectionRefusedError(f"node {name!r} is not running")
        directory = self._cluster.directories[name]
        port, token = ((directory / f"api.{suffix}").read_text().strip() for suffix in ("port", "token"))
        reader, writer = await asyncio.open_connection("127.0.0.1", int(port), limit=2**20)
        content = "" if body is None else json.dumps(body)
        writer.write(
            f"{'GET' if body is None else 'POST'} /api/v1{path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n"
            f"Authorization: Bearer {token}\r\nConnection: close\r\n"
            f"Content-Length: {len(content)}\r\n\r\n{content}".encode()
        )
        return reader, writer

    async def send_request(self, name, path, body=None):
        """Return the status code and the decoded response, or raise one of `REQUEST_ERRORS`."""
        async with asyncio.timeout(REQUEST_TIMEOUT_S):
            reader, writer = await self._open_request(name, path, body)
            with closing(writer):
                head, _, content = (await reader.read()).partition(b"\r\n\r\n")
        return int(head.split()[1]), json.loads(content)

    async def get_object(self, name, path):
        status_code, response = await self.send_request(name, path)
        if status_code != 200:
            self.write_entry("http_error", name, path=path, status_code=status_code, response=response)
            raise ValueError(f"{path=} returned {status_code=}")
        return response

    async def post_request(self, name, path, **body):
        """Repeat an idempotent request until the node answers. Return the response, or None if it refuses."""
        self.write_entry("request", name, path=path, body=body)
        while True:
            with suppress(*REQUEST_ERRORS):
                status_code, response = await self.send_request(name, path, body)
                self.write_entry("response", name, path=path, body=body, code=status_code, response=response)
                return response if status_code == 200 else None
            await asyncio.sleep(0.5)

    async def _list_mailbox(self, name, mailbox):
        rows, cursor = [], 0
        while True:
            path = f"/{mailbox}?limit={PAGE_SIZE}&after_row_id={cursor}"
            rows += (page := (await self.get_object(name, path))["messages"])
            if len(page) < PAGE_SIZE:
                return {str(row["row_id"]): row for row in rows}
            cursor = page[-1]["row_id"]

    async def sample_node(self, name, role):
        """Record the node's status and the rows that changed since its previous sample. Return it."""
        disk_number, started_at_s = self.disk_numbers[name], time.time()
        status, tables = await self.get_object(name, "/status"), {}
        if role not in ("relay", "gateway"):
            tables = {mailbox: await self._list_mailbox(name, mailbox) for mailbox in ("outbox", "inbox")}
        if role in ("handheld", "coordinator"):
            tables["sos"] = {row["notice_id"]: row for row in (await self.get_object(name, "/sos"))["alerts"]}
        tables["views"] = {path: await self.get_object(name, path) for path in self.view_paths[name]}
        if disk_number != self.disk_numbers[name]:
            return None
        changes = {}
        for table, rows in tables.items():
            previous, self._rows[name, disk_number, table] = self._rows[name, disk_number, table], rows
            changed_keys = [key for key in previous | rows if previous.get(key) != rows.get(key)]
            changes[table] = {key: rows.get(key) for key in changed_keys}
        sections = {key: status.get(key) for key in STATUS_SECTIONS}
        sections["cell"] = status.get("radio", {}).get("cell")
        if sections["state"]:
            del sections["state"]["tables"]
        self.write_entry("sample", name, started_at_s=started_at_s, changes=changes, **sections)
        return status

    async def poll_node(self, name, role):
        while True:
            try:
                await self.sample_node(name, role)
                await asyncio.sleep(POLL_INTERVAL_S)
            except REQUEST_ERRORS:
                await asyncio.sleep(0.3)

    async def follow_events(self, name):
        while True:
            with suppress(*REQUEST_ERRORS):
                reader, writer = await self._open_request(name, "/events")
                with closing(writer):
                    async for line in reader:
                        if line.startswith(b"data: "):
                            self.write_entry("event", name, event=json.loads(line[6:]))
            await asyncio.sleep(0.3)
