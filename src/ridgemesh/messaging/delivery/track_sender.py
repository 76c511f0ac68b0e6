"""Logs this device's track, and sends it in track reports. journal/track-reports.md has the alternatives.

A fix stays in the log until an outbox message has it, and that message is retried until it is proven.
For `command`, one such *cumulative* report covers `PROOF_INTERVAL_S`. The *interim* reports between them
are sent once and get no proof, so a lost one only delays its fixes.
"""

import math
from collections.abc import Callable
from contextlib import suppress

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.core.radio_packet import Packet
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.records import CREATED_AT_S_MAX
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store import track_log
from ridgemesh.messaging.store.track_log import NewestFix
from ridgemesh.messaging.track_report import (
    FIX_INTERVAL_S,
    TRAIL_AGE_S_MAX,
    TRAIL_FIX_COUNT_MAX,
    TrackFix,
    create_track_report,
    is_trackable,
)

PROOF_INTERVAL_S = 1800
TRACK_EXPIRY_S = 7 * 86_400

_FLUSH_DELAY_S = PROOF_INTERVAL_S + 600  # The GPS receiver may lose its fix before the next report.
_INTERIM_FIX_COUNT_MAX = 20


class TrackSender:
    """`send_message` is that of the `Messenger`. Methods may raise `InputError` and `StorageError`."""

    def __init__(
        self,
        context: MessagingContext,
        members: MemberSender,
        send_message: Callable[..., object],
        now_s: float,
    ) -> None:
        self._context = context
        self._members = members
        self._send_message = send_message
        self._logged_time_s = -math.inf  # By the GPS receiver's clock, like the next attribute.
        self._reported_time_s = -math.inf
        self._proof_due_s = -math.inf
        self._interim: tuple[Packet, float] | None = None  # With the previous `_reported_time_s`.
        self._is_report_overdue = False  # The last report found no route.
        self.timer_s = math.inf
        with suppress(StorageError):
            self.timer_s = now_s if track_log.list_logged_fixes(context.store) else math.inf

    def can_track(self, recipient: bytes, location: Location, time_s: float) -> bool:
        """Return whether the fix can be in a track report. An outsider can read only single positions."""
        is_member = recipient == COMMAND_RECIPIENT or self._context.find_member(recipient) is not None
        return is_member and is_trackable(location) and 1 < time_s < CREATED_AT_S_MAX - 1

    def log_fix(
        self, recipient: bytes, location: Location, time_s: float, age_s: float, now_s: float
    ) -> None:
        """Save the fix, which has the Unix time `time_s`, unless the previous one is too recent."""
        newest = self._create_newest_fix(recipient, location, time_s, age_s)
        if abs(newest.time_s - self._logged_time_s) < FIX_INTERVAL_S:
            return
        self._save_fix(newest, now_s, is_logged=True)
        self._logged_time_s = newest.time_s
        self.timer_s = min(self.timer_s, now_s + _FLUSH_DELAY_S)
        if self._is_report_overdue:
            self._send_interim_report(newest, now_s)

    def send_report(
        self, recipient: bytes, location: Location, time_s: float, age_s: float, now_s: float
    ) -> None:
        """Send the fix, with the logged ones that the recipient may lack."""
        newest = self._create_newest_fix(recipient, location, time_s, age_s)
        self._save_fix(newest, now_s, is_logged=False)
        if recipient == COMMAND_RECIPIENT and self._context.profile.is_radio and now_s < self._proof_due_s:
            self._send_interim_report(newest, now_s)
        else:
            self._submit_log(newest, now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s:
            self.timer_s = now_s + PROOF_INTERVAL_S
            with suppress(InputError, StorageError):  # The fixes stay in the log.
                self._flush_log(now_s)

    def _create_newest_fix(
        self, recipient: bytes, location: Location, time_s: float, age_s: float
    ) -> NewestFix:
        saved_at_s = self._context.get_utc_s() - age_s
        return NewestFix(location, round(time_s), saved_at_s, self._context.clock.get_offset_s(), recipient)

    def _save_fix(self, newest: NewestFix, now_s: float, is_logged: bool) -> None:
        """A step of the receiver's clock or a long gap ends the cumulative report."""
        store = self._context.store
        previous = track_log.find_newest_fix(store)
        if previous and not 0 <= newest.time_s - previous.time_s <= PROOF_INTERVAL_S:
            track_log.save_newest_fix(store, previous._replace(recipient=newest.recipient))
            self._flush_log(now_s)
            self._reported_time_s = -math.inf
        with store.open_transaction():
            track_log.save_newest_fix(store, newest)
            if is_logged:
                track_log.add_logged_fix(
                    store, TrackFix(newest.time_s, newest.location.lat, newest.location.lon)
                )

    def _flush_log(self, now_s: float) -> None:
        store = self._context.store
        if track_log.list_logged_fixes(store) and (newest := track_log.find_newest_fix(store)):
            self._submit_log(newest, now_s)
        self.timer_s = math.inf

    def _submit_log(self, newest: NewestFix, now_s: float) -> None:
        """Move the logged fixes to the outbox, oldest first. They usually fit one report."""
        context = self._context
        fixes = track_log.list_logged_fixes(context.store)
        age_s = context.clock.estimate_age_s(newest.saved_at_s, newest.clock_offset_s)
        groups = _split_fixes([fix for fix in fixes if fix.time_s != newest.time_s], newest.time_s)
        for *trail, last in groups[:-1]:
            lag_s = abs(newest.time_s - last.time_s)
            report = create_track_report(Location(last.lat, last.lon), last.time_s, trail)
            self._submit_report(newest.recipient, report, last.time_s, age_s + lag_s, [*trail, last], now_s)
        report = create_track_report(newest.location, newest.time_s, groups[-1])
        self._submit_report(newest.recipient, report, newest.time_s, age_s, fixes, now_s)
        self._cancel_interim_report()
        # Randomize the first interval, so that handhelds that start together are not synchronized.
        share = 1 if self._proof_due_s > -math.inf else context.random.random()
        self._reported_time_s = newest.time_s
        self._proof_due_s = now_s + share * (PROOF_INTERVAL_S - FIX_INTERVAL_S)
        self.timer_s = math.inf

    def _submit_report(
        self,
        recipient: bytes,
        report: Location,
        time_s: int,
        age_s: float,
        fixes: list[TrackFix],
        now_s: float,
    ) -> None:
        """A crash between the two commits repeats the `fixes` in the next report, and readers merge them."""
        self._send_message(
            recipient, report, now_s, expiry_s=TRACK_EXPIRY_S, fix_time_s=time_s, fix_age_s=age_s
        )
        with self._context.store.open_transaction():
            for fix in fixes:
                track_log.delete_logged_fix(self._context.store, fix)

    def _send_interim_report(self, newest: NewestFix, now_s: float) -> None:
        self._cancel_interim_report()
        self._is_report_overdue = True
        destination = self._members.find_destination(newest.recipient)
        if destination is None or not self._context.network.can_reach(destination, now_s):
            return
        fixes = track_log.list_logged_fixes(self._context.store)
        trail = [fix for fix in fixes if self._reported_time_s < fix.time_s < newest.time_s]
        report = create_track_report(newest.location, newest.time_s, trail[-_INTERIM_FIX_COUNT_MAX:])
        packet = self._members.create_interim_report(newest.recipient, report, newest.time_s, now_s)
        if self._context.offer_packet(packet, now_s):
            self._interim = packet, self._reported_time_s
            self._reported_time_s, self._is_report_overdue = newest.time_s, False

    def _cancel_interim_report(self) -> None:
        """Cancel an interim report that is still queued, since the next report replaces it."""
        if self._interim and self._context.network.is_queued(self._interim[0]):
            self._context.network.cancel_packet(self._interim[0])
            self._reported_time_s = self._interim[1]
        self._interim = None


def _split_fixes(fixes: list[TrackFix], newest_time_s: int) -> list[list[TrackFix]]:
    """Return groups that each fit a report. The last, which may be empty, is the trail of the newest fix."""
    groups: list[list[TrackFix]] = [[]]
    for fix in fixes:
        if len(groups[-1]) == TRAIL_FIX_COUNT_MAX or (
            groups[-1] and fix.time_s - groups[-1][0].time_s > TRAIL_AGE_S_MAX
        ):
            groups.append([])
        groups[-1].append(fix)
    is_trail = all(0 < newest_time_s - fix.time_s <= TRAIL_AGE_S_MAX for fix in groups[-1])
    return groups if is_trail else [*groups, []]
