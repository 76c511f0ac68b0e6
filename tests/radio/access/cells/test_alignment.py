"""Aligned cells, and the plan of a dense district."""

from collections import Counter
from itertools import combinations

import pytest
from support.cells import NOTICE_S, create_plans, get_mesh_time_s, install_plans
from support.radio_mesh import RadioMesh
from support.surveys import create_survey, plan_survey

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.planning.density import select_nearby_links

PARENTS, FREQUENCIES = {"r1": "g0", "r2": "g0"}, {"g0": 1, "r1": 2, "r2": 2}


def count_collisions(is_aligned):
    """Return the collisions at two relays on one frequency, which hear each other as well as a handheld."""
    mesh = RadioMesh("h3-r1-g0-r2-h4 r1-r2", parameters=RadioParameters(frequency_count=8), loss=0)
    mesh.advance_time(150)
    plans = create_plans(mesh, PARENTS, FREQUENCIES, get_mesh_time_s(mesh) + NOTICE_S)
    install_plans(mesh, plans | {name: plans[name]._replace(is_aligned=is_aligned) for name in PARENTS})
    mesh.advance_time(NOTICE_S + 120)
    start_count = sum(mesh[name].modem.counters["collision"] for name in PARENTS)
    for index in range(60):  # Each message brings a grant, so no request calls for a frame between two steps.
        assert mesh["g0"].send_payload(mesh[f"h{3 + index % 2}"].short_address, index.to_bytes(100))
        mesh.advance_time(mesh.random.uniform(2, 10))
    mesh.advance_time(60)
    assert [len(mesh[name].list_payloads()) for name in ("h3", "h4")] == [30, 30]
    return sum(mesh[name].modem.counters["collision"] for name in PARENTS) - start_count


def test_aligned_relays_do_not_transmit_over_each_others_handhelds():
    assert count_collisions(is_aligned=True) == 0 < count_collisions(is_aligned=False)


@pytest.mark.parametrize("link_count_max", [29, 24])
def test_dense_district_keeps_aligned_leaves_off_its_gateways_frequencies(link_count_max):
    relays = range(1, 31)
    links = [
        (a, b, 8) for a, b in combinations(relays, 2) if min(b - a, 30 + a - b) <= link_count_max / 2 + 0.5
    ]
    survey = create_survey(relays[::6], links, [(4, {relay: 12}) for relay in relays])
    shares = plan_survey(survey, 3000, 8).shares.values()
    owner_counts = Counter(share.frequency for share in shares)
    assert all(share.is_aligned == bool(share.parent) and share.depth <= 1 for share in shares)
    assert [owner_counts[share.frequency] for share in shares if not share.parent] == [1] * 5


def test_sparse_district_aligns_no_cell():
    survey = create_survey([1], [(1, relay, 15) for relay in range(2, 9)], [(4, {2: 12})])
    assert not any(share.is_aligned for share in plan_survey(survey, frequency_count=3).shares.values())


def test_only_strong_links_of_a_dense_district_imply_common_handhelds():
    links = [(a, b, 20 if (a, b) == (1, 2) else 8) for a, b in combinations(range(1, 23), 2)]
    nearby = select_nearby_links(create_survey([1], links).relay_levels_db)
    assert {relay: levels_db for relay, levels_db in nearby.items() if levels_db} == {1: {2: 20}, 2: {1: 20}}
    sparse = create_survey([1], links[:5]).relay_levels_db
    assert select_nearby_links(sparse) == sparse
