"""A contact's retries can saturate the radio, but must not shut the members out."""

import pytest
from support.simulation import create_simulation
from support.traffic import assert_delivered, is_proven

STOCK_RETRY_DELAYS_S = (11, 17, 27, 39)
REPLY_INTERVAL_S = 10


def schedule_stock_replies(simulation, outsider, handheld, duration_s):
    """Like lxmf 0.6.2, encrypt each unproven reply anew four times, whatever the sender's own timeout."""
    scheduler, node = simulation.scheduler, outsider.node

    def repeat_reply(message_id):
        for _, transfer in node.messenger._outbox.find_transfers((message_id,)):
            if transfer.prepare_attempt(outsider.host.now_s) is None:
                for packet in transfer.create_attempt(outsider.host.now_s):
                    node.send_packet(packet, outsider.host.now_s)

    def send_reply(offset_s):
        message_id = outsider.send_text(handheld.address, f"The road is open up to km {offset_s}")
        for delay_s in STOCK_RETRY_DELAYS_S:
            scheduler.call_at(scheduler.now_s + delay_s, repeat_reply, message_id)

    for offset_s in *range(1, 5), *range(0, duration_s, REPLY_INTERVAL_S):  # A burst starts the retries.
        scheduler.call_at(scheduler.now_s + offset_s, send_reply, offset_s)


def create_saturated_district(**options):
    simulation = create_simulation(outsider_count=1, **options)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    schedule_stock_replies(simulation, outsider, handheld, 900)
    simulation.advance_time(240)
    assert simulation.gateways[0].get_node_status()["radio"]["queued_bytes"] > 1500
    return simulation


@pytest.mark.slow
@pytest.mark.parametrize("duty_cycle_percent", [100, 10])
def test_routine_order_passes_the_backlog_of_a_contacts_retries(duty_cycle_percent):
    simulation = create_saturated_district(radio={"duty_cycle_percent": duty_cycle_percent})
    member = simulation.handhelds[1]
    simulation.coordinators[0].send_text(member.address, "Go to segment 4")
    simulation.wait_until(member.list_inbox_contents, timeout_s=300)


BEHIND_RELAYS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the relays are saturated too")


@pytest.mark.slow
@pytest.mark.parametrize("relay_count", [0, pytest.param(2, marks=BEHIND_RELAYS)])
def test_handhelds_get_their_texts_out_during_a_contacts_retries(relay_count):
    for seed in 1, 2, 3:
        simulation = create_saturated_district(seed=seed, relay_count=relay_count)
        recipients = simulation.outsiders[0], simulation.coordinators[0]
        sends = [
            (handheld, handheld.send_text(recipient.address, "Segment 3 clear"))
            for handheld, recipient in zip(simulation.handhelds, recipients, strict=True)
        ]
        simulation.wait_until(lambda sends=sends: all(is_proven(*send) for send in sends), timeout_s=300)


@pytest.mark.slow
def test_outsiders_proof_overtakes_the_backlog_of_its_retries():
    simulation = create_saturated_district()
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    simulation.advance_time(240)
    message_id = handheld.send_text(outsider.address, "Segment 3 clear")
    simulation.wait_until(lambda: "Segment 3 clear" in outsider.list_inbox_contents(), timeout_s=300)
    simulation.wait_until(lambda: is_proven(handheld, message_id), timeout_s=60)  # The backlog takes 120 s.


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_admitted_long_replies_survive_lost_fragments_in_a_backlog(seed):
    simulation = create_simulation(seed, outsider_count=1, relay_count=1, loss=0.1)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    messenger = outsider.node.messenger
    messenger._outbox._start_attempt = lambda flow, now_s: False  # Each reply is sent once, below.
    for index in range(7):
        message_id = outsider.send_text(handheld.address, str(index) * 240)
        ((_, transfer),) = messenger._outbox.find_transfers((message_id,))
        for packet in transfer.create_attempt(outsider.host.now_s):
            outsider.node.send_packet(packet, outsider.host.now_s)
    simulation.wait_until(lambda: len(handheld.list_inbox_contents()) == 7, timeout_s=900)
