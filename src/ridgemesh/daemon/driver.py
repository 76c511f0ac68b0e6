"""Connects a node's inputs and timer to the asyncio event loop."""

import asyncio
import math
from collections.abc import Callable
from random import Random
from typing import TYPE_CHECKING, Any, Generic, Protocol, TypeVar

from ridgemesh.daemon.host import get_uptime_s
from ridgemesh.node.base import Node

if TYPE_CHECKING:
    from ridgemesh.messaging.model import MessageEvent

# The loop's timers stop while the host is suspended, so a deadline can be this late after it resumes.
_SLEEP_MAX_S = 1.0


class TimedNode(Protocol):
    """A mesh node or a hub."""

    def get_timer(self) -> float: ...

    def handle_timer(self, now_s: float) -> None: ...


NodeT = TypeVar("NodeT", bound=TimedNode)


class Driver(Generic[NodeT]):
    """Calls the node with the current time and keeps one loop timer at the node's next deadline."""

    node: NodeT

    def __init__(self, random: Random) -> None:
        self._loop = asyncio.get_running_loop()
        # Nodes on one machine share the OS clock. A random origin keeps them from relying on that.
        self._clock_origin_s = get_uptime_s() - random.uniform(0, 86_400)
        self._timer: asyncio.TimerHandle | None = None
        self._deadline_s = math.inf
        # Completes when the node stops, with the exception if one of its handlers raised.
        self.stopped: asyncio.Future[None] = self._loop.create_future()

    def get_time_s(self) -> float:
        return get_uptime_s() - self._clock_origin_s

    def start_node(self, node: NodeT) -> None:
        self.node = node
        self.poll_node()

    def stop_node(self) -> None:
        """Make no further call to the node, so that its storage can be closed."""
        self.stopped.cancel()
        if self._timer is not None:
            self._timer.cancel()

    def call_handler(self, handler: Callable[..., None], *arguments: Any) -> None:
        """Call the node's method `handler` with `arguments` and the time."""
        if self.stopped.done():
            return
        try:
            handler(*arguments, self.get_time_s())
            self.poll_node()
        except Exception as error:
            # The node's tables may be half updated. A restart rebuilds them from durable state.
            self.stopped.set_exception(error)

    def poll_node(self) -> None:
        """Read what the last call into the node has changed. This must follow every such call."""
        # A later deadline keeps the pending timer, because an early `handle_timer` is harmless.
        deadline_s = self.node.get_timer()
        if deadline_s < self._deadline_s:
            if self._timer is not None:
                self._timer.cancel()
            self._deadline_s = deadline_s
            self._start_timer()

    def _start_timer(self) -> None:
        delay_s = min(self._deadline_s - self.get_time_s(), _SLEEP_MAX_S)
        self._timer = self._loop.call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        if self.get_time_s() < self._deadline_s:
            self._start_timer()
            return
        self._timer = None
        self._deadline_s = math.inf
        self.call_handler(self.node.handle_timer)


class NodeDriver(Driver[Node]):
    """Also passes the node's message events to `publish_event`."""

    def __init__(self, random: Random, publish_event: Callable[["MessageEvent"], None]) -> None:
        super().__init__(random)
        self._publish_event = publish_event

    def poll_node(self) -> None:
        for event in self.node.take_events():
            self._publish_event(event)
        super().poll_node()
