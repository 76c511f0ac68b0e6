from ridgemesh.radio.schedule.demands import DemandTable
from ridgemesh.radio.schedule.items import Demand

from ridgemesh.core.arena import Arena

DEMAND = Demand(100, 0, 30)


def list_waiting_demands(table):
    return [record.demand for record in table.list_waiting()]


def test_late_copy_of_a_served_demand_is_ignored():
    table = DemandTable(Arena(2000))
    table.add_demand(DEMAND, 0)
    table.mark_served(DEMAND, until_s=10)
    table.add_demand(DEMAND, 9)
    assert list_waiting_demands(table) == []
    table.add_demand(DEMAND, 9, is_remainder=True)
    assert list_waiting_demands(table) == [DEMAND]


def test_unused_slot_is_demanded_again_and_its_attempts_are_counted():
    table = DemandTable(Arena(2000))
    table.add_grant(DEMAND, arrival_s=10)
    assert table.pop_unused_grants(9) == []
    (unused,) = table.pop_unused_grants(10)
    table.repeat_demand(unused)
    assert list_waiting_demands(table) == [DEMAND]
    table.add_grant(DEMAND, arrival_s=20)
    assert [grant.attempt_count for grant in table.list_grants(DEMAND.address)] == [2]


def test_full_table_keeps_the_demand_of_a_quiet_branch():
    table = DemandTable(Arena(2000))
    table.get_branch = lambda address: address // 100
    for address in range(200, 300):
        table.add_demand(Demand(address, 0, 30), 0)
    table.add_demand(DEMAND, 1)
    demands = list_waiting_demands(table)
    assert len(demands) < 100
    assert {DEMAND, Demand(200, 0, 30)} <= set(demands)
