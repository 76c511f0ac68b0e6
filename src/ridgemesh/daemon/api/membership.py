"""The routes by which a statement, certificates or a wrapped district key enters the network."""

from typing import Any

from microdot import Request

from ridgemesh.core.errors import InputError, MalformedPacketError, StorageError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import MembershipRequest
from ridgemesh.daemon.api.validation import parse_body, parse_hexadecimal
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.schema import API_PREFIX


def register_membership_routes(server: HttpServer, driver: NodeDriver) -> None:
    async def apply_item(request: Request, item: str) -> dict[str, Any]:
        updater = driver.node.updater
        if updater is None:
            raise InputError("this node is an outsider and has no roster")
        apply_data = {
            "update": updater.apply_update,
            "key": updater.apply_authority_grant,
            "snapshot": updater.apply_snapshot,
        }[item]
        data = parse_hexadecimal("hex", parse_body(request, MembershipRequest)["hex"])
        try:
            apply_data(data, driver.get_time_s())
        except MalformedPacketError as error:
            raise InputError(f'cannot apply the {item} in the field "hex": {error}') from error
        updater.retry_writes(driver.get_time_s())
        driver.poll_node()
        status = updater.get_status()
        if not status["is_saved"]:
            raise StorageError(
                f"the {item} is in force, but a restart would discard it: {status['last_update_error']}"
            )
        return status

    server.post(f"{API_PREFIX}/membership/<re:update|key|snapshot:item>")(apply_item)
