"""A scenario of six nodes, for tests of `ridgemesh cluster`."""

import json

from ridgemesh.testbed.scenario.generator import DEFAULT_SETTINGS

ROLES = {"team": "handheld", "gate": "gateway", "base": "coordinator", "desk": "coordinator"}
ROLES |= {"../Press": "outsider", "../press": "outsider"}


def create_document(duration_s, events=(), **settings):
    return {
        **DEFAULT_SETTINGS,
        **{"format": 1, "seed": 1, "warmup_s": 0, "duration_s": duration_s, "drain_s": 0},
        "nodes": [{"name": name, "role": role} for name, role in ROLES.items()],
        "links": [["team", "gate", 20, 0]],
        "events": sorted(events, key=lambda event: event["at_s"]),
        **settings,
    }


def write_scenario(directory, *arguments, **settings):
    path = directory / "scenario.json"
    path.write_text(json.dumps(create_document(*arguments, **settings)))
    return path


def create_send(at_s, sender, recipient, **fields):
    return {"type": "send", "at_s": at_s, "from": sender, "to": recipient, "text": f"at {at_s} s", **fields}


def create_fault(fault_type, at_s, node, duration_s, **fields):
    return {"type": fault_type, "at_s": at_s, "node": node, "duration_s": duration_s, **fields}
