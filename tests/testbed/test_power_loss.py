from http.server import BaseHTTPRequestHandler, HTTPServer
from io import StringIO
from threading import Thread

import pytest
from support.power_loss.client import RecordingClient
from support.power_loss.history import find_violations
from support.power_loss.machine import provision_durable_node
from support.power_loss.settings import API_PORTS, API_TOKEN, DISTRICT, EXPIRY_S, FAST_SCENARIO

from ridgemesh.crypto.proof import get_signed_bytes
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.node.directory import load_node
from ridgemesh.node.layout import read_api_token

SENDER, RECIPIENT = DISTRICT.identities["handheld0"], DISTRICT.identities["coordinator0"]
MESSAGE_ID = bytes(32)


def create_proof(signer=RECIPIENT, message_id=MESSAGE_ID):
    signed_bytes = get_signed_bytes(message_id)
    return StoredProof(signer.sign(signed_bytes), signed_bytes, signer.public_key[32:]).format_fields()


def create_history():
    """Return the events of one delivered message, by kind."""
    message = {"at_s": 0, "message_id": MESSAGE_ID.hex(), "row_id": 1, "text": "Copy"}
    sent = message | {"node": "handheld0", "recipient": RECIPIENT.address.hex(), "expires_at_s": EXPIRY_S}
    shown = message | {"node": "coordinator0", "sender": SENDER.address.hex()}
    request = {"to": RECIPIENT.address.hex(), "text": "Copy", "expiry_s": EXPIRY_S}
    events = {
        "accepted": sent | {"status": "pending", "request": request},
        "inbox": shown,
        "final_outbox": sent | {"status": "delivered", "proof": create_proof()},
        "final_inbox": shown,
    }
    return {kind: event | {"event": kind} for kind, event in events.items()}


def test_delivered_message_is_no_violation():
    assert list(find_violations(list(create_history().values()))) == []


@pytest.mark.parametrize(
    ("kind", "changes", "expected_condition"),
    [
        ("accepted", None, "creates no second message"),
        ("final_outbox", None, "is stored unchanged"),
        ("final_inbox", None, "is in the inbox"),
        ("final_inbox", {"row_id": 2}, "in one row"),
        ("final_inbox", {"text": "Altered"}, "what its sender submitted"),
        ("accepted", {"status": "failed"}, "final status is kept"),
        ("final_outbox", {"status": "pending"}, "has ended"),
        ("final_outbox", {"status": "failed"}, "failure follows expiry"),
        ("final_outbox", {"status": "failed", "at_s": EXPIRY_S}, "liveness"),
        ("final_outbox", {"proof": create_proof(signer=SENDER)}, "recipient signed"),
        ("final_outbox", {"proof": create_proof(message_id=b"a" * 32)}, "proof names the message"),
    ],
)
def test_missing_or_changed_event_is_a_violation(kind, changes, expected_condition):
    history = create_history()
    if changes is None:
        del history[kind]
    else:
        history[kind] |= changes
    assert any(expected_condition in violation for violation in find_violations(list(history.values())))


@pytest.mark.parametrize("name", ["gateway0", "relay0", "handheld0", "coordinator0", "outsider0"])
def test_every_role_is_provisioned_with_the_radio_and_the_shared_token(tmp_path, name):
    provision_durable_node(FAST_SCENARIO, name, tmp_path / name, "127.0.0.1", "127.0.0.1")
    node = load_node(tmp_path / name)
    assert read_api_token(node.layout) == API_TOKEN
    assert node.config.modem is None or node.config.radio == FAST_SCENARIO.radio


@pytest.mark.slow
def test_client_repeats_a_request_whose_response_ends_in_its_headers(monkeypatch):
    truncated_responses = [b"HTTP/1.0 200 OK\r\n"]

    class RequestHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            response = b'HTTP/1.0 200 OK\r\n\r\n{"messages": []}'
            self.wfile.write(truncated_responses.pop() if truncated_responses else response)

    with HTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        monkeypatch.setitem(API_PORTS, "handheld0", server.server_port)
        Thread(target=server.serve_forever).start()
        client = RecordingClient("handheld0", "127.0.0.1", StringIO())
        try:
            client.send_messages(duration_s=0, messages_per_hour=0, clients=[client])
        finally:
            server.shutdown()
    assert client.is_drained
