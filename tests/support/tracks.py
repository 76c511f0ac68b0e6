"""A simulated handheld that walks, and feeds its fixes to the daemon's reporter."""

import math
from types import SimpleNamespace

from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.position_reports import PositionReporter
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.track_report import TrackFix
from ridgemesh.testbed.checker.unscripted import is_same_fix


def locate_walker(time_s):
    return Location(46.5 + 0.01 * math.sin(time_s / 1500), 7.8 + 0.01 * math.cos(time_s / 2100), 2000, 5)


class Walker:
    """Offers a fix every 30 s while `has_fix`, and keeps each in `fixes`."""

    def __init__(self, simulator, host, interval_s, locate=locate_walker, recipient="command", delay_s=0):
        self.fixes, self.has_fix, self.address = [], True, host.address
        self._scheduler, self._host, self._locate = simulator.scheduler, host, locate
        self._checker = simulator.runner.recorder.allow_unscripted_messages()
        self._settings, self._node = (recipient, interval_s), None
        self._scheduler.call_at(self._scheduler.now_s + delay_s, self._offer_fix, None)

    def explain_old_position(self, age_s):
        """Return why a coordinator may have no position that is newer than `age_s`."""
        if not self._node.radio.has_uplink:
            return "no route"
        return (
            "slowed" if self.fixes[-1].time_s - self._reporter._reported_s >= age_s - 30 else "lost or queued"
        )

    def list_missing_fixes(self, points):
        """Return the fixes that `points` lack, or have with a greater error than is stated."""
        points = {point.time_s: point for point in points}
        pairs = ((fix, points.get(fix.time_s)) for fix in self.fixes)
        return [fix for fix, point in pairs if not (point and is_same_fix(fix, point.lat, point.lon))]

    def _offer_fix(self, time_s):
        host = self._host
        time_s = time_s or round(host.get_utc_s()) - 2
        self._scheduler.call_at(self._scheduler.now_s + 30, self._offer_fix, time_s + 30)
        if host.node is None or not self.has_fix:
            return
        if host.node is not self._node:
            self._node, self._reporter = host.node, self._create_reporter(host.node)
        location = self._locate(time_s)
        self.fixes.append(TrackFix(time_s, location.lat, location.lon))
        self._checker.record_fix(host.name, self.fixes[-1])
        self._reporter.offer_fix(location, time_s, time_s, is_fix_current=True)

    def _create_reporter(self, node):
        driver = SimpleNamespace(get_time_s=lambda: self._host.now_s, poll_node=self._host.schedule_timer)
        mailbox = Mailbox(node, driver, node.messenger.context.roster, None)
        return PositionReporter(
            *self._settings,
            mailbox.send_position_report,
            lambda: node.radio.congestion_level,
            1800,
            mailbox.log_position,
            mailbox.get_busy_share,
        )
