"""Checks P1 and P2 against the clients' record. It shares no logic with `checker`, to be independent."""

import json
import statistics
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.power_loss.settings import DISTRICT, SCENARIO, SHORT_EXPIRY_S

from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.stored_proof import parse_proof_fields

CLOCK_TOLERANCE_S = 1
PROVEN_STATUSES = "delivered", "received"

_Event = dict[str, Any]
_Conditions = Iterator[tuple[str, object]]  # Each condition's name and its truth value.

_NAMES_BY_ADDRESS = {identity.address.hex(): name for name, identity in DISTRICT.identities.items()}


def _get_content(message: _Event) -> object:
    return message["text"] if "text" in message else message["location"]


def _get_expected_content(sender: str, request: _Event) -> object:
    """LXMF has no point of interest, so one from or to an outsider is stored and sent as text."""
    roles = SCENARIO.roles[sender], SCENARIO.roles[_NAMES_BY_ADDRESS[request["to"]]]
    if "location" in request and Role.OUTSIDER in roles:
        altitude = ", altitude {altitude_m} m" if request["location"]["altitude_m"] else ""
        text = "Point of interest: {lat:.5f}, {lon:.5f}" + altitude + ", accuracy {accuracy_m} m"
        return text.format_map(request["location"])
    return _get_content(request)


def _evaluate_acceptance(sender: str, request: _Event, stored: _Event | None) -> _Conditions:
    expected = request["to"], _get_expected_content(sender, request)
    actual = stored and (stored["recipient"], _get_content(stored))
    yield "P2: accepted message is stored unchanged", actual == expected
    if request["expiry_s"] != SHORT_EXPIRY_S:
        is_proven = stored and stored["status"] in PROVEN_STATUSES
        yield "liveness: message with the long expiry is proven", is_proven


def _evaluate_inbox_row(event: _Event, shown: _Event | None, stored: _Event | None) -> _Conditions:
    yield "P1: shown message is kept, in one row", shown and shown["row_id"] == event["row_id"]
    expected = stored and (stored["node"], _NAMES_BY_ADDRESS[stored["recipient"]], _get_content(stored))
    actual = _NAMES_BY_ADDRESS[event["sender"]], event["node"], _get_content(event)
    yield "P1: shown message is what its sender submitted", actual == expected


def _evaluate_proof(event: _Event, shown: _Event | None) -> _Conditions:
    proof, recipient = parse_proof_fields(event["proof"]), _NAMES_BY_ADDRESS[event["recipient"]]
    yield "P1: proven message is in the inbox", shown
    yield "P1: recipient signed the proof", DISTRICT.is_signed_by(recipient, proof)
    if Role.OUTSIDER not in (SCENARIO.roles[recipient], SCENARIO.roles[event["node"]]):
        yield "P1: proof names the message", proof.is_bound_to(bytes.fromhex(event["message_id"]))


def _evaluate_event(
    event: _Event, shown: _Event | None, stored: _Event | None, is_accepted: bool
) -> _Conditions:
    """`shown` and `stored` are the message's rows in the final inbox and outbox."""
    status = event.get("status", "pending")
    if event["event"] == "accepted":
        yield from _evaluate_acceptance(event["node"], event["request"], stored)
    if event["event"] == "final_outbox":
        yield "P2: a repeated request creates no second message", is_accepted
        yield "P2: message has ended", status != "pending"
    if "sender" in event:
        yield from _evaluate_inbox_row(event, shown, stored)
    if status != "pending":
        yield "P2: final status is kept", stored and stored["status"] == status
    if status == "failed":
        yield "P2: failure follows expiry", event["at_s"] > event["expires_at_s"] - CLOCK_TOLERANCE_S
    if status in PROVEN_STATUSES or event.get("proof"):
        yield from _evaluate_proof(event, shown)


def find_violations(events: list[_Event]) -> Iterator[str]:
    inbox, outbox, accepted = (
        {event["message_id"]: event for event in events if event["event"] == kind}
        for kind in ("final_inbox", "final_outbox", "accepted")
    )
    for event in events:
        message_id = event.get("message_id", "")
        shown, stored = inbox.get(message_id), outbox.get(message_id)
        for name, is_true in _evaluate_event(event, shown, stored, message_id in accepted):
            if not is_true:
                yield f"{name} is false for {message_id}"


def check_record(record_path: Path) -> dict[str, Any]:
    events = list(map(json.loads, record_path.read_text().splitlines()))
    accepted = {event["message_id"]: event for event in events if event["event"] == "accepted"}
    expiries_s = {message_id: event["request"]["expiry_s"] for message_id, event in accepted.items()}
    proven = {e["message_id"]: e for e in reversed(events) if e.get("status") in PROVEN_STATUSES}
    times_s = [round(proven[key]["at_s"] - accepted[key]["at_s"]) for key in proven.keys() & accepted]
    return {
        "events": Counter(event["event"] for event in events),
        "statuses_by_expiry": Counter(
            f"{expiries_s.get(event['message_id'])} s: {event['status']}"
            for event in events
            if event["event"] == "final_outbox"
        ),
        "time_to_proof_s": times_s and {"median": statistics.median(times_s), "max": max(times_s)},
        "violations": sorted(set(find_violations(events))),
    }
