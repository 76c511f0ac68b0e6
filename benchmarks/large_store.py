"""Times the console, commands, HTTP API and Python client of a coordinator with a large message store.

Usage: PYTHONPATH=tests python benchmarks/large_store.py [--members 600] [--messages 500000]
"""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from random import Random

from support.browser import LAPTOP, launch_chromium
from support.processes import bind_socket, run_command, start_command, wait_until

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import InboxMessage, Location, Notice, NoticeKind
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import EncodedMessage, MessageStore
from ridgemesh.node.config import NodeConfig, TcpAddress
from ridgemesh.node.directory import DistrictCredentials, provision_node
from ridgemesh.node.layout import NodeLayout

REPEAT_COUNT = 5
MESSAGE_INTERVAL_S = 0.9  # 4,000 messages an hour.
TEXT = "Segment 14 searched to the tree line, no sign. Moving to the upper basin."


def provision_coordinator(directory, member_count, hub_address, random):
    """Provision the first of `member_count` members and return the others, handhelds in teams of four."""
    authority, *identities = (generate_identity(random) for _ in range(member_count + 1))
    members = [create_member(1, identities[0].public_key, Role.COORDINATOR, "base")]
    members += (
        create_member(index + 2, identity.public_key, Role.HANDHELD, f"rescuer-{index}", f"Team {index // 4}")
        for index, identity in enumerate(identities[1:])
    )
    credentials = DistrictCredentials(
        authority.public_key, bytes(32), sign_roster(authority, 1, members), bytes(32)
    )
    provision_node(directory, NodeConfig(Role.COORDINATOR, hubs=(hub_address,)), identities[0], credentials)
    return members[1:]


def generate_traffic(members, message_count, random):
    """Yield (is_received, member, content). Half of the single messages belong to 1% of the members."""
    callout_count = message_count // 10 // len(members)
    single_count = message_count - callout_count * len(members) - 200
    for index in range(single_count):
        member = members[random.randrange(random.choice([len(members), len(members) // 100 + 1]))]
        draw = random.random()
        if draw < 0.6:
            yield True, member, Location(46.4 + random.random() / 4, 7.6 + random.random() / 2, 2000, 5)
        else:
            yield draw < 0.8, member, TEXT
        if (index + 1) * callout_count // single_count > index * callout_count // single_count:
            notice = Notice(NoticeKind.CALLOUT, random.randbytes(6), TEXT)
            yield from ((False, recipient, notice) for recipient in members)
        if index < 100:
            notice_id = random.randbytes(6)
            yield from (
                (True, member, Notice(kind, notice_id)) for kind in (NoticeKind.SOS, NoticeKind.SOS_CANCEL)
            )


def fill_store(layout, members, message_count, random):
    layout.state_directory.mkdir(exist_ok=True)
    with closing(open_database(layout.database)) as database:
        database.executescript("PRAGMA journal_mode=OFF; PRAGMA cache_size=-2000000")
        store = MessageStore(database)
        start_s = time.time() - message_count * MESSAGE_INTERVAL_S
        proof = StoredProof(bytes(64), bytes(48), bytes(32))
        with store.open_transaction():
            for index, (is_received, member, content) in enumerate(
                generate_traffic(members, message_count, random)
            ):
                time_s, message_id = start_s + index * MESSAGE_INTERVAL_S, random.randbytes(32)
                if is_received:
                    store.add_inbox_message(
                        InboxMessage(0, message_id, member.address, content, time_s, time_s, False)
                    )
                    continue
                encoded = EncodedMessage(message_id, content, time_s, False, b"")
                store.add_outbox_message(encoded, member.address, time_s + 3600, False, None)
                if random.random() < 0.02:
                    store.mark_failed(message_id)
                else:
                    store.save_proof(message_id, proof, time_s + 20)


def print_timing(name, run_operation):
    durations_ms = []
    for _ in range(REPEAT_COUNT):
        start_s = time.perf_counter()
        assert run_operation(), f"{name} returned an empty result"
        durations_ms.append(1000 * (time.perf_counter() - start_s))
    print_durations(name, durations_ms)


def print_durations(name, durations_ms):
    print(f"| {name} | {statistics.median(durations_ms):.0f} ({max(durations_ms):.0f}) |", flush=True)


def measure_console(url, peer_address):
    def open_view(pages, fragment, selector):
        page = next(pages)
        page.goto(url.partition("#")[0] + fragment, wait_until="commit")
        page.wait_for_function("selector => document.querySelector(selector)", arg=selector)
        return page.evaluate("location.replace('about:blank'), true")

    with launch_chromium() as browser:
        for name, fragment, selector in (
            ("conversation list", "", "a.row .preview"),
            ("one conversation", f"#messages/private_{peer_address}", ".message"),
            ("map", "#map", ".leaflet-tooltip"),
            ("map with a track", f"#map/{peer_address}", ".leaflet-tooltip"),
            ("teams", "#teams", "details"),
            ("call-outs", "#groups", "a.row"),
        ):
            pages = [browser.new_page(**LAPTOP) for _ in range(REPEAT_COUNT)]  # Each has an empty cache.
            for page in pages:
                page.add_init_script(f"if (location.host) localStorage.token = '{url.partition('=')[2]}'")
            print_timing(f"console: {name}", partial(open_view, iter(pages), fragment, selector))
            for page in pages:
                page.close()


def request_json(layout, path):
    headers = {"Authorization": f"Bearer {layout.api_token.read_text().strip()}"}
    with closing(HTTPConnection("127.0.0.1", int(layout.api_port.read_text()))) as connection:
        connection.request("GET", f"/api/v1{path}", headers=headers)
        response = connection.getresponse()
        return response.status == 200 and bool(next(iter(json.load(response).values())))


def read_command_output(layout, command):
    return run_command(*command.split(), "--node", layout.directory).stdout


def print_memory(label, process):
    status = Path(f"/proc/{process.pid}/status").read_text().split()
    print(f"| node's resident MiB, {label} | {int(status[status.index('VmRSS:') + 1]) / 1024:.1f} |")


def measure_longest_status_ms(client, is_finished):
    """Poll the status until `is_finished(status)`. The slowest answer bounds the node's longest stall."""
    longest_s = 0
    while True:
        start_s = time.perf_counter()
        status = client.get_status()
        longest_s = max(longest_s, time.perf_counter() - start_s)
        if is_finished(status):
            return 1000 * longest_s
        time.sleep(0.02)


def measure_group_message(client, submit_message, argument):
    """Each message expires before the next is sent."""
    pending_count = client.get_status()["messages"]["pending"]
    request_ms, send_stall_ms, expiry_stall_ms = [], [], []

    def send_message():
        start_s = time.perf_counter()
        group = submit_message(argument)
        request_ms.append(1000 * (time.perf_counter() - start_s))
        assert len(group["deliveries"]) == group["member_count"]

    with ThreadPoolExecutor(1) as executor:
        for _ in range(REPEAT_COUNT):
            request = executor.submit(send_message)
            send_stall_ms.append(measure_longest_status_ms(client, lambda _, request=request: request.done()))
            request.result()
            expiry_stall_ms.append(
                measure_longest_status_ms(
                    client, lambda status: status["messages"]["pending"] == pending_count
                )
            )
    print_durations(f"`client.{submit_message.__name__}`", request_ms)
    print_durations("slowest `GET /status` during it", send_stall_ms)
    print_durations("slowest `GET /status` while all its copies expire", expiry_stall_ms)


def measure_start_ms(layout):
    client, start_s = NodeClient(layout.directory), time.perf_counter()
    with start_command("run", layout.directory):
        wait_until(client.is_running)
        assert client.list_sos_alerts()
        return 1000 * (time.perf_counter() - start_s)


def measure_node(layout, process, peer):
    client = NodeClient(layout.directory)
    start_s = time.monotonic()
    wait_until(client.is_running)
    stall_ms = measure_longest_status_ms(client, lambda status: not status["daemon"]["is_checking_database"])
    print(f"| background check of the database, one run | {1000 * (time.monotonic() - start_s):.0f} |")
    print(f"| slowest `GET /status` during it | {stall_ms:.0f} |")
    print_memory("before the console", process)
    measure_console(client.list_console_urls()[0], peer.address.hex())
    print_memory("after the console", process)
    for command in (
        "inbox",
        "outbox",
        f"send {peer.call_sign} Check --private",
        "conversations",
        "positions",
        "sos list",
        "export --member rescuer-9",
    ):
        print_timing(f"`ridgemesh {command}`", partial(read_command_output, layout, command))
    for path in (
        "/inbox",
        "/outbox?status=failed",
        "/conversations",
        "/positions",
        "/teams",
        "/groups",
        "/sos",
    ):
        print_timing(f"`GET {path}`", partial(request_json, layout, path))
    for operation, *arguments in (
        (client.list_inbox, 100),
        (client.send_message, {"to": peer.call_sign, "text": TEXT, "is_private": True}),
        (client.list_conversation_messages, peer.call_sign),
        (client.list_track, peer.call_sign),
        (client.get_group_message, client.list_group_messages()[0]["notice_id"]),
        (client.send_sos, {"to": [peer.call_sign]}),
    ):
        print_timing(f"`client.{operation.__name__}`", partial(operation, *arguments))
    measure_group_message(
        client, client.send_group_message, {"is_to_everyone": True, "text": TEXT, "expiry_s": 6}
    )
    measure_group_message(client, client.resend_group_message, client.list_group_messages()[0]["notice_id"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=600)
    parser.add_argument("--messages", type=int, default=500_000)
    arguments = parser.parse_args()
    random = Random(1)
    with tempfile.TemporaryDirectory() as parent_directory, bind_socket() as hub_socket:
        layout = NodeLayout(Path(parent_directory) / "base")
        members = provision_coordinator(
            layout.directory, arguments.members, TcpAddress(*hub_socket.getsockname()), random
        )
        fill_store(layout, members, arguments.messages, random)
        print(f"Store: {layout.database.stat().st_size / 2**20:.0f} MiB")
        print(f"Median (maximum) of {REPEAT_COUNT} runs, in ms:")
        print_durations(
            "node's start, until it lists the alerts", [measure_start_ms(layout) for _ in range(REPEAT_COUNT)]
        )
        with start_command("run", layout.directory) as process:
            measure_node(layout, process, members[0])


if __name__ == "__main__":
    main()
