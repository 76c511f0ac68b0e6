"""Copies the senders' command keys to a coordinator that has just connected.

A lost page is not repeated. The coordinator then fetches each missing key when a message needs it.
"""

from ridgemesh.incident.messages import KeyPage, KeyPageRequest
from ridgemesh.incident.transfer import SendMessage
from ridgemesh.messaging.command import CommandKeys
from ridgemesh.messaging.records import KeyGrantRecord, encode_record, parse_record

_PAGE_SIZE = 9  # It fills a packet.
_SOURCE_COUNT = 3


class KeyCopier:
    def __init__(self, keys: CommandKeys, send_message: SendMessage) -> None:
        self._keys = keys
        self._send_message = send_message
        self._sources: set[int] = set()

    def reset_sources(self) -> None:
        self._sources.clear()

    def add_source(self, peer: int, now_s: float) -> None:
        if peer not in self._sources and len(self._sources) < _SOURCE_COUNT:
            self._sources.add(peer)
            self._send_message(peer, KeyPageRequest(b""), now_s)

    def answer_request(self, peer: int, request: KeyPageRequest, now_s: float) -> None:
        if grants := self._keys.list_grants(request.after_address, _PAGE_SIZE):
            self._send_message(peer, KeyPage(list(map(encode_record, grants.values())), max(grants)), now_s)

    def receive_page(self, peer: int, page: KeyPage, now_s: float) -> None:
        self._keys.save_newer_grants(
            [grant for grant in map(parse_record, page.grants) if isinstance(grant, KeyGrantRecord)]
        )
        self._send_message(peer, KeyPageRequest(page.last_address), now_s)
