"""The statement and the keys over one radio hop. A handheld that is cut off asks for the key first."""

import math

from ridgemesh.node.certificates.updater import StatementUpdater
from ridgemesh.node.updates.messages import UpdateMessage
from ridgemesh.node.updates.radio_distributor import RadioDistributor

_EMERGENCY_WINDOW_S = 3.0
_PROBE_DELAY_S = 8.0  # A handheld that has the key has joined by then.


class StatementDistributor(RadioDistributor):
    _updater: StatementUpdater

    has_stranded_emergency = False  # This handheld has an emergency to send, and no gateway.
    _fetched_neighbor = 0

    def probe_router(self, router: int, now_s: float) -> None:
        """Ask `router` for a newer key or statement without waiting for its advertisement."""
        if self._request_due_s == math.inf and self._is_router(router) and not self._updater.is_excluded:
            self._server, self._server_margin_db, self._server_epoch = router, -math.inf, 0
            self._is_request_urgent = True
            self._request_due_s = now_s + self._draw_delay_s(0, _PROBE_DELAY_S)
            self._update_due_time()

    def fetch_certificate(self, neighbor: int, now_s: float) -> None:
        """Ask the handheld `neighbor` itself, with which this one may share no route and no mesh time."""
        if self._request_due_s == math.inf and not self._updater.is_excluded:
            self._server = self._fetched_neighbor = self._updater.unknown_neighbor = neighbor
            self._server_margin_db, self._server_epoch, self._is_request_urgent = 0.0, 0, True
            self._request_due_s = now_s + self._draw_delay_s(0, _PROBE_DELAY_S)
            self._update_due_time()

    def handle_membership_change(self, now_s: float) -> None:
        if self._fetched_neighbor and self._membership.roster.get_member(self._fetched_neighbor):
            if self._server == self._fetched_neighbor:
                self._updater.end_exchange()
                self._stop_requests()
            self._fetched_neighbor = self._updater.unknown_neighbor = 0
        super().handle_membership_change(now_s)

    def handle_stale_neighbor(self, sender: int, now_s: float) -> None:
        """A new handheld has only the newest key, with which a router may not send yet."""
        super().handle_stale_neighbor(sender, now_s)
        if self._is_handheld and self._updater.version[1] < self._membership.key_epoch:
            self.probe_router(sender, now_s)

    def _take_request(self, now_s: float) -> UpdateMessage:
        updater, self._early_epoch = self._updater, 0
        if updater.unknown_neighbor != self._server:
            updater.unknown_neighbor = 0
        is_key_offered = self._server_epoch > updater.membership.key_epoch
        is_probe = self._server_margin_db == -math.inf
        is_urgent = self._is_request_urgent or self.has_stranded_emergency
        updater.prefers_key = self._is_handheld and (is_probe or (is_urgent and is_key_offered))
        updater.should_offer_certificate = updater.prefers_key and not is_probe and not self._request_count
        request = super()._take_request(now_s)
        if is_probe:  # The next frame of a router causes another.
            self._request_count, self._request_due_s = 0, math.inf
        return request

    def _compute_window_s(self, now_s: float) -> float:
        return _EMERGENCY_WINDOW_S if self.has_stranded_emergency else super()._compute_window_s(now_s)
