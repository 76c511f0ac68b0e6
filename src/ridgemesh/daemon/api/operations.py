"""The routes that explain a gateway's filter, list the health of routers, and trace or command a node."""

import re
from pathlib import Path
from typing import Any

from microdot import Request

from ridgemesh.crypto.roster import Roster
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import AdmissionQuery, CommandRequest, TraceRequest
from ridgemesh.daemon.api.site_positions import SitePositions
from ridgemesh.daemon.api.validation import parse_body, parse_query
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.schema import API_PREFIX
from ridgemesh.node.names import format_call_sign, resolve_address

_PACKET_HASH_PATTERN = re.compile("<?([0-9a-fA-F]{32})[0-9a-fA-F]{32}>?")  # Its first half addresses a proof.


def register_operations_routes(
    server: HttpServer, driver: NodeDriver, roster: Roster | None, sites_path: Path
) -> None:
    positions = SitePositions(sites_path)

    async def explain_admission(request: Request) -> dict[str, Any]:
        name = parse_query(request, AdmissionQuery)["address"]
        match = _PACKET_HASH_PATTERN.fullmatch(name.strip())
        address = resolve_address(match[1] if match else name, roster)
        return {"address": address.hex(), **driver.node.explain_admission(address, driver.get_time_s())}

    async def list_health_records(request: Request) -> dict[str, Any]:
        records = positions.add_locations(driver.node.list_health_records(driver.get_time_s()))
        return {"routers": records, "sites_error": positions.error}

    async def start_trace(request: Request) -> dict[str, Any]:
        address = resolve_address(parse_body(request, TraceRequest)["to"], roster)
        driver.node.start_trace(address, driver.get_time_s())
        call_sign = format_call_sign(address, roster)
        return next(
            trace for trace in driver.node.list_traces(driver.get_time_s()) if trace["call_sign"] == call_sign
        )

    async def list_traces(request: Request) -> dict[str, Any]:
        return {"traces": driver.node.list_traces(driver.get_time_s())}

    async def start_command(request: Request) -> dict[str, Any]:
        body = parse_body(request, CommandRequest)
        driver.node.start_command(
            resolve_address(body["to"], roster), body.get("settings", ""), driver.get_time_s()
        )
        driver.poll_node()
        return driver.node.list_commands(driver.get_time_s())[0]

    async def list_commands(request: Request) -> dict[str, Any]:
        return {"commands": driver.node.list_commands(driver.get_time_s())}

    server.post(f"{API_PREFIX}/commands")(start_command)
    server.get(f"{API_PREFIX}/commands")(list_commands)
    server.get(f"{API_PREFIX}/admission")(explain_admission)
    server.get(f"{API_PREFIX}/health")(list_health_records)
    server.post(f"{API_PREFIX}/traces")(start_trace)
    server.get(f"{API_PREFIX}/traces")(list_traces)
