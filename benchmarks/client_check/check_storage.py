"""Damages a large store, uses its node at once, and kills it during the check or the recovery.

    PYTHONPATH=tests:benchmarks python benchmarks/client_check/check_storage.py OUTPUT_DIRECTORY --seed 1

`--kind group` instead kills a coordinator during the resend of a group message, and `--kind text` during the
replication of long texts. Prints one JSON line for each trial, and exits with 1 after a violation.
"""

import argparse
import json
import os
import shutil
import signal
import sqlite3
import struct
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from random import Random

from large_store import fill_store
from support.processes import reserve_port, start_command, wait_until

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.daemon.client import NodeClient, NodeUnavailableError
from ridgemesh.node.config import NodeConfig, TcpAddress
from ridgemesh.node.directory import DistrictCredentials, provision_node
from ridgemesh.node.layout import NodeLayout

NAMES = "base", "peer"
PAGE_BYTES = 4096
WARNING_PREFIX = "[Damaged on disk"
TEXT, ALTERED_TEXT = "Take the east gully", "Take the last gully"
LATITUDE, ALTERED_LATITUDE = 45.5, 44.5
DAMAGE_KINDS = "none", "values", "leaf page", "index page", "interior page", "free list"
REQUEST_ERRORS = NodeUnavailableError, StorageError


class Coordinator:
    def __init__(self, directory):
        self.directory, self.client = directory, NodeClient(directory)
        self.database_path = directory / "state" / "messages.sqlite"

    @contextmanager
    def start_node(self):
        with (
            self.directory.with_suffix(".log").open("a") as log_file,
            start_command("run", self.directory, stderr=log_file) as process,
        ):
            wait_until(self.client.is_running)
            yield process

    def query_rows(self, query):
        with closing(sqlite3.connect(self.database_path)) as database:
            return database.execute(query).fetchall()

    def read_messages(self):
        return {
            (table, message_id): content
            for table in ("inbox", "outbox")
            for message_id, content in self.query_rows(
                f"SELECT lower(hex(message_id)), coalesce(text, lat) FROM {table}"
            )
        }

    def is_idle(self):
        with suppress(*REQUEST_ERRORS):
            status = self.client.get_status()
            return not (status["daemon"]["is_checking_database"] or status["messages"]["pending"])

    def get_digest(self):
        return self.client.get_status()["incident_log"]["digest"]


def provision_district(directory, handheld_count, port, random):
    authority, *identities = (generate_identity(random) for _ in range(handheld_count + 3))
    roles = [(Role.COORDINATOR, name) for name in NAMES]
    roles += ((Role.HANDHELD, f"rescuer-{index}") for index in range(handheld_count))
    members = [create_member(i + 1, identity.public_key, *roles[i]) for i, identity in enumerate(identities)]
    credentials = DistrictCredentials(
        authority.public_key, bytes(32), sign_roster(authority, 1, members), bytes(32)
    )
    config = NodeConfig(Role.COORDINATOR, hubs=(TcpAddress("127.0.0.1", port),))
    for name, identity in zip(NAMES, identities, strict=False):
        provision_node(directory / name, config, identity, credentials)
    return members[2:]


def prepare_duplicates(base, peer):
    """Leave a text and a position in the inbox of `base` that are pending at `peer`, as after lost proofs."""
    with peer.start_node():
        for content in {"text": TEXT}, {"location": {"lat": LATITUDE, "lon": 7}}:
            peer.client.send_message({"to": "base", "expiry_s": 86400, **content})
    snapshot = shutil.copytree(peer.directory, peer.directory.with_name("snapshot"))
    with base.start_node(), peer.start_node():
        wait_until(peer.is_idle)
    shutil.rmtree(peer.directory)
    snapshot.rename(peer.directory)


def damage_store(base, kind, random):
    """Return the greatest number of rows that the damage makes unreadable."""
    name = random.choice(["inbox", "outbox"])
    if kind == "free list":
        base.query_rows(f"CREATE TABLE padding AS SELECT zeroblob({10 * PAGE_BYTES})")
        base.query_rows("DROP TABLE padding")
    if kind == "index page":
        name = random.choice([f"sqlite_autoindex_{name}_1", f"{name}_texts"])
    pages = base.query_rows(f"SELECT pageno, path, pagetype, ncell FROM dbstat WHERE name = '{name}'")[1:]
    data, row_count = bytearray(base.database_path.read_bytes()), 0
    if kind == "values":
        data = data.replace(TEXT.encode(), ALTERED_TEXT.encode())
        data = data.replace(struct.pack(">d", LATITUDE), struct.pack(">d", ALTERED_LATITUDE))
    elif kind != "none":
        page_type = "internal" if kind == "interior page" else "leaf"
        number, prefix, *_ = random.choice([page for page in pages if page[2] == page_type])
        if kind == "free list":  # The first entry of its first trunk page names a page in use.
            struct.pack_into(">I", data, (int.from_bytes(data[32:36]) - 1) * PAGE_BYTES + 8, number)
        else:
            data[(number - 1) * PAGE_BYTES : number * PAGE_BYTES] = random.randbytes(PAGE_BYTES)
        if kind in ("leaf page", "interior page"):
            row_count = sum(page[3] for page in pages if page[1].startswith(prefix) and page[2] == "leaf")
    base.database_path.write_bytes(data)
    return row_count


@contextmanager
def pause_database_check(process):
    """Pause the child of `process`, if it has one, which prolongs the check as a slow disk would."""
    time.sleep(0.05)
    child_ids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    for child_id in child_ids:
        os.kill(int(child_id), signal.SIGSTOP)
    try:
        yield
    finally:
        for child_id in child_ids:
            with suppress(ProcessLookupError):
                os.kill(int(child_id), signal.SIGCONT)


def run_damage_trial(base, peer, seed):
    random, kind = Random(seed), DAMAGE_KINDS[seed % len(DAMAGE_KINDS)]
    original, accepted, counts, violations = base.read_messages(), {}, Counter(), set()
    unreadable_count = damage_store(base, kind, random)

    def use_nodes(duration_s):
        end_s = time.monotonic() + duration_s
        while time.monotonic() < end_s:
            for sender, recipient, table in (base, "peer", "outbox"), (peer, "base", "inbox"):
                with suppress(*REQUEST_ERRORS):
                    text = random.randbytes(8).hex()
                    message = sender.client.send_message({"to": recipient, "text": text})
                    accepted[table, message["message_id"]] = text
            for list_rows in base.client.list_conversation_messages, base.client.list_track:
                try:
                    response = json.dumps(list_rows("peer"))
                except REQUEST_ERRORS as error:
                    counts[type(error).__name__] += 1
                    continue
                counts["reads"] += 1
                if f'"{ALTERED_TEXT}' in response or f'"lat": {ALTERED_LATITUDE}' in response:
                    violations.add("an altered value was shown without a warning")
            time.sleep(0.15)

    with peer.start_node():
        for index, duration_s in enumerate([8, random.uniform(0.1, 1), random.uniform(0.5, 6)]):
            with ExitStack() as resources, base.start_node() as process:
                if index == 0:
                    resources.enter_context(pause_database_check(process))
                use_nodes(duration_s)
                phase = "recovery"
                with suppress(*REQUEST_ERRORS):
                    phase = (
                        "check" if base.client.get_status()["daemon"]["is_checking_database"] else "operation"
                    )
                counts[f"kills in {phase}"] += 1
        with base.start_node():
            use_nodes(2)
            with suppress(AssertionError):
                wait_until(lambda: base.is_idle() and peer.is_idle(), timeout_s=300)
            if not (base.is_idle() and peer.is_idle()):
                violations.add("messages are still pending")
            counts["recoveries"] = base.client.get_status()["messages"]["database_recoveries"]
    final, peer_messages = base.read_messages(), peer.read_messages()
    lost_count = len(original.keys() - final.keys())
    conditions = {
        "wrong recovery count": counts["recoveries"] == (kind != "none"),
        "an accepted message is lost": accepted.items() <= final.items(),
        "a readable row is lost": lost_count <= unreadable_count,
        "a row changed without a warning": all(
            content == original.get(key, content)
            or str(content).startswith((WARNING_PREFIX, "[This message"))
            for key, content in final.items()
        ),
        "a proven message differs between its ends": all(
            final.get(("inbox" if table == "outbox" else "outbox", message_id)) == content
            for (table, message_id), content in peer_messages.items()
        ),
        "the peer lacks a message": set(accepted.values()) <= set(peer_messages.values()),
        "the file is damaged": base.query_rows("PRAGMA integrity_check") == [("ok",)],
    }
    violations |= {detail for detail, is_met in conditions.items() if not is_met}
    counts.update(accepted=len(accepted), lost=lost_count, unreadable=unreadable_count)
    return {"damage": kind, **counts, "violations": sorted(violations)}


def run_group_trial(base, peer, seed):
    """No handheld runs, so every copy fails. Two concurrent requests resend it, before and after the kill."""
    random = Random(seed)

    def count_copies(node):
        return Counter(
            count for (count,) in node.query_rows("SELECT count(*) FROM outbox GROUP BY recipient")
        )

    with peer.start_node(), ThreadPoolExecutor() as executor:
        with base.start_node():
            group = base.client.send_group_message({"is_to_everyone": True, "text": TEXT, "expiry_s": 30})
            wait_until(base.is_idle)
            for _ in range(2):
                executor.submit(base.client.resend_group_message, group["notice_id"])
            kill_count = group["member_count"] + random.randrange(1, 1500)
            while base.query_rows("SELECT count(*) FROM outbox")[0][0] < kill_count:
                time.sleep(0.002)
        resent_count = count_copies(base)[2]
        with base.start_node():
            deliveries = base.client.get_group_message(group["notice_id"])["deliveries"]
            statuses = Counter(delivery["status"] for delivery in deliveries)
            list(executor.map(base.client.resend_group_message, [group["notice_id"]] * 2))
        with base.start_node():
            wait_until(lambda: base.is_idle() and peer.is_idle() and base.get_digest() == peer.get_digest())
    conditions = {
        "wrong states after the kill": statuses
        == Counter(pending=resent_count, failed=group["member_count"] - resent_count),
        "a member was not resent exactly once": count_copies(base) == {2: group["member_count"]},
        "the outboxes differ": base.read_messages() == peer.read_messages(),
    }
    violations = [detail for detail, is_met in conditions.items() if not is_met]
    return {"after_kill": statuses, "copies": count_copies(base), "violations": violations}


def run_text_trial(base, peer, seed):
    """Both write long texts to `command`, and one is killed while the other may be receiving its offer."""
    random, texts = Random(seed), []
    for _ in range(6):
        surviving_node, killed_node = random.sample([base, peer], 2)
        with surviving_node.start_node():
            with killed_node.start_node():
                time.sleep(random.uniform(1, 4))
                for node in random.choices([base, peer], k=8):
                    texts.append(random.randbytes(random.randrange(400, 1000)).hex())
                    node.client.send_message({"to": "command", "text": texts[-1]})
                    time.sleep(random.uniform(0, 0.1))
            time.sleep(random.uniform(0, 1))
    with base.start_node(), peer.start_node():
        wait_until(lambda: base.is_idle() and peer.is_idle() and base.get_digest() == peer.get_digest())
    query = "SELECT text FROM inbox UNION ALL SELECT text FROM outbox WHERE status = 'delivered'"
    is_complete = all(sorted(text for (text,) in n.query_rows(query)) == sorted(texts) for n in (base, peer))
    return {
        "accepted": len(texts),
        "violations": [] if is_complete else ["a text is not stored once at each"],
    }


TRIALS = {"damage": run_damage_trial, "group": run_group_trial, "text": run_text_trial}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True, help="of the first trial")
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--messages", type=int, default=150_000)
    parser.add_argument("--kind", choices=TRIALS, default="damage")
    options = parser.parse_args()
    template, random, has_violation = options.output_directory / "template", Random(options.seed), False
    template.mkdir(parents=True)
    with reserve_port() as port, start_command("hub", f"--listen=127.0.0.1:{port}"):
        handhelds = provision_district(template, 3000 if options.kind == "group" else 100, port, random)
        if options.kind == "damage":
            prepare_duplicates(*(Coordinator(template / name) for name in NAMES))
            fill_store(NodeLayout(template / "base"), handhelds, options.messages, random)
        for seed in range(options.seed, options.seed + options.trials):
            directory = shutil.copytree(template, options.output_directory / str(seed))
            result = TRIALS[options.kind](*(Coordinator(directory / name) for name in NAMES), seed)
            print(json.dumps({"seed": seed, **result}), flush=True)
            has_violation |= bool(result["violations"])
    sys.exit(has_violation)


if __name__ == "__main__":
    main()
