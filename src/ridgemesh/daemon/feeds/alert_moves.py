"""Moves an alert on a TAK server, which repeats the first event of its uid until that is cancelled."""

import math
from collections import OrderedDict
from xml.etree.ElementTree import SubElement, fromstring, tostring

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.daemon.feeds.cot import ALERT_TYPE, CANCELLATION_TYPE, MOVE_TAG
from ridgemesh.daemon.feeds.peer_events import PeerEvents, parse_point

_DISTANCE_MIN_DEGREES = 0.0003  # About 30 m, which exceeds GPS noise. Each move may trigger a client's alarm.
_UID_COUNT_MAX = 1024


class AlertMover:
    def __init__(self, peer_events: PeerEvents) -> None:
        self._peer_events = peer_events
        self._points: OrderedDict[str, tuple[float, float]] = OrderedDict()  # As the server has them, by uid.

    def encode_cancellation(self, document: bytes) -> bytes:
        """Return what must precede the event `document`: nothing, unless it is an alert that has moved."""
        if f'type="{ALERT_TYPE}"'.encode() not in document:
            return b""
        event = fromstring(document)
        uid, point = event.attrib["uid"], parse_point(event)
        detail, emergency = event.find("detail"), event.find("detail/emergency")
        if event.get("type") != ALERT_TYPE or point is None or detail is None or emergency is None:
            return b""
        # Before this feed, a peer or an earlier process may have raised the alert.
        stored_point = self._points.get(uid) or self._peer_events.get_point(uid) or point
        has_moved = math.dist(stored_point, point) > _DISTANCE_MIN_DEGREES
        insert_bounded(self._points, uid, point if has_moved else stored_point, _UID_COUNT_MAX)
        if not has_moved:
            return b""
        event.set("type", CANCELLATION_TYPE)
        emergency.attrib = {"cancel": "true"}
        SubElement(detail, MOVE_TAG)
        return tostring(event, "unicode").encode()
