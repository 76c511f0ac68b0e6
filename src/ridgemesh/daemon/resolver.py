"""Host name look-ups that outlast connection attempts and stay out of the default executor."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

REFRESH_TIMEOUT_S = 1.0  # After this time, a look-up of a known name returns its previous addresses.

_Query = tuple[Any, ...]  # The arguments of `socket.getaddrinfo`.


class ResolverEventLoop(asyncio.SelectorEventLoop):
    """Runs at most one look-up for each query, in its own thread, and keeps the latest addresses.

    A look-up cannot be cancelled, and takes 5 s for each silent name server. That exceeds the timeout of a
    connection attempt, so the next attempt uses its result.
    """

    def __init__(self) -> None:
        super().__init__()
        self._lookups: dict[_Query, Future[list[Any]]] = {}
        self._addresses: dict[_Query, list[Any]] = {}

    async def getaddrinfo(
        self,
        host: bytes | str | None,
        port: bytes | str | int | None,
        *,
        family: int = 0,
        type: int = 0,
        proto: int = 0,
        flags: int = 0,
    ) -> list[Any]:
        query = host, port, family, type, proto, flags
        lookup = self._lookups.get(query)
        if lookup is None or lookup.done():
            lookup = Future()
            lookup.set_running_or_notify_cancel()  # A caller's cancellation now leaves it running.
            threading.Thread(target=self._resolve_query, args=(query, lookup), daemon=True).start()
            self._lookups[query] = lookup
        if query not in self._addresses:
            return await asyncio.wrap_future(lookup)
        with suppress(OSError):  # Includes `TimeoutError`.
            await asyncio.wait_for(asyncio.wrap_future(lookup), REFRESH_TIMEOUT_S)
        return self._addresses[query]

    def _resolve_query(self, query: _Query, lookup: Future[list[Any]]) -> None:
        try:
            self._addresses[query] = socket.getaddrinfo(*query)
        except OSError as error:
            lookup.set_exception(error)
        except ValueError as error:  # IDNA cannot encode an empty or overlong label.
            lookup.set_exception(OSError(f"invalid host name {query[0]!r}: {error}"))
        else:
            lookup.set_result(self._addresses[query])
