"""Seeded random districts with dense faults, for checking the promises."""

from itertools import count
from random import Random
from typing import get_args

from support.simulation import create_chain, create_scenario_document

from ridgemesh.testbed.scenario.schema import Disk, FloodKind

WARMUP_S = 200
DURATION_S = 1800


def create_fault_scenario_document(seed, send_count=40):
    """Return a scenario with relay chains, every event type, and a drain that outlasts every expiry."""
    random = Random(seed)
    loss = random.choice([0, 0.05, 0.2])
    gateways = [f"gateway{index}" for index in range(random.randint(1, 3))]
    relay_indices = count()
    chains = [
        [name, *(f"relay{next(relay_indices)}" for _ in range(random.choice([0, 0, 1, 2, 5])))]
        for name in gateways
    ]
    routers = [name for chain in chains for name in chain]
    if random.random() < 0.5:
        chains.append([chain[-1] for chain in chains])
    handhelds = [f"handheld{index}" for index in range(random.randint(2, 6))]
    chains += [[name, random.choice(routers)] for name in handhelds]
    backbone_endpoints = ["coordinator0", "outsider0"]
    endpoints = handhelds + backbone_endpoints

    def create_send():
        sender, recipient = random.sample(endpoints, 2)
        text = random.randbytes(random.choice([5, 10, 20, 100])).hex()
        return {"type": "send", "from": sender, "to": recipient, "text": text}

    def create_fault():
        duration = {"duration_s": random.choice([1, 5, 30, 200])}
        handheld = random.choice(handhelds)
        flood = {
            "kind": random.choice(get_args(FloodKind)),
            "rate_per_s": 5,
            "target": random.choice([None, *endpoints, *gateways]),
        }
        return random.choice(
            [
                {
                    "type": "crash",
                    "node": random.choice(gateways),
                    "disk": random.choice(get_args(Disk)),
                    **duration,
                },
                {"type": "crash", "node": random.choice(routers + endpoints), "disk": "keep", **duration},
                {"type": "pause", "node": random.choice(routers + endpoints), **duration},
                {"type": "uplink_outage", "node": random.choice(gateways + backbone_endpoints), **duration},
                {
                    "type": "set_links",
                    "node": handheld,
                    "links": create_chain(handheld, random.choice(routers), loss=loss),
                },
                {"type": "backbone_flood", **flood, **duration},
                {"type": "announce_burst", "count": 100, "duration_s": 1},
            ]
        )

    events = [create_send() for _ in range(40)][:send_count] + [create_fault() for _ in range(15)]
    for event in events:
        event["at_s"] = round(WARMUP_S + random.uniform(0, DURATION_S), 2)
    return create_scenario_document(
        seed,
        links=[link for chain in chains for link in create_chain(*chain, loss=loss)],
        gateway_count=len(gateways),
        outsider_count=1,
        warmup_s=WARMUP_S,
        duration_s=DURATION_S,
        drain_s=1300,
        expiry_s=1000,
        events=sorted(events, key=lambda event: event["at_s"]),
    )
