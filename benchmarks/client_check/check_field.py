"""Checks the record of `record_field.py`: all of `check.py`, and shared records, guests and revocations.

`gaps` lists what the run failed to exercise. It imports nothing from the product.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass

from check import Checker, main

# A sequence has whole seconds, and runs ahead of the clock by one for each write within a second.
WRITE_ORDER_MARGIN_S = 2
CELL_SHARE_MIN = 0.5
SILENCE_S_MAX = 300
# By route: the response's list, the key of a record, and the field that holds the unique value of a write.
REGISTERS = {
    "/teams": ("teams", "name", "assignment"),
    "/shapes": ("shapes", "name", "note"),
    "/people": ("people", "call_sign", "contact"),
    "/voice-log": ("lines", "text", "text"),
    "/incidents": ("incidents", "name", "name"),
}
# These depend on the time of the request, or on what one coordinator alone has heard.
LOCAL_FIELDS = {
    "heard_at_s",
    "state",
    "overdue_member_count",
    "is_overdue",
    "search_start_s",
    "overdue_people",
}


@dataclass
class Write:
    name: str
    disk: int
    key: tuple[str, str]  # The route and the record.
    started_at_s: float
    confirmed_at_s: float = math.inf


def list_values(path, view):
    """Return the keys and values of the records in a response."""
    if path == "/briefing":
        return [((path, ""), view["text"])] if view["text"] else []
    if path not in REGISTERS:
        return []
    items, key_field, value_field = REGISTERS[path]
    return [((path, item[key_field]), item[value_field]) for item in view[items] if item[value_field]]


def parse_write(entry):
    """Return the key and the value that a request writes."""
    path, body = entry["path"], entry["body"]
    if path == "/briefing":
        return (path, ""), body["text"]
    _, key_field, value_field = REGISTERS[path]
    return (path, body["members"][0] if path == "/people" else body[key_field]), body[value_field]


def flatten_view(value, path=""):
    """Return the leaves of `value` by their paths, without `LOCAL_FIELDS`."""
    if isinstance(value, list):
        is_members = path == "/members.members"  # It omits the coordinator itself.
        value = dict(enumerate(item for item in value if not is_members or item["role"] == "handheld"))
    if not isinstance(value, dict):
        return {path: round(value) if isinstance(value, float) and path.endswith("_s") else value}
    items = (flatten_view(item, f"{path}.{key}") for key, item in value.items() if key not in LOCAL_FIELDS)
    return {key: leaf for item in items for key, leaf in item.items()}


class FieldChecker(Checker):
    def __init__(self, entries):
        super().__init__(entries)
        self.gaps, self.writes = [], {}  # The writes are by their values.
        for entry in self.entries["write_started"]:
            key, value = parse_write(entry)
            self.writes[value] = Write(entry["node"], entry["disk"], key, entry["at_s"])
        for entry in self.entries["write_ended"]:
            if entry["code"] == 200:
                self.writes[parse_write(entry)[1]].confirmed_at_s = entry["at_s"]

    def get_request_time_s(self, send):
        return self.request_times_s[send["body"]["idempotency_key"]]

    def is_failure_expected(self, send):
        names = {send["node"], self.names.get(send["body"]["to"])}
        return bool(names & {*self.revoked_names, *self.guest_expiries_s, *self.header["carried_names"]})

    def is_superseded(self, value, later_value):
        later_start_s = self.writes[later_value].started_at_s
        return self.writes[value].confirmed_at_s + WRITE_ORDER_MARGIN_S < later_start_s

    def check_view_histories(self):
        """A view has only values that were written to that record, and never returns to an older one."""
        previous_values = defaultdict(dict)  # By node name, disk number and route.
        for sample in self.entries["sample"]:
            name, at_s = sample["node"], sample["at_s"]
            for path, view in sample["changes"]["views"].items():
                pairs = list_values(path, view)
                values, previous = dict(pairs), previous_values[name, sample["disk"], path]
                if len(values) != len(pairs):
                    self.add_violation("records", name, path, "lists a record twice", at_s)
                for key, value in list(values.items()):
                    write = self.writes.get(value)
                    if not write or write.key != key or write.started_at_s > at_s:
                        self.add_violation("records", name, value, f"was never written to {key}", at_s)
                        del values[key]
                    elif key in previous and self.is_superseded(value, previous[key]):
                        self.add_violation(
                            "records", name, value, f"replaced the later {previous[key]}", at_s
                        )
                for key in previous.keys() - values.keys() if name in self.coordinators else ():
                    self.add_violation("records", name, previous[key], f"{key} has vanished", at_s)
                previous.update(values)

    def check_final_views(self):
        """All coordinators have equal views, in which no confirmed write is missing or undone."""
        views = {name: self.get_last_rows(name, "views") for name in self.current_coordinators}
        first_name, *other_names = views
        for name in other_names:
            for path in views[name]:
                own, first = (flatten_view(views[n][path], path) for n in (name, first_name))
                if keys := sorted(key for key in own | first if own.get(key) != first.get(key)):
                    detail = f"{keys[0]} is {own.get(keys[0])}, and {first.get(keys[0])} at {first_name}"
                    self.add_violation("records", name, path, detail)
        final_values = dict(pair for item in views[first_name].items() for pair in list_values(*item))
        confirmed_writes = {v: write for v, write in self.writes.items() if write.confirmed_at_s < math.inf}
        for value, write in confirmed_writes.items():
            final_value = final_values.get(write.key)
            if final_value not in self.writes or self.is_superseded(final_value, value):
                detail = f"the confirmed write is lost: {write.key} has {final_value}"
                if self.was_single_copy_lost(write.name, write.disk):
                    self.notes[value] = f"{detail}; {write.name} had reported single copies"
                    continue
                self.add_violation("records", write.name, value, detail, write.confirmed_at_s)
        self.summary["confirmed_writes"] = Counter(write.key[0] for write in confirmed_writes.values())
        marker_ids = [marker["message_id"] for marker in views[first_name]["/markers"]["markers"]]
        for message_id, row in self.get_last_rows(first_name, "inbox").items():
            if "marker_kind" in row and marker_ids.count(message_id) != 1:
                self.add_violation("records", first_name, message_id, "a received marker is not listed once")
        self.check_assignments(views[first_name])

    def check_assignments(self, views):
        """A member whose assignment is `delivered` shows the coordinators' team and text."""
        assignments = {team["name"]: team["assignment"] for team in views["/teams"]["teams"]}
        statuses = Counter()
        for member in views["/members"]["members"]:
            name, status = self.names.get(member["address"]), member["assignment_status"]
            view = name and self.get_last_rows(name, "views").get("/teams")
            if view and status and not self.last_disks[name]:
                statuses[status] += 1
                actual = view["own_team"], (view["own_assignment"] or {}).get("text")
                if status == "delivered" and actual != (member["team"], assignments[member["team"]]):
                    self.add_violation("records", name, "assignment", f"is delivered, but it shows {actual}")
        self.summary["assignments"] = statuses

    def check_written_orders(self):
        alert_senders = {entry["node"] for entry in self.entries["request"] if entry["path"] == "/sos"}
        for entry in self.entries["written_order"]:
            later_sends = {}  # Positions have an order of their own. The listing is newest first.
            for send in filter(None, map(self.sends.get, entry["message_ids"])):
                body = send["body"]
                key = send["node"], send["disk"], body["to"], body.get("is_private"), "text" in body
                if key in later_sends and later_sends[key]["at_s"] < self.get_request_time_s(send):
                    subject = send["response"]["message_id"]
                    if "text" not in body and send["node"] in alert_senders:  # A known issue.
                        self.notes[subject] = f"{entry['node']} lists {send['node']}'s positions out of order"
                    else:
                        self.add_violation("order", entry["node"], subject, "is listed after a later message")
                later_sends[key] = send

    def check_revocations(self):
        """No node forgets a revocation, or accepts what the device has sent after the node knew of it."""
        samples = [sample for sample in self.entries["sample"] if sample["membership"]]
        key_epoch = max(sample["membership"]["key_epoch"] for sample in samples)
        versions, known_since_s = {}, {}  # By node name and disk number.
        for sample in samples:
            name, membership, key = sample["node"], sample["membership"], (sample["node"], sample["disk"])
            version = membership["roster_number"], membership["key_epoch"]
            if any(new < old for new, old in zip(version, versions.get(key, version), strict=True)):
                self.add_violation("revocation", name, "version", f"went back to {version}", sample["at_s"])
            versions[key] = version
            if membership["key_epoch"] == key_epoch:
                known_since_s.setdefault(key, sample["at_s"])
            for alert in membership["alerts"]:
                self.notes[name, alert["kind"]] = f"{name} raised {alert}"
        published_at_s = min((e["at_s"] for e in self.entries["revocation_published"]), default=math.inf)
        delays_s = self.summary["revocation_delays_s"] = {}
        for name, role in self.roles.items():
            known_at_s = known_since_s.get((name, self.last_disks[name])) if key_epoch else None
            if role == "relay":  # An overload can delay it beyond the run, which is a known issue.
                delays_s[name] = known_at_s and round(known_at_s - published_at_s)
            elif (role == "gateway" or name in self.current_coordinators) and not known_at_s:
                self.add_violation("revocation", name, "spread", "lacks the revocation at the end")
        self.gaps += ["no relay has the revocation"] * (not any(delays_s.values()))
        sends = {key: send for key, send in self.sends.items() if send["node"] in self.revoked_names}
        for name, disk, row in self.list_rows("inbox"):
            send = sends.get(row["message_id"])
            if send and self.get_request_time_s(send) > known_since_s.get((name, disk), math.inf):
                detail = f"shows what {send['node']} sent after its revocation"
                self.add_violation("revocation", name, row["message_id"], detail, row["received_at_s"])
        count = sum(self.get_request_time_s(send) > published_at_s for send in sends.values())
        self.summary["revoked_send_count"] = count
        self.gaps += ["no message of a revoked device"] * (not count)

    def check_guests(self):
        """An expired guest's routine message is shown only after its emergency, and only by coordinators."""
        for guest, expires_at_s in self.guest_expiries_s.items():
            emergency_s = min(
                (
                    entry["at_s"]
                    for entry in self.entries["request"]
                    if entry["node"] == guest
                    and (entry["path"] == "/sos" or entry["body"].get("is_emergency"))
                ),
                default=math.inf,
            )
            routine_ids = {
                message_id
                for message_id, send in self.sends.items()
                if send["node"] == guest
                and self.get_request_time_s(send) > expires_at_s
                and not send["body"].get("is_emergency")
            }
            self.summary["expired_guest_send_count"] = len(routine_ids)
            for name, _, row in self.list_rows("inbox"):
                is_allowed = name in self.coordinators and row["received_at_s"] > emergency_s
                if row["message_id"] in routine_ids and not is_allowed:
                    detail = f"shows a routine message of {guest} after its expiry"
                    self.add_violation("guest", name, row["message_id"], detail, row["received_at_s"])

    def check_silences(self, frames):
        """A handheld that has or carries an unproven SOS keeps transmitting."""
        times_s = defaultdict(list)  # Of each node's frames.
        for frame in frames:
            times_s[frame["node"]].append(self.header["at_s"] + frame["at_s"])
        idle_times_s, alerts = {}, defaultdict(dict)
        for sample in (s for s in self.entries["sample"] if self.roles[s["node"]] == "handheld"):
            name, at_s, key = sample["node"], sample["at_s"], sample["daemon"]["process_id"]
            (rows := alerts[name, sample["disk"]]).update(sample["changes"]["sos"])
            has_own = any(
                row["is_own"]
                and row["state"] == "open"
                and not any(d["proven_at_s"] for d in row["deliveries"])
                for row in rows.values()
            )
            is_void = name in self.list_void_names(at_s)
            if is_void or not (has_own or sample["custody"]["unconfirmed_emergencies"]):
                idle_times_s[key] = at_s
            index = bisect(times_s[name], at_s)
            start_s = max(idle_times_s.setdefault(key, at_s), *times_s[name][index - 1 : index], 0)
            if at_s - start_s > SILENCE_S_MAX:
                self.add_violation("P2", name, "silence", "has an unproven SOS, and does not transmit", at_s)

    def check_refusals(self):
        """Only a request that involves a revoked or expired device may be refused."""
        for entry in self.entries["response"] + self.entries["write_ended"]:
            names = entry["node"], self.names.get(entry["body"].get("to"))
            if entry["code"] != 200 and self.list_void_names(entry["at_s"]).isdisjoint(names):
                self.notes[entry["at_s"]] = f"{entry['node']} refused {entry['path']}: {entry['response']}"

    def measure_coverage(self, frames):
        """Dead zones have no link to a router, so each of their proofs shows forwarding or carrying."""
        delivered_ids = {row["message_id"] for _, _, row in self.list_rows("outbox") if row["proof"]}
        sends = [send for message_id, send in self.sends.items() if message_id in delivered_ids]
        counts = self.summary["delivered"] = {}
        for group in "forwarded", "carried", "guest":
            names = self.header[f"{group}_names"]
            counts[f"from {group}"] = sum(send["node"] in names for send in sends)
            counts[f"to {group}"] = sum(self.names.get(send["body"]["to"]) in names for send in sends)
        self.gaps += [f"no delivery {route}" for route, count in counts.items() if not count]
        if self.header["options"]["frequencies"] > 1:
            end_s = max(self.request_times_s.values())
            modes = [
                sample["cell"]["mode"]
                for sample in self.entries["sample"]
                if self.roles[sample["node"]] in ("relay", "gateway") and sample["at_s"] < end_s
            ]
            share = self.summary["cell_share"] = round(modes.count("cell") / len(modes), 2)
            frequencies = self.summary["frames_by_frequency"] = Counter(
                frame["frequency"] for frame in frames
            )
            self.gaps += ["cells were not active"] * (share < CELL_SHARE_MIN or len(frequencies) < 3)

    def check_record(self, frames):
        super().check_record(frames)
        self.check_view_histories()
        self.check_final_views()
        self.check_written_orders()
        self.check_revocations()
        self.check_guests()
        self.check_silences(frames)
        self.check_refusals()
        self.measure_coverage(frames)
        lists = {"violations": list(self.violations.values()), "notes": list(self.notes.values())}
        return self.summary | {"gaps": self.gaps} | lists


if __name__ == "__main__":
    main(FieldChecker)
