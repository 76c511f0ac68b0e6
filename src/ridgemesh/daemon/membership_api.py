"""The routes by which a signed roster update or a wrapped district key enters the network."""

from typing import Any

from microdot import Request

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.http_server import HttpServer
from ridgemesh.daemon.schema import API_PREFIX
from ridgemesh.daemon.validation import parse_body, parse_hexadecimal


def register_membership_routes(server: HttpServer, driver: NodeDriver) -> None:
    async def apply_item(request: Request, item: str) -> dict[str, Any]:
        updater = driver.node.updater
        if updater is None:
            raise InputError("this node is an outsider and has no roster")
        apply_data = updater.apply_update if item == "update" else updater.apply_authority_grant
        data = parse_hexadecimal("hex", parse_body(request, hex=str).get("hex", ""))
        try:
            apply_data(data, driver.get_time_s())
        except MalformedPacketError as error:
            raise InputError(f'cannot apply the {item} in the field "hex": {error}') from error
        driver.update_timer()
        return updater.get_status()

    server.post(f"{API_PREFIX}/membership/<re:update|key:item>")(apply_item)
