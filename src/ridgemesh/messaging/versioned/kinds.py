"""The kinds of record and their fields."""

from enum import IntEnum

OWN_KEY = b""  # In a message and at a handheld, the key of that handheld's own record.
NOTICE_SEQUENCE_BYTES = 4  # A team notice's id starts with the sequence of its team or assignment.


class RecordKind(IntEnum):
    MEMBER = 1  # By address.
    TEAM = 2  # By name, in UTF-8.
    ALERT = 3  # By the notice id of an SOS.
    INCIDENT = 4  # By a random id.
    MARKER = 5  # By its id. Its content never changes, and stays in its message.
    LOGGED_FIX = 6  # A fix of this device's track, as the key. It is never sent.
    NEWEST_FIX = 7  # The newest such fix, under an empty key. It is never sent.
    SHAPE = 8  # By name, in UTF-8.
    PERSON = 9  # By the address of the person's radio.
    LOG_LINE = 10  # By a random id.
    BRIEFING = 11  # Under an empty key.
    CLUE = 12  # By its marker's id.
    TEAM_VIEW = 13  # By the short address of the handheld that asked for it.
    PHOTO = 14  # By the start of its SHA-256.
    # These two have no data, and are keyed by a message id.
    ALERT_END = 20  # Held by each publisher of an unsigned end. In the replica, it marks the end as void.
    CONCURRENT_ORDER = 21


LOCAL_KINDS = RecordKind.LOGGED_FIX, RecordKind.NEWEST_FIX


class MemberField(IntEnum):
    TEAM = 0  # The name of its team of the day, or an empty text.
    IS_DISPLACED = 1  # 1 if a team of the day without this member has replaced its roster team.


class TeamField(IntEnum):
    MEMBERS = 0  # The members' two-byte short addresses.
    ASSIGNMENT = 1


class AlertField(IntEnum):
    """Every field except the answer is a flag."""

    ANSWER = 0
    CLOSURE = 1  # The holder has received a closure, in any round.
    CANCELLATION = 2
    IS_NEARBY_ALERTED = 3


class IncidentField(IntEnum):
    NAME = 0
    OPENING = 1  # Its Unix time as a big-endian double, and the coordinator's address.
    CLOSURE = 2  # The same.
    ARCHIVAL = 3  # Only the time. It is local, and is never sent.


class MarkerField(IntEnum):
    REMOVAL = 0  # A flag.


class ShapeField(IntEnum):
    """None encodes the default of each field."""

    GEOMETRY = 0  # None once the shape is removed.
    TEAM = 1
    KIND = 2
    WIDTH_M = 3
    NOTE = 4


class PersonField(IntEnum):
    NAME = 0
    CONTACT = 1
    STATUS = 2  # Its index, plus 8 times the Unix time of the change.
    EARLIER_ROLL_CALL = 3  # The notice id of the last roll call before this person's sign-in.


class BriefingField(IntEnum):
    TEXT = 0
    PHOTO = 1  # Its id.
    NUMBER = 2


class ClueField(IntEnum):
    NUMBER = 0
    STATUS = 1
    NOTE = 2
    PHOTO = 3  # Its id.
