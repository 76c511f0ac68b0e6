"""Figures of a case's runs with one seed, and their summary over seeds.

A measurement takes the runs in the order of the case's variants: the run under test, then any reference.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from graphlib import CycleError, TopologicalSorter
from itertools import accumulate
from statistics import fmean, median, median_low
from typing import Any, NamedTuple

from field_cases.runs import MessageOutcome, RunResult
from ridgemesh.testbed.report.summary import ON_TIME_LIMIT_S

_TOLERANCE = 1e-9  # A difference of shares that equals its target is subject to rounding.


class Sample(NamedTuple):
    value: float
    message_count: int | None = None  # For a share of messages. With 0, `value` has no meaning.


Measurement = Callable[[Sequence[RunResult]], Sample]


def compute_median_bound(values: Sequence[float], confidence: float) -> float:
    """Return a value that the true median is below with a probability of `confidence`, by the sign test.

    It is a lower bound for a `confidence` under 0.5. With too few `values` it is infinite.
    """
    if confidence < 0.5:
        return -compute_median_bound([-value for value in values], 1 - confidence)
    probabilities = accumulate(math.comb(len(values), rank) / 2 ** len(values) for rank in range(len(values)))
    return next((v for v, p in zip(sorted(values), probabilities, strict=True) if p >= confidence), math.inf)


class Figure(NamedTuple):
    """`minimum` and `maximum` apply to `seed_share` of the seeds or, if that is None, to the summary."""

    name: str
    measure: Measurement
    format_spec: str = ".2%"
    minimum: float = -math.inf
    maximum: float = math.inf
    seed_share: float | None = None
    confidence: float | None = None  # The summary is this confidence bound of the median.

    def describe_target(self) -> str | None:
        if self.minimum > -math.inf:
            limit = f"at least {self.minimum:{self.format_spec}}"
        elif self.maximum < math.inf:
            limit = f"at most {self.maximum:{self.format_spec}}"
        else:
            return None
        return limit if self.seed_share is None else f"{limit} on {self.seed_share:.0%} of seeds"

    def is_within_limits(self, value: float) -> bool:
        return self.minimum - _TOLERANCE <= value <= self.maximum + _TOLERANCE

    def summarize_samples(self, samples: Sequence[Sample], seed_count: int) -> dict[str, Any]:
        """Pool shares and take the median of other figures. A seed without a sample misses the target."""
        values = [sample.value for sample in samples if sample.message_count != 0]
        counts = [sample.message_count for sample in samples if sample.message_count]
        if values and self.confidence:
            value = compute_median_bound(values, self.confidence)
        else:
            value = (fmean(values, counts) if counts else median(values)) if values else None
        passed_seed_count = sum(map(self.is_within_limits, values))
        if self.seed_share is None:
            is_met = value is not None and self.is_within_limits(value)
        else:
            is_met = passed_seed_count / seed_count >= self.seed_share
        target = self.describe_target()
        return {
            "value": value,
            "message_count": sum(counts) or None,
            "target": target,
            "passed_seed_count": passed_seed_count if target else None,
            "is_met": is_met if target else None,
        }


def _select_messages(run: RunResult, labels: Sequence[str]) -> list[MessageOutcome]:
    return [message for message in run.messages if not labels or message.event.label in labels]


def measure_share(
    runs: Sequence[RunResult],
    labels: Sequence[str] = (),
    limit_s: float = ON_TIME_LIMIT_S,
    is_emergency: bool = False,
) -> Sample:
    """Return the share proven within `limit_s`, of all messages or of those selected by the arguments."""
    messages = [m for m in _select_messages(runs[0], labels) if m.event.is_emergency or not is_emergency]
    proven_count = sum(message.time_to_proof_s <= limit_s for message in messages)
    return Sample(proven_count / max(len(messages), 1), len(messages))


def measure_prompt_showing_share(runs: Sequence[RunResult], labels: Sequence[str]) -> Sample:
    """Return the share that a recipient showed within 120 s, in all of `runs`."""
    messages = [message for run in runs for message in _select_messages(run, labels)]
    shown_count = sum(m.shown_at_s - m.event.at_s <= ON_TIME_LIMIT_S for m in messages)
    return Sample(shown_count / max(len(messages), 1), len(messages))


def measure_goodput(run_index: int, runs: Sequence[RunResult]) -> Sample:
    return Sample(runs[run_index].report["proven_per_hour"])


def measure_goodput_share(run_index: int, runs: Sequence[RunResult]) -> Sample:
    """Return one run's proofs in the measured phase, divided by the most at that or any lower load."""
    rates = [run.report["proven_per_hour"] for run in runs[: run_index + 1]]
    return Sample(rates[run_index] / max(*rates, 1))


def measure_last_proof_s(labels: Sequence[str], runs: Sequence[RunResult]) -> Sample:
    """Return the time from the last send to the last proof."""
    messages = _select_messages(runs[0], labels)
    return Sample(max(m.proven_at_s for m in messages) - max(m.event.at_s for m in messages))


def measure_callout_s(runs: Sequence[RunResult]) -> Sample:
    return Sample(runs[0].report["callouts"][0]["time_to_proof_s"]["p99"] or math.inf)


def measure_router_duty_cycle(runs: Sequence[RunResult]) -> Sample:
    roles = runs[0].report["roles"]
    return Sample(
        max(roles[role]["transmit_s_per_hour"]["max"] for role in roles.keys() - {"handheld"}) / 3600
    )


def count_routing_loops(runs: Sequence[RunResult]) -> Sample:
    """Return at how many polls of the statuses the routers' parents formed a loop."""
    graphs: defaultdict[float, dict[str, list[str]]] = defaultdict(dict)
    for sample in runs[0].route_samples:
        graphs[sample.at_s][sample.name] = [sample.parent] if sample.parent else []
    loop_count = 0
    for graph in graphs.values():
        try:
            TopologicalSorter(graph).prepare()
        except CycleError:
            loop_count += 1
    return Sample(loop_count)


def count_uplink_claims(labels: Sequence[str], runs: Sequence[RunResult]) -> Sample:
    """Return how many routers claimed an uplink between the first and the last send with `labels`."""
    times_s = [message.event.at_s for message in _select_messages(runs[0], labels)]
    samples = (s for s in runs[0].route_samples if times_s and min(times_s) <= s.at_s <= max(times_s))
    return Sample(len({sample.name for sample in samples if sample.has_uplink}))


def measure_share_difference(runs: Sequence[RunResult], labels: Sequence[str] = ()) -> Sample:
    """Return the on-time share minus that of the reference run."""
    sample, reference = measure_share(runs, labels), measure_share(runs[1:], labels)
    return Sample(sample.value - reference.value, sample.message_count)


def measure_reference(measure: Measurement, runs: Sequence[RunResult]) -> Sample:
    return measure(runs[1:])


def measure_group_share(group_name: str, runs: Sequence[RunResult]) -> Sample:
    group = runs[0].report["groups"][group_name]
    return Sample(group["on_time_share"] or 0, group["measured"])


def measure_median_s(runs: Sequence[RunResult], labels: Sequence[str] = ()) -> Sample:
    return Sample(median_low([m.time_to_proof_s for m in _select_messages(runs[0], labels)] or [math.inf]))


def measure_completion_s(runs: Sequence[RunResult]) -> Sample:
    """Return the time from the first send to the last proof."""
    messages = runs[0].messages
    return Sample(max(message.proven_at_s for message in messages) - messages[0].event.at_s)


def measure_text_delay_s(runs: Sequence[RunResult]) -> Sample:
    """Return how much later than in the reference run the message with the label `text` is proven."""
    time_s, reference_s = (measure_median_s([run], ["text"]).value for run in runs)
    return Sample(time_s - reference_s if reference_s < math.inf else math.inf)


def measure_median_share(runs: Sequence[RunResult], labels: Sequence[str] = ()) -> Sample:
    """Return the on-time share without its count, so that the summary is the median seed's."""
    return Sample(measure_share(runs, labels).value)


def measure_slowest_showing_s(runs: Sequence[RunResult]) -> Sample:
    return Sample(max(message.shown_at_s - message.event.at_s for message in runs[0].messages))


def measure_slowest_proof_s(runs: Sequence[RunResult]) -> Sample:
    return Sample(max(message.time_to_proof_s for message in runs[0].messages))


def measure_excess(measure: Measurement, runs: Sequence[RunResult]) -> Sample:
    """Return `measure` of the run under test minus that of the reference run, or infinity if it is."""
    value = measure(runs).value
    return Sample(value - measure(runs[1:]).value if value < math.inf else value)


def measure_shown_share(runs: Sequence[RunResult], labels: Sequence[str]) -> Sample:
    messages = _select_messages(runs[0], labels)
    return Sample(fmean(message.shown_at_s < math.inf for message in messages), len(messages))


def count_proofs_within(limit_s: float, labels: Sequence[str], runs: Sequence[RunResult]) -> Sample:
    """Return how many messages are proven `limit_s` after the first of them was sent."""
    messages = _select_messages(runs[0], labels)
    return Sample(sum(message.proven_at_s <= messages[0].event.at_s + limit_s for message in messages))


def count_refused_replies(runs: Sequence[RunResult]) -> Sample:
    """Return how many replies a full queue cost. P5 excuses them, so they are no violations."""
    return Sample(runs[0].report["replies"].get("congested", 0))


def count_proofs(runs: Sequence[RunResult]) -> Sample:
    return Sample(runs[0].report["messages"]["delivered"])


def count_proofs_before_text(runs: Sequence[RunResult]) -> Sample:
    (text,) = _select_messages(runs[0], ["text"])
    return Sample(sum(message.proven_at_s < text.proven_at_s for message in runs[0].messages))


def measure_control_share(runs: Sequence[RunResult]) -> Sample:
    airtimes_s = runs[0].report["airtime_s"]
    return Sample(airtimes_s["control"] / (sum(airtimes_s.values()) or 1))


def measure_control_airtime_s(runs: Sequence[RunResult]) -> Sample:
    return Sample(runs[0].report["airtime_s"]["control"])


def measure_control_ratio(runs: Sequence[RunResult], is_neighbors_only: bool = False) -> Sample:
    """Return the control airtime of the nodes without a fault, divided by theirs in the reference run."""
    airtime_s, reference_s = (
        sum(
            node_airtime_s
            for name, node_airtime_s in run.control_airtimes_s.items()
            if name not in runs[0].faulty_names
            and (name in runs[0].fault_neighbor_names or not is_neighbors_only)
        )
        for run in runs
    )
    return Sample(airtime_s / reference_s if reference_s else math.inf)


def measure_duty_cycle(runs: Sequence[RunResult]) -> Sample:
    return Sample(runs[0].report["max_duty_cycle"])


def count_violations(runs: Sequence[RunResult]) -> Sample:
    return Sample(sum(len(run.report["violations"]) for run in runs))
