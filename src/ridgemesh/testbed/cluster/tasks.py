"""Background tasks whose failure ends a run."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

TaskFactory = Callable[[Awaitable[None]], object]


class _BackgroundTasks:
    """Cancels the task that created it when a background task or a loop callback raises."""

    def __init__(self) -> None:
        self.error: BaseException | None = None
        self._owner = asyncio.current_task()
        self._tasks: set[asyncio.Future[None]] = set()

    def create_task(self, awaitable: Awaitable[None]) -> None:
        task = asyncio.ensure_future(awaitable)
        self._tasks.add(task)
        task.add_done_callback(self._handle_task_end)

    def handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        self._abort_owner(context.get("exception") or RuntimeError(context["message"]))

    async def cancel_tasks(self) -> None:
        self._owner = None
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _handle_task_end(self, task: asyncio.Future[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self._abort_owner(error)

    def _abort_owner(self, error: BaseException) -> None:
        if self._owner is not None and self.error is None:
            self.error = error
            self._owner.cancel()


@asynccontextmanager
async def open_background_tasks() -> AsyncIterator[TaskFactory]:
    """On exit, cancel the tasks and raise the first exception of a task or a loop callback."""
    loop, tasks = asyncio.get_running_loop(), _BackgroundTasks()
    previous_handler = loop.get_exception_handler()
    loop.set_exception_handler(tasks.handle_loop_error)
    try:
        yield tasks.create_task
    finally:
        await tasks.cancel_tasks()
        loop.set_exception_handler(previous_handler)
        if tasks.error is not None:
            raise tasks.error
