"""Runs provisioned nodes on real sockets, files and clocks."""

import asyncio
import logging
import os
import resource
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial
from random import SystemRandom
from typing import TYPE_CHECKING, Any, Protocol, cast

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.alert_log import AlertLog
from ridgemesh.daemon.api.bounded_server import ListenError
from ridgemesh.daemon.api.events import EventBroker
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.membership import register_membership_routes
from ridgemesh.daemon.api.operations import register_operations_routes
from ridgemesh.daemon.api.routes import NodeApi
from ridgemesh.daemon.devices.factory import create_modem
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.flash import FileFlash
from ridgemesh.daemon.port_file import PortFile
from ridgemesh.daemon.schema import API_HOST
from ridgemesh.daemon.tasks import wait_for_first, wait_for_stop_signal
from ridgemesh.daemon.uplink import TcpUplink
from ridgemesh.daemon.watchdog import run_watchdog
from ridgemesh.node.config import ENDPOINT_ROLES, ROUTER_ROLES
from ridgemesh.node.context import EndpointPorts, NodeContext
from ridgemesh.node.custody import get_custody_bytes
from ridgemesh.node.directory import (
    ProvisionedNode,
    generate_api_token,
    load_node,
    lock_directory,
    read_presigned_announces,
)
from ridgemesh.node.factory import create_node
from ridgemesh.node.files import (
    check_private_mode,
    convert_storage_errors,
    remove_temporary_files,
    sync_directory,
    write_private_file,
)
from ridgemesh.node.layout import NodeLayout, read_api_token
from ridgemesh.node.memory import measure_status
from ridgemesh.node.remote.settings import SettingsControl

# Modules that only some nodes use are imported where they are needed, to keep an idle node small.
if TYPE_CHECKING:
    from ridgemesh.daemon.console.https import ConsoleCertificate
    from ridgemesh.daemon.devices.gpsd import PositionTracker
    from ridgemesh.node.endpoint import EndpointNode

# Thread stacks count against the memory limit. Threads serve only the watchdog and blocking I/O.
THREAD_STACK_BYTES = 2**20
RESOLVER_THREAD_COUNT = 4
PORT_FILE_RETRY_INTERVAL_S = 0.5
FREE_SPACE_CHECK_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


class Integration(Protocol):
    """An endpoint's optional connection to a position source or a map."""

    async def maintain_connection(self) -> None: ...

    def get_status(self) -> dict[str, object]: ...


class NodeService:
    """One node with its storage, interfaces and API. Construct it inside the event loop."""

    def __init__(self, provisioned: ProvisionedNode, may_defer_check: bool) -> None:
        config = provisioned.config
        self.is_checking_database = False
        self._may_defer_check = may_defer_check
        self._provisioned = provisioned
        self._broker = EventBroker()
        self._driver = NodeDriver(SystemRandom(), self._broker.publish_event)
        self._boot_time_s = self._driver.get_time_s()
        self._modem = create_modem(config.modem, config.radio, self._driver) if config.modem else None
        self._integrations: dict[str, Integration] = {}
        self._certificate: ConsoleCertificate | None = None
        self._uplink = TcpUplink(config.hubs, self._driver) if config.hubs else None

    async def serve_forever(self, may_reopen: bool = False) -> None:
        """Run until cancelled, or raise the exception that stopped the node.

        With `may_reopen`, a node that started on a full disk returns once there is free space.
        """
        layout, config = self._provisioned.layout, self._provisioned.config
        with ExitStack() as resources:
            resources.enter_context(lock_directory(layout.directory))
            token = _prepare_directory(layout)
            if config.role in ENDPOINT_ROLES:
                await self._prepare_database()
            context = self._open_context(resources)
            resources.callback(self._driver.stop_node)
            self._driver.start_node(create_node(context, self._driver.get_time_s()))

            mailbox = self._create_mailbox(context)
            if mailbox is not None:
                self._create_integrations(mailbox)
                for warning in mailbox.messenger.list_warnings():
                    _logger.warning("%s", warning)
            port = await self._start_server(self._create_server(token, context, mailbox), resources)
            address = context.identity.address.hex()
            _logger.info("%s %s is running; API on %s:%d", config.role.name.lower(), address, API_HOST, port)
            clients = [client for client in (self._modem, *self._integrations.values()) if client]
            await wait_for_first(
                [
                    self._driver.stopped,
                    self._finish_database_check(),
                    self._wait_for_free_space(context.endpoint if may_reopen else None),
                    *(client.maintain_connection() for client in clients),
                ]
            )

    async def _finish_database_check(self) -> None:
        """Raise `StorageError` if the deferred check fails, and otherwise run until cancelled."""
        if self.is_checking_database:
            from ridgemesh.daemon.database_check import check_database

            await check_database(self._provisioned.layout.database)
            self.is_checking_database = False
        await asyncio.Future()

    async def _wait_for_free_space(self, endpoint: EndpointPorts | None) -> None:
        """Return once a restricted database connection can be replaced, and otherwise run until cancelled."""
        if endpoint is not None:
            from ridgemesh.messaging.store import database

            while database.is_connection_restricted(endpoint.database):
                await asyncio.sleep(FREE_SPACE_CHECK_INTERVAL_S)
                database.truncate_log(endpoint.database)
                if database.reserve_log_files(self._provisioned.layout.database):
                    _logger.info("restarting the node, because its disk has free space again")
                    return
        await asyncio.Future()

    def _create_server(self, token: str, context: NodeContext, mailbox: Mailbox | None) -> HttpServer:
        server = HttpServer(
            token,
            f"this {context.role.name.lower()} has no such resource",
            partial(self._register_incident_routes, mailbox=mailbox, context=context) if mailbox else None,
        )
        NodeApi(server, partial(self._collect_status, context), mailbox, self._broker)
        register_membership_routes(server, self._driver)
        register_operations_routes(server, self._driver, context.roster, self._provisioned.layout.sites)
        if mailbox and (replica := cast("EndpointNode", self._driver.node).replica):
            from ridgemesh.daemon.api.replication import DeferredConfirmations

            DeferredConfirmations(server, replica.commits)
        return server

    async def _start_server(self, server: HttpServer, resources: ExitStack) -> int:
        """Open the listeners of `server`, then publish and return the API's port."""
        layout, config = self._provisioned.layout, self._provisioned.config
        resources.callback(server.stop_listening)
        port_file = PortFile(layout.api_port, layout.state_directory / "previous.port")
        resources.callback(port_file.close)
        port = await _start_api_listener(server, config.api_port, port_file.read_previous_port())
        if config.listen is not None:
            await server.start_listening(config.listen.port, config.listen.host, "console.listen")
        if config.https_listen is not None:
            from ridgemesh.daemon.console.https import ConsoleCertificate

            self._certificate = ConsoleCertificate(layout.console_certificate)
            self._certificate.register_route(server)
            host, https_port = config.https_listen
            await server.start_listening(https_port, host, "console.https_listen", self._certificate.context)
        try:
            port_file.publish_port(port)
        except OSError as error:  # A full disk must not keep a relay from forwarding.
            _logger.error("cannot write %s: %s; retrying", layout.api_port, error)
            resources.callback(asyncio.create_task(_retry_publication(port_file, port)).cancel)
        return port

    async def _prepare_database(self) -> None:
        from ridgemesh.node.recovery import can_start_unchecked, prepare_database

        # Checking or upgrading a large file takes longer than the watchdog lets the event loop stall.
        node = self._provisioned
        if self._may_defer_check and await asyncio.to_thread(can_start_unchecked, node.layout.database):
            self.is_checking_database = True
            return
        arguments = (
            node.layout.database,
            node.identity.address,
            node.membership.roster if node.membership else None,
        )
        if path := await asyncio.to_thread(prepare_database, *arguments):
            _logger.error(
                "the message database was damaged and may have lost messages; the original is %s", path
            )

    def _open_context(self, resources: ExitStack) -> NodeContext:
        layout, config = self._provisioned.layout, self._provisioned.config
        flash = log_flash = endpoint = None
        if config.role is Role.GATEWAY:
            from ridgemesh.daemon.log_store_file import open_log_store

            flash = resources.enter_context(closing(FileFlash(layout.flash)))
            log_flash = resources.enter_context(
                closing(open_log_store(layout.state_directory, config.log_store_mib))
            )
        custody_flash = None
        if size_bytes := get_custody_bytes(config.role):
            custody_flash = resources.enter_context(closing(FileFlash(layout.custody_store, size_bytes)))
        if config.role in ENDPOINT_ROLES:
            from ridgemesh.daemon.host import SystemHost
            from ridgemesh.daemon.wal_syncer import WalSyncer
            from ridgemesh.messaging.store.database import open_database

            database = resources.enter_context(closing(open_database(layout.database)))
            start_sync = None
            with suppress(OSError):  # A read-only database has no such file.
                if config.role is Role.COORDINATOR:
                    start_sync = resources.enter_context(
                        closing(WalSyncer(layout.database, self._driver))
                    ).start_sync
            endpoint = EndpointPorts(database, time.time, SystemHost(layout.database), start_sync)
        if self._uplink is not None:
            resources.callback(self._uplink.close_connection)
        return NodeContext(
            role=config.role,
            identity=self._provisioned.identity,
            random=SystemRandom(),
            membership=self._provisioned.membership,
            radio_parameters=self._modem.parameters if self._modem else config.radio,
            state_budget_bytes=config.state_budget_bytes,
            modem=self._modem,
            uplink=self._uplink,
            flash=flash,
            log_flash=log_flash,
            control=SettingsControl(layout.config, config, self._provisioned.is_on_trial),
            get_utc_s=time.time if config.role is Role.GATEWAY else float,
            custody_flash=custody_flash,
            read_presigned_announces=partial(read_presigned_announces, layout),
            endpoint=endpoint,
            is_call_sign_public=config.is_call_sign_public,
            log_alerts=AlertLog().log_alerts,
        )

    def _create_mailbox(self, context: NodeContext) -> Mailbox | None:
        if context.endpoint is None:
            return None
        return Mailbox(cast("EndpointNode", self._driver.node), self._driver, context.roster, context.modem)

    def _create_integrations(self, mailbox: Mailbox) -> None:
        from ridgemesh.daemon.position_reports import PositionReporter

        config = self._provisioned.config
        self._reporter = PositionReporter(
            config.report_to,
            config.report_interval_s,
            mailbox.send_position_report,
            self._get_congestion_level,
            config.overdue_after_s,
            mailbox.log_position,
            mailbox.get_busy_share,
        )
        if config.gpsd:
            from ridgemesh.daemon.devices.gpsd import PositionTracker

            self._integrations["gpsd"] = PositionTracker(config.gpsd, self._reporter)
        if not (config.cot or config.caltopo_url):
            return
        from ridgemesh.daemon.feeds.caltopo_feed import CalTopoFeed
        from ridgemesh.daemon.feeds.cot_feed import CotFeed
        from ridgemesh.daemon.feeds.sources import FeedArbiter

        arbiter = FeedArbiter(cast("EndpointNode", self._driver.node).replica, self._driver.get_time_s)
        if config.cot:
            self._integrations["cot"] = CotFeed(
                config, self._provisioned.layout.directory, mailbox.messenger, arbiter
            )
        if config.caltopo_url and config.caltopo_connect_key:
            self._integrations["caltopo"] = CalTopoFeed(
                config.caltopo_url, config.caltopo_connect_key, mailbox.messenger, arbiter
            )

    def _register_incident_routes(self, server: HttpServer, mailbox: Mailbox, context: NodeContext) -> None:
        from ridgemesh.daemon.api.browser_position import BrowserPosition
        from ridgemesh.daemon.api.field import FieldApi
        from ridgemesh.daemon.api.incident import IncidentApi
        from ridgemesh.daemon.api.search import register_search_routes
        from ridgemesh.daemon.api.teams import TeamApi
        from ridgemesh.daemon.api.timeline import TimelineApi
        from ridgemesh.daemon.console.routes import Console

        Console(server, self._provisioned.config, self._provisioned.layout.directory)
        tracker = cast("PositionTracker | None", self._integrations.get("gpsd"))
        assert context.endpoint and context.endpoint.host
        host = context.endpoint.host
        position = BrowserPosition(
            server, host, self._reporter, lambda: tracker.get_fix() if tracker else None
        )
        incident_api = IncidentApi(server, mailbox, position.get_fix, host)
        TimelineApi(server, mailbox, self._provisioned.layout.database)
        FieldApi(server, mailbox, incident_api.find_own_position)
        teams = TeamApi(server, mailbox, self._provisioned.config.overdue_after_s)
        register_search_routes(server, mailbox, self._provisioned.layout.database, teams.read_accountability)

    def _get_congestion_level(self) -> float:
        status = self._driver.node.get_status(self._driver.get_time_s())
        return float(status.get("radio", {}).get("congestion_level", 0))

    def _collect_status(self, context: NodeContext) -> dict[str, Any]:
        now_s = self._driver.get_time_s()
        membership = self._provisioned.membership
        member = membership.roster.get_member(membership.short_address) if membership else None
        daemon: dict[str, Any] = {"process_id": os.getpid(), "uptime_s": round(now_s - self._boot_time_s, 1)}
        daemon["utc_s"] = time.time()
        if context.endpoint is not None:
            daemon["is_checking_database"] = self.is_checking_database
            if host := context.endpoint.host:
                daemon |= {"boot_id": host.get_boot_id(), "host_uptime_s": host.get_uptime_s()}
        if self._provisioned.config.listen is not None:
            daemon["console_address"] = str(self._provisioned.config.listen)
        if self._certificate and (address := self._provisioned.config.https_listen):
            daemon["https"] = {"port": address.port, **self._certificate.get_status()}
        if self._modem is not None:
            daemon |= self._modem.get_status()
        if self._uplink is not None:
            daemon["connected_hub"] = self._uplink.get_connected_hub()
            daemon["is_hub_connected"] = daemon["connected_hub"] is not None
            daemon["hub_error"] = self._uplink.get_error()
            daemon["dropped_uplink_write_count"] = self._uplink.dropped_write_count
        daemon |= {name: integration.get_status() for name, integration in self._integrations.items()}
        call_sign = member.call_sign if member else None
        status = measure_status(self._driver.node, context, now_s)
        return {"call_sign": call_sign, **status, "daemon": daemon}


async def _serve_node(node: ProvisionedNode) -> None:
    """Run `node`. If it fails before its database is known to be intact, recover that and start again."""
    service = NodeService(node, may_defer_check=True)
    try:
        await service.serve_forever(may_reopen=True)
    except Exception as error:  # A damaged row can make a handler fail in any way.
        if not service.is_checking_database or isinstance(error, ListenError):
            raise
        _logger.error("stopping the node to check and recover its message database, after %r", error)
    node = replace(load_node(node.layout.directory), config=node.config)
    await NodeService(node, may_defer_check=False).serve_forever()


def _prepare_directory(layout: NodeLayout) -> str:
    """Create the state directory and the API token if they are absent, and return the token."""
    remove_temporary_files(layout.directory)
    with convert_storage_errors(f"write to {layout.directory}"):
        layout.state_directory.mkdir(mode=0o700, exist_ok=True)
        if not layout.api_token.exists():
            write_private_file(layout.api_token, generate_api_token())
        sync_directory(layout.directory)
    token = read_api_token(layout)
    check_private_mode(layout.api_token, "delete it to get a new token, or run chmod 600 on it")
    return token


async def _start_api_listener(server: HttpServer, configured_port: int, previous_port: int) -> int:
    """Without a `configured_port`, prefer `previous_port`, so that open consoles reconnect."""
    if not configured_port:
        with suppress(ListenError):
            return await server.start_listening(previous_port)
    return await server.start_listening(configured_port)


async def _retry_publication(port_file: PortFile, port: int) -> None:
    while True:
        await asyncio.sleep(PORT_FILE_RETRY_INTERVAL_S)
        with suppress(OSError):
            port_file.publish_port(port)
            return


def configure_logging() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


def limit_memory(limit_mib: int) -> None:
    """Limit private writable memory. Shared libraries and the mapped roster do not count."""
    inherited_limits = set(resource.getrlimit(resource.RLIMIT_DATA)) - {resource.RLIM_INFINITY}
    limit_bytes = min({limit_mib * 2**20, *inherited_limits})
    try:
        resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    except (OSError, ValueError) as error:
        _logger.warning("this system cannot enforce memory_limit_mib=%d: %s", limit_mib, error)


async def serve_nodes(nodes: Sequence[ProvisionedNode]) -> None:
    """Make this process the daemon of `nodes`, until SIGINT, SIGTERM or a failure."""
    os.umask(0o077)
    configure_logging()
    threading.stack_size(THREAD_STACK_BYTES)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(RESOLVER_THREAD_COUNT))
    for node in nodes:
        if node.config.role in ROUTER_ROLES:
            limit_memory(node.config.memory_limit_mib)
    with run_watchdog(min(node.config.watchdog_timeout_s for node in nodes)):
        await wait_for_first([wait_for_stop_signal(), *map(_serve_node, nodes)])
