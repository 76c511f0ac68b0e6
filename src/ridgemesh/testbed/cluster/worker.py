"""An object in a forked process, whose methods the event loop calls without waiting for them."""

import asyncio
import multiprocessing
import pickle
import signal
import socket
from collections.abc import Callable
from contextlib import ExitStack, suppress
from operator import attrgetter
from typing import Any

from ridgemesh.testbed.sim.scheduler import Scheduler, VirtualScheduler, configure_fast_execution

_Call = tuple[float, str, tuple[object, ...], dict[str, object]]  # Scenario time, method, arguments.
_LAST_CALL = ""
_FLUSH_INTERVAL_S = 0.02  # A write per event loop iteration would cost more than the calls.


class MethodProxy:
    """Passes the dotted name and the arguments of each method call to `send_call`. Calls return None."""

    def __init__(self, send_call: Callable[..., None], path: str = "") -> None:
        self._send_call, self._path = send_call, path

    def __getattr__(self, name: str) -> "MethodProxy":
        proxy = MethodProxy(self._send_call, f"{self._path}.{name}".removeprefix("."))
        setattr(self, name, proxy)
        return proxy

    def __call__(self, *arguments: object, **keywords: object) -> None:
        self._send_call(self._path, *arguments, **keywords)


class Worker:
    """Runs `create_target(scheduler)` in a child. Each call sees the scenario time at which it was sent.

    The backlog is unbounded, so a slow child delays only the result. The child ends with its parent.
    """

    def __init__(self, create_target: Callable[[VirtualScheduler], object], scheduler: Scheduler) -> None:
        self._create_target = create_target
        self._scheduler = scheduler
        self._unsent_calls: list[_Call] = []

    async def start_process(self, resources: ExitStack) -> None:
        """Call this before opening sockets, which the child would keep open."""
        own_socket, child_socket = socket.socketpair()
        process = multiprocessing.get_context("fork").Process(
            target=self._serve_calls, args=(child_socket, own_socket)
        )
        with child_socket:
            process.start()
        resources.callback(process.join)
        resources.callback(process.kill)
        self._reader, self._writer = await asyncio.open_connection(sock=own_socket)
        resources.callback(self._writer.close)

    def send_call(self, path: str, /, *arguments: object, **keywords: object) -> None:
        if not self._unsent_calls:
            asyncio.get_running_loop().call_later(_FLUSH_INTERVAL_S, self._flush_calls)
        self._unsent_calls.append((self._scheduler.now_s, path, arguments, keywords))

    def send_last_call(self, path: str, /, *arguments: object) -> None:
        """Have the child answer `receive_result` with this call's result, and end."""
        self.send_call(_LAST_CALL, path, *arguments)

    async def receive_result(self) -> Any:
        if not (data := await self._reader.read()):
            raise RuntimeError("the worker process ended without a result")
        return pickle.loads(data)

    def _flush_calls(self) -> None:
        self._writer.write(pickle.dumps(self._unsent_calls))
        self._unsent_calls.clear()

    def _serve_calls(self, connection: socket.socket, parent_socket: socket.socket) -> None:
        parent_socket.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        scheduler = VirtualScheduler()
        target = self._create_target(scheduler)
        with (
            connection,
            connection.makefile("rb") as file,
            suppress(EOFError, pickle.UnpicklingError),
            configure_fast_execution(),
        ):
            while True:
                for time_s, path, arguments, keywords in pickle.load(file):
                    scheduler.run_callbacks(time_s)
                    if path == _LAST_CALL:
                        result = attrgetter(arguments[0])(target)(*arguments[1:])
                        return connection.sendall(pickle.dumps(result))
                    attrgetter(path)(target)(*arguments, **keywords)
