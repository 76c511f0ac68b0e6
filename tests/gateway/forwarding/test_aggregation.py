"""The merging of coordinators' proof shares at a gateway."""

from random import Random

import pytest
from support.gateway_rig import Rig

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.bls import BlsKey, Statement, verify_aggregate
from ridgemesh.crypto.proof import SignedShare, get_share_signed_bytes
from ridgemesh.gateway.forwarding.aggregation import FirstIdCache
from ridgemesh.gateway.whitelist.handheld_cache import HandheldAttribute, HandheldCache
from ridgemesh.gateway.whitelist.hash_table import HashTable
from ridgemesh.radio.wire.proofs import list_recipients, parse_aggregate_proof, xor_ids


@pytest.fixture
def rig():
    """The last handheld is not attached."""
    rig = Rig(gateway_count=2, handheld_count=4, coordinator_count=2)
    for handheld in rig.handhelds[:-1]:
        rig.gateways[0].attach_handheld(handheld)
    rig.advance_time(12)
    return rig


def send_share(rig, handheld, coordinator_index=0, **overrides):
    coordinator, id_prefix = rig.coordinators[coordinator_index], rig.random.randbytes(16)
    signature = BlsKey(coordinator.identity).sign(get_share_signed_bytes(id_prefix))
    share = SignedShare(signature, coordinator_index, id_prefix)._replace(**overrides)
    coordinator.send_message(handheld, share.encode(), PacketKind.PROOF)
    rig.advance_time(1.2)
    return share


def list_queued_recipients(rig):
    return list(map(list_recipients, rig.gateways[0].list_proofs()))


def test_up_to_five_shares_form_one_valid_aggregate(rig):
    shares = [send_share(rig, rig.handhelds[index % 3], index % 2) for index in range(7)]
    packets = rig.gateways[0].list_proofs()
    assert [(packet.source, len(packet.payload)) for packet in packets] == [(0, 49 + 4 * 19), (0, 49 + 19)]
    for proof, first_share in zip(map(parse_aggregate_proof, packets), shares[::5], strict=True):
        statements = [
            Statement(
                rig.roster.get_proof_key(share.signer_id).public_key,
                get_share_signed_bytes(xor_ids(first_share.id_prefix, share.id_difference)),
            )
            for share in proof.shares
        ]
        assert verify_aggregate(proof.signature, statements)


def test_each_cell_has_its_own_aggregate(rig):
    first, second, third, _ = rig.handhelds
    rig.gateways[0].last_relays[second] = 99
    for handheld in first, second, third, second:
        send_share(rig, handheld)
    assert list_queued_recipients(rig) == [[first, third], [second, second]]


def test_repeated_share_is_merged_once(rig):
    share = send_share(rig, rig.handhelds[0])
    send_share(rig, rig.handhelds[0], **share._asdict())
    assert list_queued_recipients(rig) == [[rig.handhelds[0]]]


@pytest.mark.parametrize("overrides", [{"signature": bytes(48)}, {"signer_id": 9}, {"id_prefix": bytes(16)}])
def test_unverifiable_share_invalidates_no_other(rig, overrides):
    first, second, third, _ = rig.handhelds
    for handheld in first, third:
        send_share(rig, second, **overrides)
        send_share(rig, handheld)
    assert list_queued_recipients(rig) == [[second], [second], [first, third]]


def test_refusal_by_the_radio_loses_no_share(rig):
    first, second, *_ = rig.handhelds
    send_share(rig, first)
    rig.gateways[0].send_packet = lambda packet, now_s: False
    send_share(rig, second)
    assert list_queued_recipients(rig) == [[first]]
    del rig.gateways[0].send_packet
    rig.advance_time(5)
    assert list_queued_recipients(rig) == [[first, second]]


def test_no_aggregate_lists_a_handheld_outside_the_whitelist(rig):
    first, *_, unlisted = rig.handhelds
    send_share(rig, first)
    send_share(rig, unlisted)
    rig.coordinator.send_message(first, bytes(49) + unlisted.to_bytes(2) + bytes(17), PacketKind.PROOF)
    rig.advance_time(5)
    assert list_queued_recipients(rig) == [[first]]


def test_share_does_not_join_that_of_a_handheld_that_has_left(rig):
    first, second, *_ = rig.handhelds
    send_share(rig, first)
    rig.gateways[1].attach_handheld(first)
    rig.advance_time(5)
    send_share(rig, second)
    assert list_queued_recipients(rig) == [[first], [second]]


def test_id_cache_yields_its_rows_to_addresses_and_overwrites_no_fact():
    random, table = Random(1), HashTable(Arena(20_000), "remote", 700, 4)
    cache, attributes, addresses, first_ids = FirstIdCache(table), HandheldCache(table), [], {}
    for handheld in range(1, 1501):
        attributes.set_value(HandheldAttribute.SERVING_GATEWAY, handheld, 7)
    for _ in range(200):
        addresses.append(random.randbytes(16))
        table.set_value(addresses[-1], 1)
        payload = random.randbytes(49)
        cache.set_first_id(payload, first_ids.setdefault(payload, random.randbytes(16)))
        assert (cache.get_first_id(payload) is None) == (len(table) > 198)
    for address in addresses:
        assert table.get_value(address) == 1
        table.remove_key(address)
        assert all(cache.get_first_id(key) in (None, value) for key, value in first_ids.items())
    assert attributes.get_value(HandheldAttribute.SERVING_GATEWAY, 1) == 7
