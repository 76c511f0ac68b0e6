"""Without a partition, a shared order has one outcome, and has it soon after its expiry."""

from unittest.mock import Mock

import pytest
from support.command import create_command_district, submit_message
from support.membership import revoke_node

EXPIRY_S = 120


class OrderRig:
    """An order has reached its handheld. Coordinators get the proof only from `deliver_proof`."""

    def __init__(self, coordinator_count=2, **options):
        self.simulation = simulation = create_command_district(coordinator_count, **options)
        self.author, self.peer = simulation.coordinators[:2]
        self._proofs = Mock()
        for node in simulation.coordinators:
            self.intercept_proofs(node)
        self._start_s = simulation.scheduler.now_s
        self.order_id = submit_message(
            self.author, simulation.handhelds[0].address, "Return", expiry_s=EXPIRY_S
        )
        simulation.wait_until(lambda: self._proofs.called)

    def intercept_proofs(self, node):
        node.node.messenger._members.receive_proof = self._proofs

    def deliver_proof(self, node):
        members = node.node.messenger._members
        type(members).receive_proof(members, self._proofs.call_args.args[0], node.host.now_s)
        node.host.schedule_timer()

    def advance_to(self, age_s):
        self.simulation.scheduler.run_until(self._start_s + age_s)

    def wait_for_outcome(self, node, timeout_s=30):
        self.simulation.wait_until(lambda: node.get_status(self.order_id) != "pending", timeout_s)
        return node.get_status(self.order_id)


def test_author_that_has_just_returned_waits_for_the_previous_senders_outcome():
    rig = OrderRig()
    rig.simulation.crash_node(rig.author)
    rig.advance_to(EXPIRY_S - 15)
    rig.simulation.restart_node(rig.author)
    rig.intercept_proofs(rig.author)
    rig.advance_to(EXPIRY_S - 2)
    expiry_s = rig.author.node.messenger._outbox._entries[rig.order_id].expiry_s - rig.author.host.now_s
    peer_expiry_s = rig.peer.node.messenger._outbox._entries[rig.order_id].expiry_s - rig.peer.host.now_s
    rig.simulation.advance_time(min(expiry_s, peer_expiry_s) - 0.05)
    rig.deliver_proof(rig.peer)
    assert rig.wait_for_outcome(rig.author) == "delivered"


@pytest.mark.parametrize("seed", range(1, 4))
def test_standby_that_is_paused_briefly_waits_for_the_authors_outcome(seed):
    rig = OrderRig(seed=seed)
    rig.advance_to(EXPIRY_S - 5)
    rig.simulation.apply_event("pause", node=rig.peer.name, duration_s=9)
    rig.advance_to(EXPIRY_S - 3)
    rig.deliver_proof(rig.author)
    rig.advance_to(EXPIRY_S + 3.99)
    rig.peer.node.handle_timer(rig.peer.host.now_s)  # A resumed process can run it before it reads.
    assert rig.wait_for_outcome(rig.peer) == "delivered"


@pytest.mark.parametrize("expected", ["delivered", "failed"])
def test_proof_that_a_paused_author_reads_late_does_not_decide_the_outcome(expected):
    rig = OrderRig()
    rig.simulation.apply_event("pause", node=rig.author.name, duration_s=EXPIRY_S + 10)
    rig.advance_to(60)
    if expected == "delivered":
        rig.deliver_proof(rig.peer)
    rig.advance_to(EXPIRY_S + 10)
    rig.deliver_proof(rig.author)
    assert rig.wait_for_outcome(rig.author) == expected
    rig.simulation.advance_time(10)
    assert all(node.store.get_outbox_message(rig.order_id).proof for node in (rig.author, rig.peer))


def test_revocation_does_not_fail_an_order_whose_delivery_is_being_announced():
    rig = OrderRig(3)
    observer = rig.simulation.coordinators[2]
    rig.simulation.crash_node(rig.author)
    rig.advance_to(60)
    rig.deliver_proof(rig.peer)
    revoke_node(rig.simulation, rig.author, publisher=observer)
    assert rig.wait_for_outcome(observer) == "delivered"


def test_only_sender_fails_its_order_at_the_expiry():
    rig = OrderRig()
    rig.advance_to(EXPIRY_S - 0.1)
    assert rig.wait_for_outcome(rig.author, timeout_s=0.2) == "failed"


def test_returning_author_waits_for_a_peer_that_has_become_slow():
    rig = OrderRig()
    rig.simulation.crash_node(rig.author)
    rig.advance_to(60)
    rig.deliver_proof(rig.peer)
    rig.advance_to(EXPIRY_S + 2)
    rig.simulation.apply_event("pause", node=rig.peer.name, duration_s=9)
    rig.simulation.restart_node(rig.author)
    assert rig.wait_for_outcome(rig.author) == "delivered"


@pytest.mark.parametrize(
    "delay_s_max",
    [
        34,
        pytest.param(
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a slow peer may have a proof"
            ),
        ),
    ],
)
def test_coordinator_that_has_just_connected_reports_an_expiry_in_time(delay_s_max):
    rig = OrderRig()
    for node in rig.author, rig.peer:
        rig.simulation.crash_node(node)
    rig.advance_to(EXPIRY_S + 60)
    rig.simulation.restart_node(rig.author)
    rig.simulation.wait_until(lambda: rig.author.node.has_uplink)
    assert rig.wait_for_outcome(rig.author, delay_s_max) == "failed"
