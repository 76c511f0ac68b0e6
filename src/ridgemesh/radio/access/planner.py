"""The choice of the work for a gateway's next round: queued packets, reported demands and polls."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from ridgemesh.radio.access.cycle import Cycle, count_ticks, unwrap_tick
from ridgemesh.radio.access.demands import DemandTable, estimate_reply_bytes
from ridgemesh.radio.access.round import Job, Round, RoundContext
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import EntryState, compute_age_s
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.access_items import START_MODULUS, TICKS_PER_S, Direction

BRANCH_COUNT_MAX = 18
POLLED_RELAY_COUNT_MAX = 40

_HOLD_S = 3.0  # At full load, work waits this long for other work to share its frames.
_JOIN_DELAY_S = 1.0  # How much a further job may delay the gateway's frame.
_JOB_COUNT_MAX = 24
_DEMAND_AGE_S = 15.0  # What a demand has waited before the gateway hears it.
_EMERGENCY_AGE_S = 100.0
_BOOKED_ATTEMPT_INTERVAL = 2  # An emergency gets a slot after this many attempts without one.
_POLL_INTERVAL_S = 35.0  # Of an idle relay at full load.
_POLL_INTERVAL_PER_RELAY_S = 1.5
_POLL_BYTES = 40  # A relay is polled sooner as its expected backlog approaches this.
_SLACK_BYTES = 18
_RATE_MEMORY_S = 120.0
_UPWARD_HEADER_BYTES = 8


class _Branch(NamedTuple):
    """A child whose frames are booked. Ticks are modulo START_MODULUS."""

    address: int
    first_start_tick: int
    upward_end_tick: int
    end_tick: int


class _Poll(NamedTuple):
    address: int
    start_tick: int
    byte_rate: float


class Planner:
    def __init__(
        self, context: RadioContext, cycle: Cycle, router: RelayRouter, link: LinkLayer, demands: DemandTable
    ) -> None:
        self._context = context
        self._cycle = cycle
        self._router = router
        self._link = link
        self._demands = demands
        self._branches = AddressTable(context.arena, "radio_branches", BRANCH_COUNT_MAX, "HHH", _Branch)
        self._polls = AddressTable(context.arena, "radio_polls", POLLED_RELAY_COUNT_MAX, "He", _Poll)
        self._last_tick = 0

    def measure_frame(self, frame: Frame) -> None:
        for packet, next_hop, _, location in frame.hops:
            is_new_message = next_hop == self._context.own_address and packet.kind is PacketKind.MESSAGE
            if is_new_message and location and (poll := self._polls.get_record(location.relay)):
                increase = (len(packet.payload) + _UPWARD_HEADER_BYTES) / _RATE_MEMORY_S
                self._polls.put_record(poll._replace(byte_rate=poll.byte_rate + increase))

    def decay_rates(self, elapsed_s: float) -> None:
        for poll in self._polls:
            self._polls.put_record(
                poll._replace(byte_rate=poll.byte_rate * math.exp(-elapsed_s / _RATE_MEMORY_S))
            )

    def get_branch_end(self, child: int, tick: int) -> int:
        branch = self._branches.get_record(child)
        return unwrap_tick(branch.end_tick, tick) if branch else tick

    def plan_round(
        self, context: RoundContext, pressure: float, own_age_s: float, grant_count_max: int, now_s: float
    ) -> Round | None:
        """Book the oldest job and those that can share its frame.

        `pressure` is the load from 0 to 1. The gateway has needed a frame of its own for `own_age_s`.
        """
        tick, hold_s = context.earliest, _HOLD_S * pressure * self._context.time_scale
        self._remove_expired_records(tick)
        jobs = [*self._list_packet_jobs(now_s), *self._list_demand_jobs(now_s)]
        jobs += self._list_poll_jobs(jobs, pressure, hold_s, tick)
        jobs = sorted((job for job in jobs if self._is_free(job, tick)), key=lambda job: -job.age_s)
        if max([own_age_s, *(job.age_s for job in jobs)]) < hold_s:
            return None
        round_ = Round(context, jobs[:1])
        if round_.grant_count > grant_count_max:
            return None
        deadline = round_.find_own_start() + count_ticks(_JOIN_DELAY_S * self._context.time_scale)
        for job in jobs[1:_JOB_COUNT_MAX]:
            larger = Round(context, [*round_.jobs, job])
            if (
                not larger.is_oversized
                and larger.grant_count <= grant_count_max
                and larger.find_own_start() <= deadline
            ):
                round_ = larger
        round_.book_frames()
        self._record_round(round_, tick)
        return round_

    def _remove_expired_records(self, tick: int) -> None:
        if abs(tick - self._last_tick) > START_MODULUS // 4:  # The stored ticks are ambiguous.
            self._branches.clear()
            self._polls.clear()
        self._last_tick = tick
        for branch in self._branches:
            if unwrap_tick(branch.end_tick, tick) <= tick:
                self._branches.remove_record(branch.address)
        for poll in self._polls:
            if tick - unwrap_tick(poll.start_tick, tick) > START_MODULUS // 4:
                self._polls.remove_record(poll.address)

    def _is_free(self, job: Job, tick: int) -> bool:
        """A branch's last upward frame reports all its demands, so upward work waits for that."""
        if len(job.path) < 2:  # Stale reports can put a relay deeper than DEPTH_MAX.
            return False
        if (branch := self._branches.get_record(job.path[1])) is None:
            return True
        is_reported = job.upward_bytes is None or unwrap_tick(branch.upward_end_tick, tick) <= tick
        return is_reported and unwrap_tick(branch.first_start_tick, tick) <= tick

    def _list_packet_jobs(self, now_s: float) -> Iterator[Job]:
        link = self._link
        emergencies = [
            entry
            for entry in link.list_sendable_entries(EntryState.SENT)
            if entry.is_emergency and entry.attempt_count % _BOOKED_ATTEMPT_INTERVAL == 0
        ]
        for entry in emergencies + link.list_sendable_entries():
            path = self._router.find_path(entry.destination)
            last_hop = (
                entry if len(path) == 2 else entry._replace(next_hop=entry.destination, attempt_count=0)
            )
            yield Job(
                compute_age_s(entry.queued_stamp, now_s) + _EMERGENCY_AGE_S * entry.is_emergency,
                path,
                downward_bytes=link.measure_entries([entry]),
                upward_bytes=estimate_reply_bytes(entry) if link.needs_ack(last_hop) else None,
                entry=entry,
                listeners=list(filter(self._context.is_handheld, link.list_recipients(entry)[1:])),
            )

    def _list_demand_jobs(self, now_s: float) -> Iterator[Job]:
        tree = self._router.tree
        for (address, location, is_downward, size_bytes), age_s in self._demands.list_aged_demands(now_s):
            path = tree.find_path(location.relay)
            if not path or not (
                self._context.is_handheld(address) or tree.get_parent(address) == location.relay
            ):
                continue
            job = Job(age_s + _DEMAND_AGE_S, [*path, address], upward_bytes=size_bytes)
            yield (
                job._replace(downward_bytes=size_bytes, first_index=len(path) - 1, upward_bytes=0)
                if is_downward
                else job
            )

    def _list_poll_jobs(self, other_jobs: list[Job], pressure: float, hold_s: float, tick: int) -> list[Job]:
        """A poll finds something new only after a window, so polls are planned from a window's start on."""
        router, cycle, time_scale = self._router, self._cycle, self._context.time_scale
        window_end = tick + (cycle.window - tick) % cycle.period
        age_s = hold_s - (window_end - cycle.window - tick) / TICKS_PER_S
        if age_s < 0:
            window_end, age_s = window_end - cycle.period, age_s + cycle.period / TICKS_PER_S
        interval_s = max(_POLL_INTERVAL_S * pressure, _POLL_INTERVAL_PER_RELAY_S * len(router.neighbors), 1)
        active = {node for job in other_jobs if job.upward_bytes is not None for node in job.path}
        backlogged = {job.path[-1] for job in other_jobs}
        jobs = []
        for relay in router.tree.list_relays():
            poll = self._polls.get_record(relay)
            elapsed_s = (window_end - unwrap_tick(poll.start_tick, tick)) / TICKS_PER_S if poll else math.inf
            expected_bytes = poll.byte_rate * min(max(elapsed_s, 0), 2 * _POLL_INTERVAL_S) if poll else 0
            if elapsed_s > 0 and (
                relay in active or elapsed_s / (interval_s * time_scale) + expected_bytes / _POLL_BYTES >= 1
            ):
                size_bytes, earliest = (
                    int(expected_bytes) + _SLACK_BYTES,
                    (window_end + cycle.turnaround) * (relay not in backlogged),
                )
                overdue_s = max(min(elapsed_s, _RATE_MEMORY_S) - interval_s * time_scale - _DEMAND_AGE_S, 0)
                jobs.append(
                    Job(
                        age_s + overdue_s,
                        router.tree.find_path(relay),
                        upward_bytes=size_bytes,
                        earliest_upward=earliest,
                    )
                )
        return jobs

    def _record_round(self, round_: Round, tick: int) -> None:
        senders = {grant.address for grant in round_.grants if grant.direction & Direction.UP}
        for child, (first_start, end) in round_.branch_intervals.items():
            branch = self._branches.get_record(child)
            upward_end = max(unwrap_tick(branch.upward_end_tick, tick), tick) if branch else tick
            ticks = (
                first_start,
                end if child in senders else upward_end,
                max(end, self.get_branch_end(child, tick)),
            )
            self._branches.put_record(_Branch(child, *(value % START_MODULUS for value in ticks)))
        for address, direction, start_tick, _ in round_.grants:
            if direction & Direction.UP and self._context.is_relay(address):
                poll = self._polls.get_record(address)
                self._polls.remove_record(address)
                self._polls.put_record(_Poll(address, start_tick, poll.byte_rate if poll else 0.0))
