"""The routes by which a roster update or a wrapped district key enters the network, and the alert log."""

import logging
from typing import Any

from microdot import Request

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import MembershipRequest
from ridgemesh.daemon.api.validation import parse_body, parse_hexadecimal
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.schema import API_PREFIX
from ridgemesh.node.updates.alerts import AlertTable

_logger = logging.getLogger(__name__)


def _log_alerts(alerts: AlertTable) -> None:
    """Log each alert once when it appears."""
    logged_texts: set[str] = set()

    def log_new_alerts(now_s: float) -> None:
        nonlocal logged_texts
        texts = {alert["text"] for alert in alerts.list_alerts()}
        for text in sorted(texts - logged_texts):
            _logger.error("%s", text)
        logged_texts = texts

    alerts.listeners.append(log_new_alerts)


def register_membership_routes(server: HttpServer, driver: NodeDriver) -> None:
    if driver.node.updater:
        _log_alerts(driver.node.updater.alerts)

    async def apply_item(request: Request, item: str) -> dict[str, Any]:
        updater = driver.node.updater
        if updater is None:
            raise InputError("this node is an outsider and has no roster")
        apply_data = {
            "update": updater.apply_update,
            "key": updater.apply_authority_grant,
            "abandonment": updater.apply_abandonment,
        }[item]
        data = parse_hexadecimal("hex", parse_body(request, MembershipRequest)["hex"])
        try:
            apply_data(data, driver.get_time_s())
        except MalformedPacketError as error:
            raise InputError(f'cannot apply the {item} in the field "hex": {error}') from error
        driver.update_timer()
        return updater.get_status()

    server.post(f"{API_PREFIX}/membership/<re:update|key|abandonment:item>")(apply_item)
