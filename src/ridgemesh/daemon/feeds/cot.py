"""Cursor on Target events, as TAK reads them."""

import re
from xml.etree.ElementTree import Element, SubElement, tostring

from ridgemesh.crypto.roster import Member
from ridgemesh.daemon.feeds.text import format_utc, replace_invalid_characters
from ridgemesh.messaging.model import Location, Marker, MarkerKind
from ridgemesh.messaging.store.positions import Position

STALE_AFTER_S = 1800
UID_PREFIX = "ridgemesh-"
ALERT_TYPE = "b-a-o-tbl"
CANCELLATION_TYPE = "b-a-o-can"
MOVE_TAG = "ridgemesh_move"  # In the details of a cancellation that the same alert follows.

_POSITION_TYPE = "a-f-G-U-C"
_DELETION_TYPE = "t-x-d-d"
_CHAT_TYPE = "b-t-f"
_CHAT_ROOM = "All Chat Rooms"
_MARKER_TYPE = "b-m-p-s-m"
_WAYPOINT_TYPE = "b-m-p-w"
_UNKNOWN_VALUE = "9999999.0"
_UNKNOWN_LOCATION = Location(0, 0)  # A chat message requires a point too, but is not drawn.


def get_uid(member: Member) -> str:
    return f"{UID_PREFIX}{member.address.hex()}"


def get_marker_uid(marker_id: bytes) -> str:
    return f"{UID_PREFIX}marker-{marker_id.hex()}"


def get_alert_uid(member: Member, notice_id: bytes) -> str:
    return f"{get_uid(member)}-{notice_id.hex()}-9-1-1"


def find_ended_uid(uid: str, event_type: str) -> str | None:
    """Return the uid of the alert or marker that the event `uid` cancels or removes."""
    if match := re.fullmatch(rf"GeoChat\.(.+)\.{_CHAT_ROOM}\.(\w+)-cancel", uid):
        return f"{match[1]}-{match[2]}-9-1-1"
    return uid.removesuffix("-removal") if event_type in (CANCELLATION_TYPE, _DELETION_TYPE) else None


def _describe_fix(position: Position | None) -> str:
    if position is None:
        return "NO POSITION: the sender has no fix"
    altitude_m = position.location.altitude_m
    altitude = f", {altitude_m:.0f} m above sea level" if altitude_m else ""
    return f"fix at {format_utc(position.fixed_at_s)}{altitude}"


def _encode_event(
    uid: str, event_type: str, position: Position | None, time_s: float, detail: Element, text: str = ""
) -> bytes:
    location, how = (position.location, "m-g") if position else (_UNKNOWN_LOCATION, "h-g-i-g-o")
    if position and event_type in (_MARKER_TYPE, _WAYPOINT_TYPE):
        how = "h-e"  # Entered by a person. A marker does not say whether its coordinates came from a GPS.
    start, stale = format_utc(time_s), format_utc(time_s + STALE_AFTER_S)
    event = Element(
        "event", version="2.0", uid=uid, type=event_type, how=how, time=start, start=start, stale=stale
    )
    # `hae` is the height above the ellipsoid, which differs from our altitude by up to 100 m.
    SubElement(
        event,
        "point",
        lat=f"{location.lat:.6f}",
        lon=f"{location.lon:.6f}",
        hae=_UNKNOWN_VALUE,
        ce=str(location.accuracy_m or _UNKNOWN_VALUE),
        le=_UNKNOWN_VALUE,
    )
    SubElement(detail, "remarks").text = f"{text} [{_describe_fix(position)}]".lstrip()
    event.append(detail)
    return replace_invalid_characters(tostring(event, "unicode")).encode()


def encode_position(member: Member, position: Position) -> bytes:
    detail = Element("detail")
    SubElement(detail, "contact", callsign=member.call_sign)
    return _encode_event(get_uid(member), _POSITION_TYPE, position, position.fixed_at_s, detail)


def encode_marker(
    author: Member, marker_id: bytes, marker: Marker, created_at_s: float, utc_s: float
) -> bytes:
    detail = Element("detail")
    SubElement(detail, "link", uid=get_uid(author), type=_POSITION_TYPE, relation="p-p")
    SubElement(detail, "contact", callsign=f"{marker.kind.capitalize()} ({author.call_sign})")
    event_type = _WAYPOINT_TYPE if marker.kind is MarkerKind.WAYPOINT else _MARKER_TYPE
    position = Position(author.address, marker.location, created_at_s)
    return _encode_event(get_marker_uid(marker_id), event_type, position, utc_s, detail, marker.text)


def encode_marker_removal(marker_id: bytes, utc_s: float) -> bytes:
    detail, uid = Element("detail"), get_marker_uid(marker_id)
    SubElement(detail, "link", uid=uid, type=_MARKER_TYPE, relation="none")
    SubElement(detail, "__forcedelete")
    return _encode_event(f"{uid}-removal", _DELETION_TYPE, None, utc_s, detail)


def encode_alert(
    member: Member, position: Position | None, notice_id: bytes, text: str, is_cancelled: bool, utc_s: float
) -> bytes:
    """Encode an SOS or its cancellation, which have the same uid. Without a position it is a chat message."""
    detail = Element("detail")
    SubElement(detail, "link", uid=get_uid(member), type=_POSITION_TYPE, relation="p-p")
    if position is None:  # An alert needs a point on the map, and any would mislead.
        message_id = f"{notice_id.hex()}-{'cancel' if is_cancelled else 'sos'}"
        chat = SubElement(
            detail,
            "__chat",
            id=_CHAT_ROOM,
            chatroom=_CHAT_ROOM,
            senderCallsign=member.call_sign,
            messageId=message_id,
        )
        SubElement(chat, "chatgrp", uid0=get_uid(member), uid1=_CHAT_ROOM, id=_CHAT_ROOM)
        text = f"{'SOS CANCELLED' if is_cancelled else 'SOS'} by {member.call_sign}. {text}".strip()
        uid = f"GeoChat.{get_uid(member)}.{_CHAT_ROOM}.{message_id}"
        return _encode_event(uid, _CHAT_TYPE, None, utc_s, detail, text)
    SubElement(detail, "contact", callsign=f"{member.call_sign}-Alert")
    attributes = {"cancel": "true"} if is_cancelled else {"type": "911 Alert"}
    SubElement(detail, "emergency", attributes).text = member.call_sign
    uid = get_alert_uid(member, notice_id)
    return _encode_event(
        uid, CANCELLATION_TYPE if is_cancelled else ALERT_TYPE, position, utc_s, detail, text
    )
