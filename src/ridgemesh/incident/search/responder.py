"""Responds to the update and photo requests that this node was the first to save."""

import math
from contextlib import suppress

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import PayloadType, TypedPayload
from ridgemesh.messaging.store.payloads import list_direct_payloads

_REQUEST_TYPES = PayloadType.UPDATE_REQUEST, PayloadType.BLOB_REQUEST
_RESTART_AGE_S_MAX = 300  # After a restart, a request up to this age may be saved but unanswered.
_RETRY_DELAY_S = 30


class RequestResponder:
    def __init__(self, messenger: Messenger, now_s: float) -> None:
        self._messenger = messenger
        self._after_row_id = 0
        self._after_steady_s = messenger.context.clock.get_steady_s() - _RESTART_AGE_S_MAX
        self.timer_s = math.inf
        with suppress(StorageError):
            if list_direct_payloads(messenger.store, _REQUEST_TYPES, 0, self._after_steady_s):
                self.timer_s = now_s

    def inspect_events(self, now_s: float) -> None:
        """Schedule a response if the last event is a request. Call it after the reception's commit."""
        for event in self._messenger.context.events[-1:]:
            if (
                isinstance(content := event.message.content, TypedPayload)
                and content.payload_type in _REQUEST_TYPES
            ):
                self.timer_s = now_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        from ridgemesh.incident.search.requests import answer_request  # Lazy, to save memory.

        self.timer_s, store = now_s + _RETRY_DELAY_S, self._messenger.store
        with suppress(StorageError):
            for request in list_direct_payloads(
                store, _REQUEST_TYPES, self._after_row_id, self._after_steady_s
            ):
                assert isinstance(request.content, TypedPayload)
                with suppress(InputError):  # The requester or this device is revoked.
                    answer_request(self._messenger, request.sender, request.content, now_s)
                self._after_row_id = request.row_id
            self.timer_s = math.inf
