"""Checks the record of `record.py` against the promises. It imports nothing from the product.

Prints a JSON summary, and exits with 1 after a violation. `notes` lists events that no promise forbids.
"""

import json
import math
import re
import sys
from collections import Counter, defaultdict
from hashlib import sha256
from pathlib import Path
from statistics import median

from signatures import verify_proof

LOAD_MARKER = sha256(b"ridgemesh load marker").hexdigest()[:16]
KEY_BYTES_MAX = 2048  # Keys and constants are buffers outside the arena.
SOS_LIMIT_S = 180
ALERT_STATES = {"acknowledge": "acknowledged", "cancel": "cancelled", "close": "closed"}
EXPIRY_MARGIN_S = 5
RECONNECTION_S = 64  # After connecting, a coordinator may wait this long before it fails a peer's order.
SINGLE_COPY_PREFIX = b"ridgemesh single copy proof 1".hex()
PROVEN_STATUSES = ("delivered", "received")


def get_content(row):
    location = row.get("location") and [round(row["location"][key], 5) for key in ("lat", "lon")]
    return row.get("text"), location


def list_signed_statements(proof, message_id):
    """Return what a member may sign for `message_id`, in hexadecimal."""
    if "scheme" in proof:
        return [b"ridgemesh proof share 1".hex() + message_id[:32]]
    return [b"ridgemesh proof 1".hex() + message_id, SINGLE_COPY_PREFIX + message_id]


class Checker:
    def __init__(self, entries):
        self.header = entries[0]
        self.roles = self.header["roles"]
        self.names = {address: name for name, address in self.header["addresses"].items()}
        self.signers = {key: name for name, keys in self.header["public_keys"].items() for key in keys}
        self.coordinators = [name for name, role in self.roles.items() if role == "coordinator"]
        self.entries = defaultdict(list)
        for entry in entries:
            self.entries[entry["kind"]].append(entry)
        self.violations, self.notes, self.summary = {}, {}, {}
        self.tables = defaultdict(dict)  # The latest rows, by node name, disk number and table.
        self.last_disks = {entry["node"]: entry["disk"] for entry in entries}
        self.accepted_sends = [
            entry | {"body": {"to": "command"} | entry["body"]}
            for entry in self.entries["response"]
            if entry["path"] in ("/outbox", "/markers") and entry["code"] == 200
        ]
        self.sends = {entry["response"]["message_id"]: entry for entry in reversed(self.accepted_sends)}
        self.request_times_s = {
            entry["body"].get("idempotency_key"): entry["at_s"] for entry in reversed(self.entries["request"])
        }
        self.revoked_names = {name for entry in self.entries["revocation_started"] for name in entry["names"]}
        self.guest_expiries_s = {
            entry["node"]: entry["expires_at_s"] for entry in self.entries["guest_expiry"]
        }
        self.membership_ends_s = self.guest_expiries_s | {
            name: entry["at_s"] for entry in self.entries["revocation_started"] for name in entry["names"]
        }
        self.current_coordinators = [name for name in self.coordinators if name not in self.revoked_names]

    def get_time_s(self, at_s):
        return round(at_s - self.header["at_s"], 1)

    def add_violation(self, promise, name, subject, detail, at_s=None):
        time = "" if at_s is None else f" at {self.get_time_s(at_s)} s"
        key = promise, name, subject, re.sub(r"\d+", "", str(detail))  # A lasting violation is reported once.
        self.violations.setdefault(key, f"{promise} {name} {subject[:12]}{time}: {detail}")

    def get_last_rows(self, name, table):
        rows = self.tables[name, self.last_disks[name], table]
        return rows if table in ("sos", "views") else {row["message_id"]: row for row in rows.values()}

    def check_samples(self):
        """Replay each disk's rows. None may vanish, change its content or outcome, or outlive its expiry."""
        connections = defaultdict(lambda: (None, -math.inf))  # By node name: its hub, and since when.
        overdue_since_s = {}  # By process id and message id: the first sample after the expiry.
        for sample in self.entries["sample"]:
            name, at_s = sample["node"], sample["at_s"]
            if connections[name][0] != (hub := sample["daemon"].get("connected_hub")):
                connections[name] = hub, at_s
            for table, changes in sample["changes"].items():
                rows = self.tables[name, sample["disk"], table]
                for key, row in changes.items():
                    if row is None:
                        self.add_violation("P1/P2", name, key, f"{table} lost {rows.pop(key)}", at_s)
                        continue
                    if table in ("inbox", "outbox"):
                        self.check_row_change(name, rows.get(key, row), row, at_s)
                    rows[key] = row
            if (sample["incident_log"] or {}).get("state") == "catching_up":
                continue
            resumed_times_s = (e["at_s"] for e in self.entries["fault_ended"] if e["node"] == name)
            is_reconnecting = any(
                0 <= at_s - time_s < RECONNECTION_S for time_s in (connections[name][1], *resumed_times_s)
            )
            for row in self.tables[name, sample["disk"], "outbox"].values():
                if row["pending_reason"] == "standby" and is_reconnecting:
                    continue
                if row["status"] == "pending" and sample["started_at_s"] > row["expires_at_s"]:
                    key = sample["daemon"]["process_id"], row["message_id"]
                    if sample["started_at_s"] - overdue_since_s.setdefault(key, at_s) > EXPIRY_MARGIN_S:
                        detail = f"{row['pending_reason']} {at_s - row['expires_at_s']:.0f} s after expiry"
                        self.add_violation("P2", name, row["message_id"], detail, at_s)

    def check_row_change(self, name, previous, row, at_s):
        message_id, status = row["message_id"], row.get("status")
        if (previous["message_id"], get_content(previous)) != (message_id, get_content(row)):
            self.add_violation("P1", name, message_id, "a row changed its content", at_s)
        is_replaced_failure = row.get("is_shared") and (previous["status"], status) == ("failed", "delivered")
        if previous.get("status") not in (status, "pending") and not is_replaced_failure:
            self.add_violation("P2", name, message_id, f"{previous['status']} became {status}", at_s)
        is_author_revoked = (row.get("sent_by") or name).removesuffix(" (revoked)") in self.revoked_names
        is_void = is_author_revoked and bool(self.revoked_names & self.list_void_names(at_s))
        if status == "failed" and at_s < row["expires_at_s"] - 0.5 and not is_void:
            self.add_violation("P2", name, message_id, "failed before its expiry", at_s)

    def list_rows(self, expected_table):
        tables = [
            (name, disk, rows) for (name, disk, table), rows in self.tables.items() if table == expected_table
        ]
        return [(name, disk, row) for name, disk, rows in tables for row in rows.values()]

    def check_proofs(self):
        holders = {(name, row["message_id"]) for name, _, row in self.list_rows("inbox")}
        holders |= {(e["node"], key) for e in self.entries["stored_inbox"] for key in e["message_ids"]}
        # An SOS is one message, whichever of its copies arrives first.
        alert_holders = {(name, row["notice_id"]) for name, _, row in self.list_rows("sos")}
        subjects, counts = {}, Counter()
        for name, _, row in self.list_rows("outbox"):
            message_id, proof = row["message_id"], row["proof"]
            if not proof:
                if row["status"] in PROVEN_STATUSES:
                    self.add_violation("P1", name, message_id, "delivered without a proof")
                continue
            recipient, signer = self.names.get(row["recipient"]), self.signers.get(proof["public_key"])
            is_lxmf = "outsider" in (self.roles[name], self.roles.get(recipient))
            # A sender that lacks a guest's certificate writes to it as to an outsider: a known issue.
            is_lxmf |= recipient in self.header.get("guest_names", ()) and row["status"] != "delivered"
            notice = row.get("notice", {})
            is_stored = (signer, message_id) in holders or (
                signer == name
                or (notice.get("kind") == "sos" and (signer, notice["notice_id"]) in alert_holders)
            )
            statements = list_signed_statements(proof, message_id)
            conditions = {
                "invalid signature": verify_proof(proof),
                "wrong signer": signer in ([recipient] if recipient else self.coordinators),
                "proof is not bound to the id": is_lxmf or proof["signed_bytes"] in statements,
                "proof serves two messages": subjects.setdefault((signer, proof["signed_bytes"]), message_id)
                == message_id,
                "signer never stored it": is_stored,
                "outsider's proof counted as delivered": (self.roles.get(recipient), row["status"])
                != ("outsider", "delivered"),
            }
            for detail in (detail for detail, is_met in conditions.items() if not is_met):
                self.add_violation("P1", name, message_id, detail)
            counts["aggregate" if proof.get("cosigned") else proof.get("scheme", "ed25519")] += 1
        self.summary["proofs"] = counts

    def check_inboxes(self):
        counts = Counter((name, disk, row["message_id"]) for name, disk, row in self.list_rows("inbox"))
        events = Counter(
            (e["node"], e["disk"], e["event"]["message"]["message_id"], e["event"]["kind"])
            for e in self.entries["event"]
        )
        notices = Counter(
            (name, disk, row["notice"]["notice_id"], row["notice"]["kind"], row["sender"])
            for name, disk, row in self.list_rows("inbox")
            if row.get("notice") and not (row["notice"]["kind"] == "team" and row["is_to_command"])
        )
        for (name, _, message_id, *kind), count in (counts + events + notices).items():
            if count > 1:
                self.add_violation("P1", name, message_id, f"{kind or 'stored'} {count} times")
        for name, _, row in self.list_rows("inbox"):
            if (send := self.sends.get(row["message_id"])) is None:
                if not row.get("notice"):
                    self.add_violation("P1", name, row["message_id"], "shown but never sent")
                continue
            recipients = (
                self.coordinators if send["body"]["to"] == "command" else [self.names[send["body"]["to"]]]
            )
            if name not in recipients:
                self.add_violation("privacy", name, row["message_id"], f"addressed to {recipients}")
            if (
                get_content(row) != get_content(send["body"])
                or self.names.get(row["author"] or row["sender"]) != send["node"]
            ):
                self.add_violation("P1", name, row["message_id"], "content or sender differs")
        for name, _, row in self.list_rows("outbox"):
            send = self.sends.get(row["message_id"])
            if send and send["node"] != name and send["body"].get("is_private") is not False:
                self.add_violation("privacy", name, row["message_id"], "holds another node's private message")

    def check_sends(self):
        outcomes, delays_s = Counter(), []
        keys = {
            (entry["body"]["idempotency_key"], entry["disk"], entry["response"]["message_id"])
            for entry in self.accepted_sends
        }
        if len({key[:2] for key in keys}) != len(keys):
            self.add_violation("API", "", "ids", "a repeated idempotency key has returned another message")
        if len({(key[0], key[2]) for key in keys}) != len(self.sends):
            self.add_violation("P1", "", "ids", "two requests have one message id")
        for message_id, send in self.sends.items():
            name, body = send["node"], send["body"]
            if send["disk"] != self.last_disks[name]:
                outcomes["disk replaced"] += 1
                continue
            row = self.get_last_rows(name, "outbox").get(message_id, {"status": "missing"})
            outcomes[row["status"]] += 1
            if row["status"] == "missing":
                self.add_violation("P2", name, message_id, "missing at the end")
            elif row["status"] == "pending":  # `check_samples` has judged its expiry.
                continue
            elif row["status"] != "failed":
                delays_s.append(row["proof"]["proven_at_s"] - send["at_s"] if row["proof"] else 0)
            elif body["expiry_s"] > 200 and not self.is_failure_expected(send):
                route = f"{name} to {self.names.get(body['to'], 'command')}"
                self.notes[message_id] = (
                    f"{route} at {self.get_time_s(send['at_s'])} s failed after {body['expiry_s']} s"
                )
        self.summary |= {
            "sends": outcomes,
            "time_to_proof_s": [round(f(delays_s or [0]), 1) for f in (median, max)],
        }

    def is_failure_expected(self, send):
        return False

    def was_single_copy_lost(self, name, disk):
        """Return whether `disk` was replaced while its coordinator reported single copies."""
        last = next(s for s in reversed(self.entries["sample"]) if (s["node"], s["disk"]) == (name, disk))
        is_reported = (
            last["incident_log"]["single_copy_entry_count"] or not last["daemon"]["is_hub_connected"]
        )
        return disk != self.last_disks[name] and is_reported

    def check_replication(self):
        """Whatever one coordinator shares at the end, all hold, and each order has one outcome."""
        inboxes, outboxes = (
            [self.get_last_rows(n, table) for n in self.current_coordinators] for table in ("inbox", "outbox")
        )
        mailboxes = list(zip(inboxes, outboxes, strict=True))  # A coordinator can write to command too.
        proven_ids = {
            row["message_id"]
            for name, _, row in self.list_rows("outbox")
            if row["recipient"] not in self.names
            and row["proof"]
            and not row["proof"]["signed_bytes"].startswith(SINGLE_COPY_PREFIX)
        }
        self.summary["proven_command_message_count"] = len(proven_ids)
        shown_ids = {key for rows in inboxes for key, row in rows.items() if row["is_to_command"]}
        # The repetitions of an SOS have other ids. `check_alerts` follows its notice id.
        alert_ids = {
            row["message_id"]
            for _, _, row in self.list_rows("inbox") + self.list_rows("outbox")
            if row.get("notice", {}).get("kind") == "sos"
        }
        for message_id in (proven_ids | shown_ids) - alert_ids:
            if not all(message_id in inbox or message_id in outbox for inbox, outbox in mailboxes):
                self.add_violation("log", "", message_id, "a message to command is missing at a coordinator")
        replicas = defaultdict(set)
        for name, disk, row in self.list_rows("outbox"):
            is_order = row["is_shared"] and row["call_sign"] != "command"
            if name in self.current_coordinators and is_order:
                replicas[row["message_id"]].add((name, disk))
        outcomes = Counter()
        for message_id, disks in replicas.items():
            statuses = {rows.get(message_id, {"status": "missing"})["status"] for rows in outboxes}
            if statuses == {"missing"} and len(disks) == 1 and self.was_single_copy_lost(*min(disks)):
                statuses = {"lost with its only disk"}
            elif len(statuses) > 1 or statuses == {"missing"}:
                self.add_violation("order", "", message_id, f"the coordinators report {statuses}")
            outcomes["/".join(sorted(statuses))] += 1
        self.summary["orders"] = outcomes
        logs = {sample["node"]: sample["incident_log"] for sample in self.entries["sample"]}
        if len({logs[name]["digest"] for name in self.current_coordinators}) > 1:
            self.add_violation("log", "", "digest", "the coordinators' logs differ at the end")

    def list_times_s(self, kind, name):
        entries = (entry for entry in self.entries[kind] if entry.get("type", "crash") == "crash")
        return [entry["at_s"] for entry in entries if entry["node"] == name]

    def measure_alert_delays(self, name, notice_id, sent_at_s):
        """Yield each start of the coordinator without the alert, and the time until it showed the alert.

        Later faults count toward that time. A shift that ends within the limit yields nothing.
        """
        samples = [
            s for s in self.entries["sample"] if s["node"] == name and s["changes"]["sos"].get(notice_id)
        ]
        measured_disks = set()
        for start_s in self.list_times_s("fault_ended", name):
            disk = sum(at_s < start_s for at_s in self.list_times_s("disk_replaced", name))
            shown_s = min((sample["at_s"] for sample in samples if sample["disk"] == disk), default=math.inf)
            end_s = min(
                (at_s for at_s in self.list_times_s("duty_ended", name) if at_s > start_s), default=math.inf
            )
            is_measurable = end_s > min(shown_s, start_s + SOS_LIMIT_S)
            if sent_at_s < start_s < shown_s and is_measurable and disk not in measured_disks:
                measured_disks.add(disk)
                yield start_s, shown_s - start_s

    def get_alert_start_s(self, send):
        """Return when command first had the alert of `send`. No time is promised for the radio."""
        samples = (s for s in self.entries["sample"] if s["node"] in self.coordinators)
        notice_id = send["response"]["notice_id"]
        return next((s["at_s"] for s in samples if s["changes"]["sos"].get(notice_id)), math.inf)

    def check_alert_states(self, send, notice_id):
        """The final state follows from the confirmed answers, apart from one that has no proof yet."""
        names = send["node"], *self.current_coordinators
        alerts = {name: self.get_last_rows(name, "sos").get(notice_id, {}) for name in names}
        states = {name: alert.get("state") for name, alert in alerts.items()}
        is_pending = all(
            item["status"] == "pending" for item in alerts[send["node"]].get("deliveries", [{"status": None}])
        )
        if is_pending and not any(map(states.get, self.current_coordinators)):
            self.notes[notice_id] = f"the SOS of {send['node']} is still pending, and no coordinator has it"
            return
        expected_states = dict.fromkeys(names, "open")
        for entry in self.entries["response"]:
            if entry["path"].startswith(f"/sos/{notice_id}/") and entry["code"] == 200:
                state = ALERT_STATES[entry["path"].rpartition("/")[2]]
                own_end, other_end = (names[:1], names[1:])[:: 1 if entry["node"] == send["node"] else -1]
                is_proven = any(d["proven_at_s"] for d in alerts[own_end[0]].get("update_deliveries", ()))
                has_arrived = is_proven or states[other_end[0]] == state
                expected_states |= dict.fromkeys(own_end + other_end * has_arrived, state)
                if not has_arrived:
                    self.notes[notice_id] = f"the answer to the SOS of {send['node']} is not delivered"
        if states != expected_states:
            self.add_violation("SOS", send["node"], notice_id, f"final {states=}")
        for name, alert in alerts.items():
            if alert and alert["text"] != send["body"]["text"]:
                self.add_violation("SOS", name, notice_id, f"has the text {alert['text']!r}")

    def check_alerts(self):
        delays_s = []
        for send in (e for e in self.entries["response"] if e["path"] == "/sos" and e["code"] == 200):
            notice_id = send["response"]["notice_id"]
            is_open = not any(
                entry["path"].startswith(f"/sos/{notice_id}/") for entry in self.entries["request"]
            )
            for name in self.current_coordinators if is_open else ():
                for start_s, delay_s in self.measure_alert_delays(
                    name, notice_id, self.get_alert_start_s(send)
                ):
                    delays_s.append(round(delay_s, 1))
                    if delay_s > SOS_LIMIT_S:
                        detail = f"alert of {send['node']} shown after {delay_s:.0f} s"
                        self.add_violation("SOS", name, f"{notice_id} {start_s}", detail, start_s)
            self.check_alert_states(send, notice_id)
            self.summary.setdefault("sos_arrivals_s", {})[send["node"]] = round(
                self.get_alert_start_s(send) - send["at_s"], 1
            )
        self.summary["sos_delays_s"] = sorted(delays_s)

    def list_void_names(self, at_s):
        """Return the devices that are revoked or expired at `at_s`."""
        return {name for name, end_s in self.membership_ends_s.items() if end_s < at_s}

    def check_gateways(self, frames):
        states = [s for s in self.entries["sample"] if self.roles[s["node"]] in ("relay", "gateway")]
        for sample in states:
            if (size_bytes := sample["state"]["allocated_bytes"]) > 65536:
                self.add_violation("P3", sample["node"], "arena", f"{size_bytes=}", sample["at_s"])
            if (size_bytes := sample["state"]["buffer_bytes"]) > 65536 + KEY_BYTES_MAX:
                self.add_violation("P3", sample["node"], "buffers", f"{size_bytes=}", sample["at_s"])
        self.summary["buffer_bytes_max"] = max(sample["state"]["buffer_bytes"] for sample in states)
        for frame in frames:
            if LOAD_MARKER in frame["frame"]:
                self.add_violation("P4", frame["node"], "marker", "a frame contains backbone load")
        for entry in self.entries["admissions"] + self.entries["final_admissions"]:
            if entry["after"][self.header["silent_name"]]["is_admitted"]:
                self.add_violation(
                    "P4", entry["node"], "admission", "admits an unmentioned handheld", entry["at_s"]
                )
        counts = Counter()
        for entry in self.entries["admissions"]:
            counts[entry["content"]] += 1
            counts["addresses"] += sum(admission["is_admitted"] for admission in entry["before"].values())
            if names := sorted(set(entry["missing_names"]) - self.list_void_names(entry["at_s"])):
                detail = f"{names} not admitted after {entry['delay_s']:.0f} s, disk {entry['content']!r}"
                self.add_violation("P5", entry["node"], str(entry["at_s"]), detail, entry["at_s"])
        self.summary |= {"frame_count": len(frames), "gateway_restarts": counts}
        self.summary["admission_delay_s_max"] = round(
            max((e["delay_s"] for e in self.entries["admissions"]), default=0), 1
        )

    def check_record(self, frames):
        self.check_samples()
        self.check_proofs()
        self.check_inboxes()
        self.check_sends()
        self.check_replication()
        self.check_alerts()
        self.check_gateways(frames)
        for entry in self.entries["http_error"]:
            self.add_violation("API", entry["node"], entry["path"], entry["response"], entry["at_s"])
        self.summary["fault_count"] = len(self.entries["fault_started"])
        return self.summary | {
            "violations": list(self.violations.values()),
            "notes": list(self.notes.values()),
        }


def read_run(directory):
    """Return the record's entries and the trace's transmissions."""
    entries, trace = (
        [json.loads(line) for line in (directory / f"{name}.jsonl").read_text().splitlines()]
        for name in ("record", "trace")
    )
    if not any(entry["kind"] == "end" for entry in entries):
        sys.exit(f"the record in {directory} is incomplete")
    return entries, [event for event in trace if event["event"] == "transmitted"]


def main(checker_class=Checker):
    entries, frames = read_run(Path(sys.argv[1]))
    result = checker_class(entries).check_record(frames)
    print(json.dumps(result, indent=1))
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    main()
