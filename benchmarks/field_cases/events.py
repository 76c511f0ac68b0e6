"""Entries of a scenario's `events`, for the scenario builders."""

from collections.abc import Callable, Iterable, Iterator
from random import Random
from typing import Any

from ridgemesh.testbed.scenario.generator import JsonObject, create_send
from ridgemesh.testbed.scenario.texts import BASE_TEXTS, FIELD_TEXTS, generate_text

COORDINATOR = "coordinator00"
PERMANENT_DURATION_S = 10**6
SOS_TEXT = "Rescuer injured, need litter team now"


def create_fault(
    fault_type: str, at_s: float, name: str, duration_s: float = PERMANENT_DURATION_S
) -> JsonObject:
    return {"at_s": at_s, "type": fault_type, "node": name, "duration_s": duration_s}


def create_move(at_s: float, name: str, links: list[list[Any]]) -> JsonObject:
    return {"at_s": at_s, "type": "set_links", "node": name, "links": links}


def create_text(random: Random, at_s: float, sender: str, recipient: str, **fields: Any) -> JsonObject:
    text = generate_text(random, BASE_TEXTS if sender == COORDINATOR else FIELD_TEXTS)
    return create_send(at_s, sender, recipient, text=text, **fields)


def create_sos(at_s: float, sender: str, label: str = "sos") -> JsonObject:
    return {"at_s": at_s, "type": "sos", "from": sender, "text": SOS_TEXT, "label": label}


def label_sends(document: JsonObject, label: str, is_selected: Callable[[JsonObject], bool]) -> JsonObject:
    """Return a copy of the scenario `document` in which the selected sends have `label`."""
    events = [
        event | {"label": label} if event["type"] == "send" and is_selected(event) else event
        for event in document["events"]
    ]
    return document | {"events": events}


def generate_arrivals_s(random: Random, start_s: float, end_s: float, load: float) -> Iterator[float]:
    """Yield the times of a Poisson process with `load` arrivals per hour."""
    at_s = start_s
    while (at_s := at_s + random.expovariate(load / 3600)) < end_s:
        yield at_s


def generate_coordinator_texts(
    random: Random, handhelds: list[str], times_s: Iterable[float], **fields: Any
) -> list[JsonObject]:
    """Return a text at each of `times_s`, from or to `COORDINATOR` with equal probability."""
    return [
        create_text(random, at_s, *random.sample([random.choice(handhelds), COORDINATOR], 2), **fields)
        for at_s in times_s
    ]


def add_events(document: JsonObject, events: Iterable[JsonObject]) -> JsonObject:
    """Return a copy of the scenario `document` that also has `events`."""
    return document | {"events": sorted([*document["events"], *events], key=lambda event: event["at_s"])}
