"""Conversion between message content and LXMF messages."""

from contextlib import suppress
from random import Random

from ridgemesh.backbone import lxmf
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import Identity
from ridgemesh.messaging.lxmf.parts import create_text_messages
from ridgemesh.messaging.model import Content, Location

_CONTENT_FIELDS = (0x01, 0x03, 0x09, *lxmf.ATTACHMENT_FIELDS)  # With embedded messages, tracks and commands.


def create_lxmf_messages(
    identity: Identity,
    recipient: bytes,
    content: Content,
    utc_s: float,
    random: Random,
    fix_time_s: float | None,
) -> list[lxmf.LxmfMessage]:
    if isinstance(content, Location):
        telemetry = lxmf.Telemetry(
            content.lat,
            content.lon,
            content.altitude_m,
            accuracy_m=content.accuracy_m,
            fix_time_s=int(fix_time_s or utc_s),
        )
        return [lxmf.create_message(identity, recipient, utc_s, b"", fields=lxmf.encode_telemetry(telemetry))]
    assert isinstance(content, str), "notices go to roster members only"
    return create_text_messages(identity, recipient, content, utc_s, random)


def has_attachment(message: lxmf.LxmfMessage) -> bool:
    """Return whether `message` has content that is not saved, or only fields that cannot be shown."""
    is_readable = message.title or message.content or lxmf.parse_telemetry(message.fields)
    return any(key in _CONTENT_FIELDS or not is_readable for key in message.fields)


def extract_time_s(message: lxmf.LxmfMessage) -> float:
    """Return the time of a location's fix, or else the message's timestamp."""
    telemetry = None if message.title or message.content else lxmf.parse_telemetry(message.fields)
    return telemetry.fix_time_s if telemetry and telemetry.fix_time_s else message.timestamp_s


def extract_content(message: lxmf.LxmfMessage) -> Content:
    """Return the location of a message that has no text, or else all readable parts as lines of text."""
    lines = [part.decode(errors="replace") for part in (message.title, message.content) if part]
    if telemetry := lxmf.parse_telemetry(message.fields):
        if not lines:
            with suppress(InputError):  # With an altitude out of range, the position is shown as text.
                return Location(
                    telemetry.latitude, telemetry.longitude, telemetry.altitude_m, telemetry.accuracy_m
                )
        lines.append(f"[position {telemetry.latitude:.5f}, {telemetry.longitude:.5f}]")
    if has_attachment(message):
        lines.append("[unsupported attachment]")
    return "\n".join(lines)
