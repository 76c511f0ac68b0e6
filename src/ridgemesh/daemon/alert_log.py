"""Writes a node's membership alerts to the log."""

import logging

_logger = logging.getLogger(__name__)


class AlertLog:
    def __init__(self) -> None:
        self._logged_hashes: set[int] = set()  # The texts would count toward a router's state.

    def log_alerts(self, texts: set[str]) -> None:
        """Log those of the current alerts' `texts` that the previous call lacked."""
        for text in sorted(texts):
            if hash(text) not in self._logged_hashes:
                _logger.error("%s", text)
        self._logged_hashes = set(map(hash, texts))
