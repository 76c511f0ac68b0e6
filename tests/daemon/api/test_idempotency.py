"""An idempotency key stands for one whole request."""

import json

from support.api import send_request
from support.processes import provision_member

POINT, OTHER_POINT = {"lat": 46.5, "lon": 7.8}, {"lat": 46.6, "lon": 7.9}
CASES = [
    ("/sos", {"text": "Fall", "location": POINT}, {"location": OTHER_POINT}),
    ("/sos", {"text": "Fall", "to": ["Team 1"]}, {"to": ["command"]}),
    ("/outbox", {"text": "Call me", "to": "Team 1", "is_private": True}, {"is_private": False}),
    ("/markers", {"kind": "clue", "location": POINT, "to": "Team 1"}, {"is_private": True}),
    ("/groups", {"text": "Return", "team": "Sweep"}, {"expiry_s": 60}),
]


def test_only_the_same_request_is_a_retry_even_if_it_is_no_longer_valid(tmp_path, reserved_port, start_node):
    directory = provision_member(tmp_path / "base", "Base", reserved_port)
    _, client = start_node(directory)
    client.save_team({"name": "Sweep", "members": ["Team 1"]})

    def post_requests(is_changed):
        results = []
        for index, (path, request, change) in enumerate(CASES):
            body = request | {"idempotency_key": str(index)} | (change if is_changed else {})
            status, record = send_request(directory, "POST", path, json.dumps(body))
            results.append((status, record.get("notice_id") or record.get("message_id")))
        return results

    first_results = post_requests(is_changed=False)
    assert {status for status, _ in first_results} == {200}
    assert post_requests(is_changed=True) == [(400, None)] * len(CASES)
    client.disband_team("Sweep")
    assert post_requests(is_changed=False) == first_results
