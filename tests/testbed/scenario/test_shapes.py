from collections import defaultdict
from itertools import pairwise

import pytest

from ridgemesh.core.errors import InputError
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import SendEvent, SetLinksEvent, parse_scenario


def create_scenario(**options):
    district = {"relays": 12, "gateways": 2, "handhelds": 24, "load": 1000}
    return parse_scenario(generate_scenario(GeneratorOptions(**district | options)))


def list_sends(**options):
    return [event for event in create_scenario(**options).events if isinstance(event, SendEvent)]


def test_valleys_link_each_relay_only_to_its_chain_neighbors():
    links = create_scenario(chain_length=5).links
    pairs = {(int(link.a[-2:]), int(link.b[-2:])) for link in links if "handheld" not in link.b}
    assert pairs == {(0, 1), *pairwise([0, 2, 3, 4, 5, 6]), *pairwise([1, 7, 8, 9, 10, 11])}


def test_members_of_a_team_report_to_one_coordinator():
    sends = list_sends(team_size=12)
    assert len({(int(e.sender[-3:]) // 12, e.recipient) for e in sends if isinstance(e.content, dict)}) == 2


def test_trackers_are_periodic_and_keep_the_load():
    sends, times_s = list_sends(trackers=True), defaultdict(list)
    for event in sends:
        if isinstance(event.content, dict):
            times_s[event.sender].append(event.at_s)
    assert len(times_s) == 24
    assert {round(b - a) for series in times_s.values() for a, b in pairwise(series)} == {167}
    assert sum(event.at_s >= 1800 for event in sends) == pytest.approx(1000, rel=0.08)


def test_moving_teams_change_links_and_stay_in_coverage():
    moves = [event for event in create_scenario(moving_teams=2).events if isinstance(event, SetLinksEvent)]
    assert len({event.node for event in moves}) == 12
    assert len({tuple(event.links) for event in moves if event.node == "handheld000"}) > 10
    for event in moves:
        assert max(link.margin_db for link in event.links if "handheld" not in link.b) >= 6


def test_prose_changes_only_the_texts():
    for default, changed in zip(list_sends(), list_sends(prose="RU, ja"), strict=True):
        assert (default.at_s, default.sender) == (changed.at_s, changed.sender)
        if isinstance(default.content, str):
            assert not changed.content.isascii()
        else:
            assert changed == default


def test_text_burst_reaches_every_handheld_in_30_s_and_each_replies():
    burst = [event for event in list_sends(text_burst=True) if event.label]
    assert len({event.recipient for event in burst if 1800 <= event.at_s < 1830}) == 24
    assert len({event.sender for event in burst if event.recipient == "coordinator00"}) == 24


def test_overload_is_followed_by_normal_load():
    times_s = [event.at_s for event in list_sends(overload=3, overload_duration=1800)]
    assert sum(1800 <= at_s < 3600 for at_s in times_s) == pytest.approx(1500, rel=0.12)
    assert sum(at_s >= 3600 for at_s in times_s) == pytest.approx(500, rel=0.15)


@pytest.mark.parametrize(
    ("name", "value"), [("prose", "xx"), ("chain_length", 2), ("team_size", 0), ("overload", float("inf"))]
)
def test_invalid_option_is_named(name, value):
    with pytest.raises(InputError, match=name):
        create_scenario(**{name: value})
