"""Bound the load that one half-duplex modem for each relay could carry, by linear programs.

The bounds assume the links at time 0, each handheld's true rate, fractional routes, and no interference,
latency, polls or acknowledgements. A byte is repeated until the link's mean loss lets it pass. Links below
3 dB are unused.

\b
gateway: only gateways' time counts, a packet costs its payload and header, and teammates' messages are free.
payload: the same for every relay.
access:  also a frame for each upward packet of a handheld, and 2.2 request slots for each of its messages.
batched: every message takes 1 s in a cell and 0.75 s on a link, as in the study of contention on several
         frequencies.
"""

import math

import click
import numpy as np
from capacity import format_loads
from districts import COORDINATOR, GATEWAY, HANDHELD, OUTSIDER, RADIO_COUNT, RELAY_COUNT, read_district
from models import add_district_options
from scipy.optimize import linprog
from scipy.sparse import lil_matrix

BYTE_S, HANDHELD_FRAME_S, REQUEST_S, MARGIN_MIN_DB = 0.008, 0.216, 2.2 * 0.216, 3
SHARE_BYTES = 19 + 33 / 9  # Aggregates of nine.
TEAM_SIZE = 6
BATCHED_CELL_S, BATCHED_LINK_S = 1.0, 0.75


def measure_demands(roles, sends):
    """Return each radio's payload time, access time and message count, for one message of the district."""
    payload_s, access_s, counts = np.zeros((3, len(roles)))
    for sender, recipient, text_bytes in sends:
        counts[[sender, recipient]] += 1
        size = text_bytes + 12 if text_bytes else 16
        teams = {(node - RELAY_COUNT) // TEAM_SIZE for node in (sender, recipient)}
        if max(sender, recipient) < RADIO_COUNT and len(teams) == 1:
            continue
        if roles[sender] == HANDHELD:
            total = {COORDINATOR: size + 4 + SHARE_BYTES, HANDHELD: size + 56, OUTSIDER: 21 + 69 + 252 + 73}
            payload_s[sender] += BYTE_S * total[roles[recipient]]
            access_s[sender] += (HANDHELD_FRAME_S + REQUEST_S) * (1 + (roles[recipient] == OUTSIDER))
        if roles[recipient] == HANDHELD:
            payload_s[recipient] += BYTE_S * (250 + 74 if roles[sender] == OUTSIDER else size + 56)
            access_s[recipient] += HANDHELD_FRAME_S
    return (values[:RADIO_COUNT] / len(sends) for values in (payload_s, access_s, counts))


def compute_bound(district, link_s, cell_s, has_relay_limits=True):
    """`link_s` and `cell_s` are the time that each radio's traffic takes on a link, and in its cell."""
    roles = district.roles
    arcs = [(b, a, margin) for a, b, margin in district.links if a < RELAY_COUNT and margin >= MARGIN_MIN_DB]
    arcs += [(b, a, margin) for a, b, margin in arcs if a < RELAY_COUNT]
    arcs = [arc for arc in arcs if roles[arc[0]] != GATEWAY]
    times, balance = lil_matrix((RELAY_COUNT, len(arcs) + 1)), lil_matrix((RADIO_COUNT, len(arcs) + 1))
    for column, (source, relay, margin_db) in enumerate(arcs):
        attempt_count = 1 / (0.97 - 0.87 * math.exp(-margin_db / 2.5))
        balance[source, column] = 1
        balance[relay, column] = -1 * (roles[relay] != GATEWAY)
        if source < RELAY_COUNT:
            times[source, column] = times[relay, column] = attempt_count
        else:
            times[relay, column] = attempt_count * cell_s[source] / max(link_s[source], 1e-12)
    times[:, -1] = -1
    rows = [relay for relay in range(RELAY_COUNT) if has_relay_limits or roles[relay] == GATEWAY]
    return 3600 / linprog([0] * len(arcs) + [1], times[rows], np.zeros(len(rows)), balance, link_s).fun


def compute_bounds(path):
    district = read_district(path)
    payload_s, access_s, counts = measure_demands(district.roles, district.sends)
    return {
        "gateway": compute_bound(district, payload_s, payload_s, has_relay_limits=False),
        "payload": compute_bound(district, payload_s, payload_s),
        "access": compute_bound(district, payload_s, payload_s + access_s),
        "batched": compute_bound(district, BATCHED_LINK_S * counts, BATCHED_CELL_S * counts),
    }


@click.command(help=__doc__)
@add_district_options
def main(pool, paths):
    bounds = list(pool.map(compute_bounds, paths))
    for name in bounds[0]:
        click.echo(f"{format_loads([row[name] for row in bounds])} | {name}")


if __name__ == "__main__":
    main()
