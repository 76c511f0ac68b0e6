"""One simulated computer: its clock, disk and ports, and the node that runs on it."""

import math
import sqlite3
from collections.abc import Callable
from functools import cache, partial
from typing import Any

from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.log_store.store import DEFAULT_STORE_BYTES
from ridgemesh.messaging.store.database import open_database
from ridgemesh.node.base import Node
from ridgemesh.node.config import ENDPOINT_ROLES, UPLINK_ROLES
from ridgemesh.node.context import EndpointPorts, NodeContext
from ridgemesh.node.custody import get_custody_bytes
from ridgemesh.node.memory import measure_status
from ridgemesh.testbed.runner import ScenarioRunner
from ridgemesh.testbed.scenario.district import ScenarioDistrict, create_random
from ridgemesh.testbed.scenario.model import Scenario
from ridgemesh.testbed.sim.backbone_network import SEND_BUFFER_BYTES, WRITE_BUFFER_BYTES, Connection
from ridgemesh.testbed.sim.flash import SimulatedFlash
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

NodeFactory = Callable[[NodeContext, float], Node]

CLOCK_DRIFT_MAX = 50e-6
CLOCK_OFFSET_S_MAX = 1e6
UTC_ERROR_S_MAX = 1.0
READ_BYTES_MAX = 16 * 1024
# A node whose timer fires this often within one second has stalled.
WATCHDOG_TIMER_COUNT = 10_000
WATCHDOG_RESTART_DELAY_S = 1.0


@cache
def _get_database_template() -> sqlite3.Connection:
    return open_database(":memory:")


def create_memory_database() -> sqlite3.Connection:
    """Return an empty message database. A copy is many times quicker than running the migrations."""
    database = open_database(":memory:", schema_version=0)
    _get_database_template().backup(database)
    return database


class SimulatedHost:
    """Drives `node`, which is None while the power is off. It is the node's `UplinkPort`."""

    def __init__(
        self,
        name: str,
        scenario: Scenario,
        district: ScenarioDistrict,
        scheduler: VirtualScheduler,
        runner: ScenarioRunner,
    ) -> None:
        self.name = name
        self.role = scenario.roles[name]
        self.address = district.identities[name].address
        self.node: Node | None = None
        self.backbones = [runner.backbone]  # By hub index.
        self.flash = SimulatedFlash() if self.role is Role.GATEWAY else None
        self.log_flash: SimulatedFlash | None = None  # A gateway gets one when it first needs it.
        self.custody_flash: SimulatedFlash | None = None
        # A node changes this in place, at the point where the daemon would have stored the change.
        self.membership = district.get_membership(name)
        self.database = create_memory_database() if self.role in ENDPOINT_ROLES else None
        self._random = create_random(scenario.seed, f"host/{name}")
        self.utc_error_s = self._random.uniform(-UTC_ERROR_S_MAX, UTC_ERROR_S_MAX)
        self._scenario = scenario
        self._district = district
        self._scheduler = scheduler
        self._runner = runner
        self._clock_rate = 1 + self._random.uniform(-CLOCK_DRIFT_MAX, CLOCK_DRIFT_MAX)
        self._clock_offset_s = 0.0
        self._timer_s = math.inf  # The earliest scheduled timer, by the node's clock.
        self._node_timer_s = math.inf  # The latest result of `get_timer`, which may be later.
        self._timer_count = 0
        self._timer_window_end_s = 0.0
        self._boot_count = 0
        self._connection: Connection | None = None
        self._is_connected = False
        self._hub_poll_results: dict[int, bool] = {}
        self._paused_inputs: list[Callable[[], None]] | None = None

    @property
    def hub_count(self) -> int:
        return len(self.backbones)

    @property
    def now_s(self) -> float:
        """The node's monotonic clock."""
        return self._scheduler.now_s * self._clock_rate + self._clock_offset_s

    def get_utc_s(self) -> float:
        return self._runner.recorder.utc_origin_s + self._scheduler.now_s + self.utc_error_s

    def power_on(self, create_node: NodeFactory) -> None:
        self._boot_count += 1
        self._clock_offset_s = self._random.uniform(0, CLOCK_OFFSET_S_MAX)
        modem = self._runner.medium.modems.get(self.name)
        if modem:
            modem.power_on(self)
        if self.flash and not self.log_flash:
            self.log_flash = SimulatedFlash(size_bytes=DEFAULT_STORE_BYTES)
        if not self.custody_flash and (size_bytes := get_custody_bytes(self.role)):
            self.custody_flash = SimulatedFlash(size_bytes=size_bytes)
        context = self._context = NodeContext(
            role=self.role,
            identity=self._district.identities[self.name],
            random=create_random(self._scenario.seed, f"node/{self.name}/{self._boot_count}"),
            membership=self.membership,
            radio_parameters=self._scenario.radio,
            state_budget_bytes=self._scenario.state_budget_bytes,
            modem=modem,
            uplink=self if self.role in UPLINK_ROLES else None,
            flash=self.flash,
            log_flash=self.log_flash,
            get_utc_s=self.get_utc_s if self.role is Role.GATEWAY else float,
            custody_flash=self.custody_flash,
            endpoint=EndpointPorts(self.database, self.get_utc_s) if self.database else None,
        )
        self.node = create_node(context, self.now_s)
        self.schedule_timer()

    def power_off(self) -> None:
        self.node = self._connection = self._paused_inputs = None
        self._is_connected = False
        self._timer_s = math.inf
        for flash in filter(None, (self.flash, self.log_flash, self.custody_flash)):
            flash.lose_power(self._random)
        if self.database:
            self.database.rollback()

    def pause_node(self) -> None:
        self._paused_inputs = []

    def resume_node(self) -> None:
        inputs, self._paused_inputs = self._paused_inputs or [], None
        for handle_input in inputs:
            handle_input()

    def measure_status(self) -> dict[str, Any]:
        assert self.node is not None
        return measure_status(self.node, self._context, self.now_s)

    def schedule_timer(self) -> None:
        """Record the node's events and read its timer. This must follow every call into the node."""
        if self.node is None:
            return
        for event in self.node.take_events():
            self._runner.recorder.record_message_event(self.name, event)
        self._node_timer_s = self.node.get_timer()
        self._arm_timer()

    def _arm_timer(self) -> None:
        if (timer_s := self._node_timer_s) < self._timer_s:
            self._timer_s = timer_s
            # The extra 10 ns outweighs rounding, so that the node's clock has reached `timer_s`.
            due_s = (timer_s - self._clock_offset_s) / self._clock_rate + 1e-8
            self._scheduler.call_at(due_s, self._handle_timer, timer_s)

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        # Most inputs are frames, so a running node gets them without `_call_node`'s dynamic dispatch.
        if self.node is None or self._paused_inputs is not None:
            self._call_node("receive_radio_frame", frame, margin_db)
            return
        try:
            self.node.receive_radio_frame(frame, margin_db, self.now_s)
        except Exception as error:
            self._annotate_error(error)
            raise
        self.schedule_timer()

    def handle_ready(self) -> None:
        self._call_node("handle_modem_ready")

    def handle_connected(self) -> None:
        self._is_connected = True
        self._call_node("handle_uplink_connected")

    def handle_closed(self) -> None:
        self._connection = None
        self._is_connected = False
        self._call_node("handle_uplink_closed")

    def can_receive(self) -> bool:
        return True

    def receive_bytes(self, data: bytes) -> None:
        if len(data) <= READ_BYTES_MAX:
            self._call_node("receive_uplink_bytes", data)
            return
        connection = self._connection
        for offset in range(0, len(data), READ_BYTES_MAX):
            if self._connection is connection:
                self._call_node("receive_uplink_bytes", data[offset : offset + READ_BYTES_MAX])

    def open_connection(self, hub_index: int) -> None:
        self.close_connection()
        self._connection = self.backbones[hub_index].open_connection(self.name, self)

    def is_congested(self) -> bool:
        return self.count_unsent_bytes() > SEND_BUFFER_BYTES

    def count_unsent_bytes(self) -> int:
        return int(self._connection.unsent_bytes) if self._connection else 0

    def poll_hub(self, hub_index: int) -> bool:
        was_reachable = self._hub_poll_results.get(hub_index, False)
        self._hub_poll_results[hub_index] = not self.backbones[hub_index].is_silent(self.name)
        return was_reachable

    def close_connection(self) -> None:
        self._hub_poll_results.clear()
        if self._connection:
            self._connection.close()
        self._connection = None
        self._is_connected = False

    def send_bytes(self, data: bytes) -> None:
        connection = self._connection if self._is_connected else None
        if connection and connection.unsent_bytes < SEND_BUFFER_BYTES + WRITE_BUFFER_BYTES:
            connection.send_bytes(bytes(data))

    def _call_node(self, method_name: str, *args: Any) -> None:
        if self._paused_inputs is not None:
            self._paused_inputs.append(partial(self._call_node, method_name, *args))
        elif self.node is not None:
            try:
                getattr(self.node, method_name)(*args, self.now_s)
            except Exception as error:
                self._annotate_error(error)
                raise
            self.schedule_timer()

    def _annotate_error(self, error: Exception) -> None:
        error.add_note(f"in node {self.name} at {self._scheduler.now_s:.3f} s, seed {self._scenario.seed}")

    def _handle_timer(self, timer_s: float) -> None:
        if timer_s != self._timer_s or self.node is None:
            return
        self._timer_s = math.inf
        now_s = self._scheduler.now_s
        if now_s > self._timer_window_end_s:
            self._timer_window_end_s, self._timer_count = now_s + 1, 0
        self._timer_count += 1
        if self._timer_count > WATCHDOG_TIMER_COUNT:
            self._timer_count = 0
            self._runner.recorder.record_watchdog_reset(self.name)
            self._runner.start_fault("crash", self.name)
            self._scheduler.call_at(
                now_s + WATCHDOG_RESTART_DELAY_S, self._runner.end_fault, "crash", self.name
            )
        elif self._node_timer_s <= self.now_s:
            self._call_node("handle_timer")
        else:
            self._arm_timer()
