"""Corrupts a record of `record_field.py` in one way at a time, and requires that the checker reports each.

python benchmarks/client_check/plant_faults.py OUTPUT_DIRECTORY
"""

import pickle
import sys
from pathlib import Path

from check import LOAD_MARKER, read_run
from check_field import FieldChecker, list_values

FAULTS = []  # The function that plants each, and a part of the violation that it must cause.


def register_fault(expected_text):
    def register(plant_fault):
        FAULTS.append((plant_fault, expected_text))

    return register


class Record:
    """A private copy of a run. A fault changes it, or appends a sample with changed rows."""

    def __init__(self, data):
        self.entries, self.frames = pickle.loads(data)
        self.checker = checker = FieldChecker(self.entries)
        checker.check_samples()
        self.coordinator = checker.current_coordinators[1]

    def find_row(self, table, is_match, role="handheld"):
        """Return the node name, the key and the row of the first match on a node's last disk."""
        checker = self.checker
        for name in (n for n in checker.roles if checker.roles[n] == role and n not in checker.revoked_names):
            for key, row in checker.tables[name, checker.last_disks[name], table].items():
                if is_match(row):
                    return name, key, row
        raise LookupError(f"the record has no matching row in {table=} of {role=}")

    def find_delivery(self, is_to_command=False):
        def is_match(row):
            send = self.checker.sends.get(row["message_id"])
            return (
                send and row["status"] == "delivered" and (send["body"]["to"] == "command") == is_to_command
            )

        return self.find_row("outbox", is_match)

    def add_sample(self, name, table, changes, delay_s=1, **fields):
        last = next(e for e in reversed(self.entries) if e["kind"] == "sample" and e["node"] == name)
        at_s = last["at_s"] + delay_s
        changes = {"views": {}, "sos": {}} | {table: changes}
        self.entries.append(last | {"at_s": at_s, "started_at_s": at_s, "changes": changes} | fields)

    def erase_rows(self, names, table, message_id):
        for entry in self.entries:
            if entry["kind"] == "sample" and entry["node"] in names:
                rows = entry["changes"][table]
                entry["changes"][table] = {
                    k: row for k, row in rows.items() if row["message_id"] != message_id
                }
            elif entry["kind"] == "stored_inbox" and entry["node"] in names:
                entry["message_ids"] = [key for key in entry["message_ids"] if key != message_id]

    def get_view(self, path):
        return self.checker.get_last_rows(self.coordinator, "views")[path]

    def show_send(self, send):
        """Add the message of `send` to the coordinator's inbox."""
        _, _, row = self.find_row("inbox", lambda row: row["is_to_command"], "coordinator")
        fields = {"message_id": send["response"]["message_id"], "received_at_s": send["at_s"]}
        self.add_sample(self.coordinator, "inbox", {"planted": row | fields})


@register_fault("invalid signature")
def swap_signature(record):
    record.find_delivery()[2]["proof"]["signature"] = record.find_row(
        "outbox", lambda row: row["proof"] and "scheme" not in row["proof"], "coordinator"
    )[2]["proof"]["signature"]


@register_fault("invalid signature")
def drop_aggregate_share(record):
    record.find_row("outbox", lambda row: (row["proof"] or {}).get("cosigned"))[2]["proof"]["cosigned"].pop()


@register_fault("proof is not bound to the id")
def reuse_proof(record):
    record.find_delivery()[2]["proof"] = record.find_delivery(True)[2]["proof"]


@register_fault("wrong signer")
def change_recipient(record):
    record.find_delivery()[2]["recipient"] = record.checker.header["addresses"]["carrier0"]
    record.find_delivery(True)[2]["recipient"] = record.checker.header["addresses"]["carrier0"]


@register_fault("delivered without a proof")
def remove_proof(record):
    record.find_delivery()[2]["proof"] = None


@register_fault("signer never stored it")
def prove_without_saving(record):
    row = record.find_delivery()[2]
    record.erase_rows([record.checker.names[row["recipient"]]], "inbox", row["message_id"])


@register_fault("stored 2 times")
def duplicate_row(record):
    name, _, row = record.find_row("inbox", bool)
    record.add_sample(name, "inbox", {"planted": row})


@register_fault("['shown'] 2 times")
def repeat_event(record):
    record.entries.append(
        next(e for e in record.entries if e["kind"] == "event" and e["event"]["kind"] == "shown")
    )


@register_fault("content or sender differs")
def alter_text(record):
    record.find_row("inbox", lambda row: row["message_id"] in record.checker.sends)[2]["text"] = "Altered"


@register_fault("inbox lost")
def lose_row(record):
    name, key, _ = record.find_row("inbox", bool)
    record.add_sample(name, "inbox", {key: None})


@register_fault("shown but never sent")
def invent_message(record):
    record.show_send({"response": {"message_id": "00" * 32}, "at_s": 0})
    record.entries[-1]["changes"]["inbox"]["planted"].pop("notice", None)


@register_fault("missing at the end")
def drop_message_silently(record):
    name, _, row = record.find_delivery()
    record.erase_rows([name], "outbox", row["message_id"])


@register_fault("failed before its expiry")
def fail_early(record):
    record.find_row("outbox", lambda row: row["status"] == "failed")[2]["expires_at_s"] += 100


@register_fault("s after expiry")
def ignore_expiry(record):
    name, key, row = record.find_row("outbox", lambda row: row["status"] == "failed")
    for _ in range(2):
        record.add_sample(name, "outbox", {key: row | {"status": "pending"}}, delay_s=10)


@register_fault("delivered became failed")
def change_outcome(record):
    name, key, row = record.find_delivery()
    record.add_sample(name, "outbox", {key: row | {"status": "failed"}})


@register_fault("idempotency key")
def send_twice(record):
    entry = record.checker.accepted_sends[0]
    record.entries.append(entry | {"response": {"message_id": "00" * 32}})


@register_fault("addressed to")
def leak_message(record):
    record.show_send(record.checker.sends[record.find_delivery()[2]["message_id"]])
    record.entries[-1] |= {"node": "carrier0", "custody": {"unconfirmed_emergencies": []}}
    record.entries[-1]["disk"] = record.checker.last_disks["carrier0"]


@register_fault("missing at a coordinator")
def lose_proven_message_everywhere(record):
    record.erase_rows(record.checker.coordinators, "inbox", record.find_delivery(True)[2]["message_id"])


@register_fault("the coordinators report")
def disagree_on_order(record):
    row = record.find_row("outbox", lambda row: row["is_shared"] and row["proof"], "coordinator")[2]
    row |= {"status": "failed", "proof": None}


@register_fault("logs differ")
def change_digest(record):
    record.add_sample(record.coordinator, "inbox", {}, incident_log={"digest": "planted"})


@register_fault("final states")
def lose_alert(record):
    notice_id = record.find_row("sos", bool, "coordinator")[1]
    for entry in record.checker.entries["sample"]:
        if entry["node"] == record.coordinator:
            entry["changes"]["sos"].pop(notice_id, None)


@register_fault("final states")
def end_alert_unasked(record):
    notice_id = record.find_row("sos", lambda row: row["state"] == "open", "coordinator")[1]
    for entry in record.checker.entries["sample"]:
        entry["changes"].get("sos", {}).get(notice_id, {})["state"] = "closed"


@register_fault("shown after")
def delay_alerts(record):
    for entry in record.checker.entries["sample"]:
        if entry["node"] == record.checker.coordinators[2]:
            entry["changes"]["sos"] = {}


@register_fault("size_bytes")
def exceed_budget(record):
    next(e for e in record.entries if e["kind"] == "sample" and e["state"] and "buffer_bytes" in e["state"])[
        "state"
    ]["allocated_bytes"] = 65537


@register_fault("backbone load")
def transmit_load(record):
    record.frames[0]["frame"] += LOAD_MARKER


@register_fault("unmentioned handheld")
def admit_silent_handheld(record):
    record.checker.entries["final_admissions"][0]["after"][record.checker.header["silent_name"]][
        "is_admitted"
    ] = True


@register_fault("not admitted")
def forget_admission(record):
    record.checker.entries["admissions"][0]["missing_names"] = ["carrier0"]


@register_fault("listed after a later message")
def reverse_written_order(record):
    for entry in record.checker.entries["written_order"]:
        entry["message_ids"].reverse()


@register_fault("was never written")
def invent_value(record):
    record.get_view("/shapes")["shapes"][0]["note"] = "Planted"


@register_fault("replaced the later")
def return_to_old_value(record):
    views = (e["changes"]["views"].get("/shapes") for e in record.checker.entries["sample"])
    old_view = next(view for view in views if view and list_values("/shapes", view))
    record.add_sample(record.coordinator, "views", {"/shapes": old_view})


@register_fault("has vanished")
def remove_record(record):
    record.add_sample(record.coordinator, "views", {"/voice-log": {"lines": []}})


@register_fault("lists a record twice")
def duplicate_record(record):
    record.get_view("/voice-log")["lines"] *= 2


@register_fault("/teams")
def diverge_view(record):
    record.get_view("/teams")["teams"][0]["member_count"] += 1


@register_fault("confirmed write is lost")
def lose_write_everywhere(record):
    for entry in record.checker.entries["sample"]:
        if view := entry["changes"]["views"].get("/incidents"):
            view["incidents"].clear()


@register_fault("marker is not listed")
def hide_markers(record):
    for name in record.checker.current_coordinators:
        record.checker.get_last_rows(name, "views")["/markers"]["markers"].clear()


@register_fault("is delivered, but it shows")
def confirm_wrong_assignment(record):
    for entry in record.checker.entries["sample"]:
        for member in entry["changes"]["views"].get("/members", {}).get("members", ()):
            member["assignment_status"] = member["assignment_status"] and "delivered"
        entry["changes"]["views"].get("/teams", {})["own_assignment"] = None


@register_fault("after its revocation")
def accept_revoked_device(record):
    checker = record.checker
    send = [send for send in checker.accepted_sends if send["node"] in checker.revoked_names][-1]
    for entry in checker.entries["request"]:
        if entry["body"].get("idempotency_key") == send["body"]["idempotency_key"]:
            entry["at_s"] = record.entries[-1]["at_s"]
    record.show_send(send)


@register_fault("went back to")
def forget_revocation(record):
    membership = {"roster_number": 1, "key_epoch": 0, "alerts": []}
    record.add_sample(record.coordinator, "inbox", {}, membership=membership)


@register_fault("lacks the revocation")
def miss_revocation(record):
    for entry in record.checker.entries["sample"]:
        if record.checker.roles[entry["node"]] == "gateway":
            entry["membership"]["key_epoch"] = 0


@register_fault("after its expiry")
def accept_expired_guest(record):
    entry = record.checker.entries["guest_expiry"][0]
    entry["expires_at_s"] = 0
    send = next(send for send in record.checker.accepted_sends if send["node"] == entry["node"])
    send["body"]["is_emergency"] = False
    record.show_send(send | {"at_s": 0})


@register_fault("does not transmit")
def silence_carrier(record):
    record.frames[:] = [frame for frame in record.frames if frame["node"] != "carrier0"]
    for delay_s in 1, 400:
        record.add_sample("carrier0", "inbox", {}, delay_s, custody={"unconfirmed_emergencies": ["remote0"]})


def list_violations(entries, frames):
    return set(FieldChecker(entries).check_record(frames)["violations"])


def main():
    data = pickle.dumps(read_run(Path(sys.argv[1])))
    original_violations, missed_names = list_violations(*pickle.loads(data)), []
    for plant_fault, expected_text in FAULTS:
        plant_fault(record := Record(data))
        violations = list_violations(record.entries, record.frames) - original_violations
        if not any(expected_text in violation for violation in violations):
            missed_names.append(plant_fault.__name__)
    print(f"{len(FAULTS) - len(missed_names)} of {len(FAULTS)} planted faults are reported; {missed_names=}")
    sys.exit(bool(missed_names))


if __name__ == "__main__":
    main()
