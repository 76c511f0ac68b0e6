"""P1 and P2 for messages to and from `command`. Each planted fault is an event that no node emitted."""

import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.proof import get_signed_bytes
from ridgemesh.crypto.stored_proof import StoredProof

REPORT = {"type": "send", "from": "handheld0", "to": "command", "text": "Segment clear"}
ORDER = {"type": "send", "from": "coordinator0", "to": "handheld0", "text": "Hold", "shared": True}
SOS = {"type": "sos", "from": "handheld0", "text": "Leg injury", "label": "injury"}


def simulate_event(event, duration_s=30, **options):
    simulation = create_simulation(coordinator_count=2, events=[event | {"at_s": 120}], **options)
    simulation.advance_time(duration_s)
    (record,) = simulation.runner.recorder.messages.records.values()
    return simulation, record


def list_violations(simulation):
    return [(v["promise"], v["node"], v["detail"]) for v in simulation.create_report()["violations"]]


def list_trace_nodes(simulation, event):
    return sorted(line["node"] for line in simulation.read_trace(event))


def repeat_shown_event(simulation, record, name, is_shared=True):
    recorder, event = simulation.runner.recorder, record.event
    address, created_at_s = simulation.nodes[event.sender].address, recorder.utc_origin_s + event.at_s
    recorder.record_shown(name, record.shown_id, address, event.content, created_at_s, is_shared)


def sign_proof(simulation, record, name):
    identity, signed_bytes = simulation.district.identities[name], get_signed_bytes(record.message_id)
    return StoredProof(
        identity.sign(signed_bytes), signed_bytes, identity.public_key[KEY_BYTES:]
    ).format_fields()


@pytest.mark.parametrize(
    ("event", "expected_names"),
    [
        (REPORT, ["coordinator0", "coordinator1"]),
        (SOS, ["coordinator0", "coordinator1"]),
        (ORDER, ["handheld0"]),
    ],
)
def test_message_is_shown_once_at_each_recipient_and_delivered_at_its_sender(event, expected_names):
    simulation, _ = simulate_event(event, duration_s=400)  # An open SOS is repeated in this time.
    report = simulation.create_report()
    assert list_trace_nodes(simulation, "shown") == expected_names
    assert list_trace_nodes(simulation, "delivered") == [event["from"]]
    assert (report["on_time_share"], report["violations"]) == (1, [])
    assert ("sos" in report["groups"]) == report["groups"]["emergency"]["measured"] == (event is SOS)


def test_sos_that_only_a_nearby_handheld_shows_is_not_on_time():
    links = create_chain("handheld0", "handheld1")
    simulation, _ = simulate_event(SOS, duration_s=100, links=links, gateway_count=1)
    report = simulation.create_report()
    assert list_trace_nodes(simulation, "shown") == ["handheld1"]
    assert (report["groups"]["sos"]["shown_on_time_share"], report["violations"]) == (0, [])


@pytest.mark.parametrize("event", [REPORT, SOS])
def test_second_display_at_one_coordinator_is_a_violation(event):
    simulation, record = simulate_event(event)
    repeat_shown_event(simulation, record, "coordinator1")
    assert list_violations(simulation) == [("P1", "coordinator1", "message 0 was shown twice")]


def test_message_to_command_at_a_handheld_is_a_violation():
    simulation, record = simulate_event(REPORT)
    repeat_shown_event(simulation, record, "handheld1")
    expected_violation = "P1", "handheld1", "message 0 was shown with the wrong sender or recipient"
    assert expected_violation in list_violations(simulation)


def test_shared_message_that_is_shown_as_private_is_a_violation():
    simulation, record = simulate_event(ORDER, duration_s=0)
    repeat_shown_event(simulation, record, "handheld0", is_shared=False)
    assert ("P1", "handheld0", "message 0 was shown as private") in list_violations(simulation)


def test_proof_by_a_handheld_does_not_deliver_a_message_to_command():
    simulation, record = simulate_event(REPORT, duration_s=0)
    proof = sign_proof(simulation, record, "handheld1")
    simulation.runner.recorder.record_delivery("handheld0", record.message_id, proof)
    expected_violation = "P1", "handheld0", "message 0 was delivered without the recipient's signature"
    assert expected_violation in list_violations(simulation)


def test_coordinator_that_signs_must_have_saved_the_message():
    simulation, record = simulate_event(REPORT, duration_s=0)
    simulation.crash_node(simulation.coordinators[1])
    proof = sign_proof(simulation, record, "coordinator1")
    simulation.runner.recorder.record_delivery("handheld0", record.message_id, proof)
    simulation.advance_time(60)
    violations = list_violations(simulation)
    assert "coordinator0" in record.shown_times_s
    assert ("P1", "coordinator1", "message 0 is in the inbox 0 times") in violations
    assert ("P1", "handheld0", "message 0 was delivered before the recipient showed it") in violations


def test_outcome_at_another_coordinator_is_checked_too():
    simulation, record = simulate_event(ORDER)
    recorder = simulation.runner.recorder
    recorder.record_delivery("coordinator1", record.message_id, sign_proof(simulation, record, "handheld1"))
    recorder.record_failure("coordinator1", record.message_id)
    assert list_violations(simulation) == [
        ("P1", "coordinator1", "message 0 was delivered without the recipient's signature"),
        ("P2", "coordinator1", "message 0 failed before its expiry"),
    ]


def test_outcome_of_a_private_message_at_another_coordinator_is_a_violation():
    simulation, record = simulate_event(ORDER | {"shared": False})
    proof = sign_proof(simulation, record, "handheld0")
    simulation.runner.recorder.record_delivery("coordinator1", record.message_id, proof)
    expected_violation = "P2", "coordinator1", "message 0 had an outcome reported by another node"
    assert list_violations(simulation) == [expected_violation]


@pytest.mark.parametrize(
    ("event", "statement", "promise", "expected_detail"),
    [
        (REPORT, "DELETE FROM outbox", "P2", "is missing from the outbox"),
        (REPORT, "UPDATE outbox SET signature = NULL", "P1", "was delivered, but its proof is not stored"),
        (
            REPORT | {"expiry_s": 1},
            "UPDATE outbox SET status = 'pending'",
            "P2",
            "failed, but is stored as pending",
        ),
    ],
)
def test_audit_compares_the_senders_disk_with_its_events(event, statement, promise, expected_detail):
    simulation, _ = simulate_event(event)
    simulation.nodes["handheld0"].host.database.execute(statement)
    assert list_violations(simulation) == [(promise, "handheld0", f"message 0 {expected_detail}")]
