from support.simulation import create_simulation

from ridgemesh.gateway.forwarding.aggregation import ProofAggregator


def test_simultaneous_shares_reach_three_handhelds_with_one_signature(monkeypatch):
    simulation = create_simulation(handheld_count=3, relay_count=1, coordinator_count=3)
    send_share, held_shares = ProofAggregator.send_share, []

    def send_shares_together(aggregator, handheld, share, is_emergency, now_s):
        held_shares.append((handheld, share, is_emergency))
        return len(held_shares) < 3 or all(send_share(aggregator, *held, now_s) for held in held_shares)

    monkeypatch.setattr(ProofAggregator, "send_share", send_shares_together)
    for handheld, coordinator in zip(simulation.handhelds, simulation.coordinators, strict=True):
        handheld.send_text(coordinator.address, "Copy")
        simulation.advance_time(5)
    simulation.advance_time(30)
    signatures = [line["signature"] for line in simulation.read_trace("delivered")]
    assert (len(signatures), len(set(signatures))) == (3, 1)
    simulation.assert_promises_kept()


def test_share_joins_an_aggregate_that_awaits_its_retry(monkeypatch):
    simulation = create_simulation(handheld_count=2, relay_count=1, coordinator_count=2)
    send_share, held_shares = ProofAggregator.send_share, []
    monkeypatch.setattr(ProofAggregator, "send_share", lambda *arguments: not held_shares.append(arguments))
    for handheld, coordinator in zip(simulation.handhelds, simulation.coordinators, strict=True):
        handheld.send_text(coordinator.address, "Copy")
    simulation.wait_until(lambda: len(held_shares) == 2)
    gateway, modem = simulation.gateways[0], simulation.runner.medium.modems[simulation.relays[0].name]
    modem.power_off()
    for *arguments, _ in held_shares:
        host = simulation.hosts[gateway.name]
        assert send_share(*arguments, host.now_s)
        host.schedule_timer()
        simulation.advance_time(20)
        assert not gateway.node.radio.list_waiting_packets()
    assert [len(packet.payload) for packet in gateway.node.radio.list_mergeable_packets()] == [49 + 19]
