"""Small districts with steady traffic."""

from itertools import combinations
from random import Random

from support.simulation import create_chain, create_simulation

from ridgemesh.testbed.report.summary import ON_TIME_LIMIT_S, compute_time_to_proof_s

ROUTERS = ("gateway0", "relay0", "relay1", "gateway1")
_TEAM_SIZE = 4


def create_links(handheld_counts, routers=ROUTERS, loss=0.02):
    """Return a chain of `routers` with `handheld_counts` each. Only members of one team hear each other."""
    random = Random(0)
    links = create_chain(*routers, margin_db=11, loss=loss)
    first_index = 0
    for router, handheld_count in zip(routers, handheld_counts, strict=True):
        indices = range(first_index, first_index + handheld_count)
        first_index += handheld_count
        links += [[router, f"handheld{index}", random.randint(12, 28), loss] for index in indices]
        links += [
            [f"handheld{a}", f"handheld{b}", 25, loss]
            for a, b in combinations(indices, 2)
            if a // _TEAM_SIZE == b // _TEAM_SIZE
        ]
    return links


def create_district(seed=1, links=None, startup_s=300, **options):
    return create_simulation(
        seed,
        links=links or create_links([10, 8, 3, 3]),
        startup_s=startup_s,
        backbone={"announces_per_s": 0.1},
        **options,
    )


def create_busy_district(seed=1, **options):
    """Return a district whose queues and congestion levels reflect recent traffic."""
    simulation = create_district(seed, **options)
    run_traffic(simulation, 30, 900)
    run_traffic(simulation, 60, 450)
    return simulation


def run_traffic(simulation, duration_s, load_per_hour=500):
    """Send texts between the coordinator and random handhelds, one in four downward. Return their records."""
    scheduler, records = simulation.scheduler, simulation.runner.recorder.messages.records
    random = Random(f"{simulation.scenario.seed}/{scheduler.now_s}")
    first_index, end_s = len(records), scheduler.now_s + duration_s
    while (at_s := scheduler.now_s + random.expovariate(load_per_hour / 3600)) < end_s:
        scheduler.run_until(at_s)
        pair = [random.choice(simulation.handhelds), simulation.coordinators[0]]
        sender, recipient = pair if random.random() < 0.75 else reversed(pair)
        sender.send_text(recipient.address, f"Segment {random.randrange(100)} clear")
    scheduler.run_until(end_s)
    return list(records.values())[first_index:]


def wait_until_proven(simulation, timeout_s=600):
    """Wait for the proof of every message so far, and check the promises."""
    records = simulation.runner.recorder.messages.records.values()
    deadline_s = simulation.scheduler.now_s + timeout_s
    while pending := [record.event for record in records if record.delivered_at_s is None]:
        assert simulation.scheduler.now_s < deadline_s, (
            f"{len(pending)} pending after {timeout_s=}: {pending[:3]}"
        )
        simulation.advance_time(5)
    simulation.assert_promises_kept()


def compute_on_time_share(records):
    return sum(compute_time_to_proof_s(record) <= ON_TIME_LIMIT_S for record in records) / len(records)
