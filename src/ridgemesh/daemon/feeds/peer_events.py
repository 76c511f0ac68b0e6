"""The events of other coordinators that a TAK server relays. Without a hub, they are the only source."""

import math
from collections import OrderedDict
from contextlib import suppress
from datetime import datetime
from typing import NamedTuple
from xml.etree.ElementTree import Element, ParseError, fromstring

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.daemon.feeds.cot import MOVE_TAG, UID_PREFIX, find_ended_uid

_EVENT_BYTES_MAX = 65_536
_UID_LENGTH_MAX = 200
_UID_COUNT_MAX = 16_384


class _Observation(NamedTuple):
    time_s: float  # The event's own Unix time.
    point: tuple[float, float]
    received_s: float


def parse_point(event: Element) -> tuple[float, float] | None:
    point = event.find("point")
    return None if point is None else (float(point.attrib["lat"]), float(point.attrib["lon"]))


class PeerEvents:
    def __init__(self) -> None:
        self._buffer = b""
        self._observations: OrderedDict[str, _Observation] = OrderedDict()
        self._ended_uids: OrderedDict[str, float] = OrderedDict()  # With the time of the first reception.

    def receive_bytes(self, data: bytes, now_s: float) -> None:
        """Handle the next part of the server's stream, split at any byte."""
        *documents, remainder = (self._buffer + data).split(b"</event>")
        self._buffer = remainder[-_EVENT_BYTES_MAX:]
        for document in documents:
            # Without the prolog, a document can declare no entity.
            _, start_tag, content = document.rpartition(b"<event")
            with suppress(ParseError, KeyError, ValueError, OverflowError):
                self._record_event(start_tag + content + b"</event>", now_s)

    def record_end(self, uid: str, now_s: float) -> None:
        insert_bounded(self._ended_uids, uid, self._ended_uids.get(uid, now_s), _UID_COUNT_MAX)

    def get_end_time_s(self, uid: str) -> float | None:
        return self._ended_uids.get(uid)

    def forget_end(self, uid: str) -> None:
        self._ended_uids.pop(uid, None)

    def has_newer_point(self, uid: str, time_s: float, point: tuple[float, float]) -> bool:
        """Two coordinators can give one fix different times, so an equal point is not newer."""
        observation = self._observations.get(uid)
        return bool(
            observation and observation.time_s > time_s and math.dist(observation.point, point) > 5e-6
        )

    def get_point(self, uid: str) -> tuple[float, float] | None:
        return self._observations[uid].point if uid in self._observations else None

    def get_reception_time_s(self, uid: str) -> float:
        return self._observations[uid].received_s if uid in self._observations else -math.inf

    def _record_event(self, document: bytes, now_s: float) -> None:
        event = fromstring(document)
        uid = event.attrib["uid"]
        if (
            UID_PREFIX not in uid
            or len(uid) > _UID_LENGTH_MAX
            or event.find(f"detail/{MOVE_TAG}") is not None
        ):
            return
        if ended_uid := find_ended_uid(uid, event.attrib["type"]):
            self.record_end(ended_uid, now_s)
        elif point := parse_point(event):
            time_s = datetime.fromisoformat(event.attrib["time"]).timestamp()
            if uid not in self._observations or time_s >= self._observations[uid].time_s:
                insert_bounded(self._observations, uid, _Observation(time_s, point, now_s), _UID_COUNT_MAX)
