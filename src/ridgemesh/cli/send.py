"""`ridgemesh send`."""

import re
import sys
from pathlib import Path

import click

from ridgemesh.cli.node_options import expiry_option, json_option, node_option
from ridgemesh.cli.output import format_outbox_message, print_record
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient, ResponseLostError
from ridgemesh.daemon.schema import SendRequest
from ridgemesh.messaging.model import MessageStatus

WAIT_EXIT_CODES = {
    MessageStatus.DELIVERED: 0,
    MessageStatus.FAILED: 1,
    MessageStatus.PENDING: 3,
    MessageStatus.RECEIVED: 4,
}

_LOCATION_FIELDS = ("lat", "lon", "altitude_m", "accuracy_m")
_NUMBER_PATTERN = re.compile(r"[-+]?\d+(\.\d+)?")


def parse_location(text: str) -> dict[str, float]:
    """Parse two to four numbers separated by commas, semicolons or spaces."""
    numbers = re.split(r"\s*[,;]\s*|\s+", text.strip())
    if not 2 <= len(numbers) <= len(_LOCATION_FIELDS) or not all(map(_NUMBER_PATTERN.fullmatch, numbers)):
        raise InputError(
            f"location {text!r} is not LAT,LON[,ALTITUDE_M[,ACCURACY_M]] in signed decimal degrees, "
            "such as 46.5583,7.8352"
        )
    if len(numbers) > 2 and re.search(r"\d,\d", text) and not all("." in number for number in numbers[:2]):
        raise InputError(
            f"location {text!r} is ambiguous because a comma could be a decimal separator; "
            "write latitude and longitude with a decimal point"
        )
    return dict(zip(_LOCATION_FIELDS, map(float, numbers), strict=False))


@click.command("send")
@click.argument("recipient")
@click.argument("words", nargs=-1, metavar="[TEXT]...")
@node_option
@click.option("--location", metavar="LAT,LON[,ALTITUDE_M[,ACCURACY_M]]", help="Send a location report.")
@click.option("--emergency", "is_emergency", is_flag=True, help="Send ahead of ordinary traffic.")
@click.option("--direct", "is_direct", is_flag=True, help="Use a link to an outsider, at more airtime.")
@expiry_option
@click.option("--wait", "should_wait", is_flag=True, help="Wait for the proof or the expiry.")
@click.option(
    "--timeout",
    "timeout_s",
    type=click.FloatRange(min=0),
    metavar="SECONDS",
    help="Wait at most this long. The message stays in the outbox. Implies --wait.",
)
@json_option
def command(
    recipient: str,
    words: tuple[str, ...],
    directory: Path,
    location: str | None,
    is_emergency: bool,
    is_direct: bool,
    expiry_s: float,
    should_wait: bool,
    timeout_s: float | None,
    as_json: bool,
) -> None:
    """Send a text or a location to a call sign or an address.

    \b
    Exit status:
      0  saved in the outbox; with --wait, delivered
      1  failed: no proof before the expiry
      2  error
      3  still pending at --timeout
      4  received by a client outside the roster, which may not have saved it
    """
    if bool(words) == (location is not None):
        raise InputError("give either TEXT or --location")
    request = SendRequest(to=recipient, expiry_s=expiry_s, is_emergency=is_emergency, is_direct=is_direct)
    if location is None:
        request["text"] = " ".join(words)
    else:
        request["location"] = parse_location(location)

    client = NodeClient(directory)
    try:
        message = client.send_message(request)
    except ResponseLostError as error:
        raise InputError(f"{error}; it may have saved the message, so check the outbox") from error
    exit_code = 0
    if should_wait or timeout_s is not None:
        message = client.wait_for_outcome(message, timeout_s)
        exit_code = WAIT_EXIT_CODES[MessageStatus(message["status"])]
    print_record(message, format_outbox_message, as_json)
    sys.exit(exit_code)
