"""The routes that explain a gateway's filter and list the health of relays and gateways."""

from typing import Any

from microdot import Request

from ridgemesh.crypto.roster import Roster
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.http_server import HttpServer
from ridgemesh.daemon.schema import API_PREFIX
from ridgemesh.daemon.validation import get_query_parameters
from ridgemesh.node.names import resolve_address


def register_operations_routes(server: HttpServer, driver: NodeDriver, roster: Roster | None) -> None:
    async def explain_admission(request: Request) -> dict[str, Any]:
        address = resolve_address(get_query_parameters(request).get("address", ""), roster)
        return {"address": address.hex(), **driver.node.explain_admission(address, driver.get_time_s())}

    async def list_health_records(request: Request) -> dict[str, Any]:
        return {"routers": driver.node.list_health_records(driver.get_time_s())}

    server.get(f"{API_PREFIX}/admission")(explain_admission)
    server.get(f"{API_PREFIX}/health")(list_health_records)
