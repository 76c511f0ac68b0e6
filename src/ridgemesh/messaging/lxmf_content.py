"""Conversion between message content and LXMF messages."""

from contextlib import suppress

from ridgemesh.backbone import lxmf
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import Identity
from ridgemesh.messaging.model import Content, Location


def create_lxmf_message(
    identity: Identity, recipient: bytes, content: Content, utc_s: float
) -> lxmf.LxmfMessage:
    if isinstance(content, Location):
        telemetry = lxmf.Telemetry(
            content.lat, content.lon, content.altitude_m, accuracy_m=content.accuracy_m, fix_time_s=int(utc_s)
        )
        return lxmf.create_message(identity, recipient, utc_s, b"", fields=lxmf.encode_telemetry(telemetry))
    text = content.encode()
    if len(text) > lxmf.OPPORTUNISTIC_CONTENT_BYTES_MAX:
        raise InputError(
            f"text has {len(text)} bytes, exceeding the limit of {lxmf.OPPORTUNISTIC_CONTENT_BYTES_MAX} "
            "for a recipient outside the roster"
        )
    return lxmf.create_message(identity, recipient, utc_s, text)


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
    if any(field in message.fields for field in lxmf.ATTACHMENT_FIELDS):
        lines.append("[unsupported attachment]")
    return "\n".join(lines)
