"""Fan-out of message events to API subscribers, in bounded memory."""

import asyncio
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from ridgemesh.crypto.roster import MEMBER_COUNT_MAX
from ridgemesh.messaging.model import MessageEvent

# All copies of a group message expire before any subscriber runs. Subscribers share the events' memory.
QUEUED_EVENT_COUNT_MAX = 2 * MEMBER_COUNT_MAX


class Subscription:
    """A gapless run of events. If the subscriber falls behind, the run ends instead of skipping events."""

    def __init__(self) -> None:
        self._events: deque[MessageEvent] = deque()
        self._changed = asyncio.Event()
        self._is_closed = False

    @property
    def is_exhausted(self) -> bool:
        return self._is_closed and not self._events

    def append_event(self, event: MessageEvent) -> None:
        self._is_closed |= len(self._events) == QUEUED_EVENT_COUNT_MAX
        if not self._is_closed:
            self._events.append(event)
            self._changed.set()

    def close(self) -> None:
        self._is_closed = True
        self._changed.set()

    async def wait_for_event(self, timeout_s: float) -> MessageEvent | None:
        """Return the next event, or None after `timeout_s` or when the subscription closes."""
        if not self._events and not self._is_closed:
            self._changed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._changed.wait()
        return self._events.popleft() if self._events else None


class EventBroker:
    def __init__(self) -> None:
        self.subscriptions: set[Subscription] = set()

    def publish_event(self, event: MessageEvent) -> None:
        for subscription in self.subscriptions:
            subscription.append_event(event)

    @contextmanager
    def open_subscription(self) -> Iterator[Subscription]:
        subscription = Subscription()
        self.subscriptions.add(subscription)
        try:
            yield subscription
        finally:
            self.subscriptions.remove(subscription)
