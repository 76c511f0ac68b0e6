from itertools import combinations
from random import Random

import pytest
from support.surveys import FIRST_HANDHELD, create_survey, plan_survey

from ridgemesh.core.errors import InputError
from ridgemesh.radio.access.cells.plan import CHILD_COUNT_MAX, encode_relay_plan, parse_relay_plan


def create_random_survey(seed):
    random, relays = Random(seed), range(1, 11)
    links = [(a, b, random.uniform(0, 31)) for a, b in combinations(relays, 2) if random.random() < 0.3]
    groups = [(4, {relay: random.uniform(0, 31) for relay in random.sample(relays, 3)}) for _ in range(10)]
    return create_survey([1, 2], links, groups)


def list_ancestors(shares, relay):
    parent = shares[relay].parent
    return [parent, *list_ancestors(shares, parent)] if parent else []


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("load_per_hour", [0, 3000, 10**7])
def test_shares_agree_with_each_other(seed, load_per_hour):
    survey = create_random_survey(seed)
    shares = plan_survey(survey, load_per_hour, 4, seed).shares
    assert len(shares) > 5
    for relay, share in shares.items():
        ancestors = list_ancestors(shares, relay)
        assert share == parse_relay_plan(encode_relay_plan(share))
        assert share.root == [relay, *ancestors][-1] and share.root in survey.roots
        assert share.depth == len(ancestors) and share.frequency in range(4)
        assert all(shares[visit.child].parent == relay for visit in share.children)
        if share.parent:
            parent = shares[share.parent]
            assert share.parent in survey.list_links(relay)
            assert (share.parent_frequency, share.period_s) == (parent.frequency, parent.period_s)
            assert share.appointment in parent.children and share.appointment.child == relay
            assert share.appointment.offset_s < share.period_s > share.appointment.deadline_s > 0
        if backup := share.backup_parent:
            assert backup in survey.list_links(relay) and share.backup_frequency == shares[backup].frequency
            assert {relay, share.parent}.isdisjoint([backup, *list_ancestors(shares, backup)])


def test_plan_depends_only_on_the_survey_and_the_seed():
    survey = create_random_survey(0)
    reordered = survey._replace(
        relay_levels_db=dict(reversed(survey.relay_levels_db.items())),
        handheld_levels_db=dict(reversed(survey.handheld_levels_db.items())),
    )
    assert plan_survey(survey) == plan_survey(reordered) != plan_survey(survey, seed=2)


def test_one_way_link_carries_no_tree():
    survey = create_survey([1], [(1, 2, 20), (1, 3, 20)], [(1, {3: 20})])
    del survey.relay_levels_db[1][3]
    plan = plan_survey(survey)
    assert plan.shares.keys() == {1, 2} and plan.cells == {}


def test_weak_link_is_bypassed():
    shares = plan_survey(create_survey([1], [(1, 2, 20), (2, 3, 20), (1, 3, 2)], [(5, {3: 20})])).shares
    assert list_ancestors(shares, 3) == [2, 1]


def test_busy_gateway_sheds_a_relay_only_under_load():
    survey = create_survey([1, 2], [(1, 3, 25), (2, 3, 7)], [(60, {1: 20}), (30, {3: 20})])
    assert [plan_survey(survey, load).shares[3].parent for load in (100, 2500)] == [1, 2]


def test_handhelds_between_two_cells_are_expected_in_the_idle_one():
    plan = plan_survey(create_survey([1, 2], [], [(10, {1: 25, 2: 12}), (50, {1: 20})]), 2500)
    assert {plan.cells[FIRST_HANDHELD + index] for index in range(10)} == {2}


def test_cells_that_share_handhelds_get_different_frequencies():
    relays = range(1, 9)
    groups = [(6, {relay: 15, relay % 8 + 1: 14}) for relay in relays]
    shares = plan_survey(create_survey(relays, [], groups), 2000, 3).shares
    assert all(shares[relay].frequency != shares[relay % 8 + 1].frequency for relay in relays)


def test_surplus_children_get_another_parent():
    relays = range(2, CHILD_COUNT_MAX + 5)
    links = [(1, relay, 30) for relay in relays] + [(a, b, 0) for a, b in combinations(relays, 2)]
    shares = plan_survey(create_survey([1], links), 0).shares
    assert len(shares) == 1 + len(relays) and len(shares[1].children) == CHILD_COUNT_MAX


def test_period_grows_with_the_load():
    survey = create_survey([1], [(1, 2, 20)], [(40, {2: 20})])
    assert plan_survey(survey, 0).shares[1].period_s < 7 < 14 < plan_survey(survey, 3000).shares[1].period_s


def test_survey_without_a_root_gives_no_share():
    assert plan_survey(create_survey([], [(1, 2, 20)], [(1, {1: 20})])) == ({}, {}, 0, {})


@pytest.mark.parametrize("frequency_count", [2, 17])
def test_unusable_frequency_count_is_refused(frequency_count):
    with pytest.raises(InputError, match=f"3 to 16 frequencies, not {frequency_count}"):
        plan_survey(create_random_survey(0), frequency_count=frequency_count)


def test_estimated_handhelds_are_not_expected_to_leave_a_crowded_branch():
    links, groups = [(1, 3, 20), (2, 3, 8)], [(40, {1: 20}), (50, {3: 20, 2: 18})]
    survey = create_survey([1, 2], links, groups)
    cells = {handheld: max(levels, key=levels.get) for handheld, levels in survey.handheld_levels_db.items()}
    plan = plan_survey(survey._replace(cells=cells), 2200)
    assert plan.cells == cells and plan.shares[3].parent == 2


def test_relay_with_an_unusable_link_does_not_hide_the_saturation_of_its_tree():
    links = [(1, 3, 25), (2, 3, 7), (1, 4, 0)]
    survey = create_survey([1, 2], links, [(60, {1: 20}), (30, {3: 20}), (1, {4: 20})])
    assert plan_survey(survey, 2500).shares[3].parent == 2
