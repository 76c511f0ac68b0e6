"""The checker's verdicts on aggregate proofs, from a gateway that is made to merge two given shares."""

from dataclasses import replace

import pytest
from support.frames import encode_packet_frame
from support.simulation import create_simulation
from support.traffic import list_radio_packets

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.bls import add_signatures
from ridgemesh.gateway.forwarding.aggregation import ProofAggregator
from ridgemesh.radio.wire.proofs import (
    AggregateProof,
    ProofShare,
    encode_aggregate_proof,
    parse_aggregate_proof,
    xor_ids,
)


def run_exchange(monkeypatch, transform_shares=list):
    """`transform_shares` gets the (handheld, share) pairs of two messages, and returns those to transmit."""
    simulation, pairs = create_simulation(handheld_count=1, gateway_count=2, coordinator_count=2), []

    def send_share(aggregator, handheld, share, is_emergency, now_s):
        pairs.append((handheld, share))
        if len(pairs) < 2:
            return True
        merged_pairs, first_id = transform_shares(pairs), pairs[0][1].id_prefix
        proof = AggregateProof(
            add_signatures(*(item.signature for _, item in merged_pairs)),
            [
                ProofShare(key, item.signer_id, xor_ids(first_id, item.id_prefix))
                for key, item in merged_pairs
            ],
        )
        packet = Packet(PacketKind.PROOF, UPLINK_ADDRESS, handheld, encode_aggregate_proof(proof))
        return simulation.gateways[0].node.radio.send_packet(packet, now_s)

    monkeypatch.setattr(ProofAggregator, "send_share", send_share)
    for coordinator in simulation.coordinators:
        simulation.handhelds[0].send_text(coordinator.address, "Copy")
    simulation.advance_time(700)
    return simulation


def test_valid_aggregate_keeps_every_promise(monkeypatch):
    simulation = run_exchange(monkeypatch)
    simulation.assert_promises_kept()
    first, second = simulation.read_trace("delivered")
    assert (first["scheme"], first["signature"]) == ("bls12381", second["signature"])
    assert first["cosigned"] == [{key: second[key] for key in ("public_key", "signed_bytes")}]

    message = simulation.handhelds[0].store.list_outbox()[0]
    is_signed_by = simulation.district.is_signed_by
    assert is_signed_by("coordinator1", message.proof) and not is_signed_by("coordinator0", message.proof)
    assert not is_signed_by("coordinator1", replace(message, cosigned=()).proof)


@pytest.mark.parametrize("is_received", [False, True])
def test_gateway_may_reorder_an_aggregate_that_it_relays(monkeypatch, is_received):
    simulation = run_exchange(monkeypatch)
    packet = next(filter(parse_aggregate_proof, list_radio_packets(simulation)))
    signature, (first, second) = parse_aggregate_proof(packet)
    shares = [
        second._replace(id_difference=first.id_difference),
        first._replace(id_difference=second.id_difference),
    ]
    reordered = packet._replace(payload=encode_aggregate_proof(AggregateProof(signature, shares)))
    checker, addresses = simulation.runner.recorder.boundary, simulation.district.short_addresses
    if is_received:
        frame = encode_packet_frame(addresses["gateway0"], addresses["gateway1"], [packet], False)
        checker.record_reception("gateway1", frame)
    frame = encode_packet_frame(addresses["gateway1"], packet.destination, [reordered], False)
    checker.record_transmission("gateway1", frame)
    assert bool(simulation.create_report()["violations"]) != is_received


@pytest.mark.slow
@pytest.mark.parametrize(
    ("transform_shares", "promise", "detail"),
    [
        (lambda pairs: pairs[:1], "P5", "dropped a reply"),
        (lambda pairs: [*pairs, (999, pairs[0][1])], "P4", "999, which its radio side never mentioned"),
        (
            lambda pairs: [*pairs, (pairs[0][0], pairs[0][1]._replace(id_prefix=bytes(16)))],
            "P4",
            "matches no backbone packet",
        ),
    ],
)
def test_gateway_that_omits_or_forges_a_share(monkeypatch, transform_shares, promise, detail):
    violations = run_exchange(monkeypatch, transform_shares).create_report()["violations"]
    assert any(item["promise"] == promise and detail in item["detail"] for item in violations), violations
