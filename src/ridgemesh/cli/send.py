"""`ridgemesh send`."""

import sys
import time
from contextlib import suppress
from pathlib import Path

import click

from ridgemesh.cli.locations import parse_location
from ridgemesh.cli.node_options import expiry_option, json_option, node_option
from ridgemesh.cli.number_range import NumberRange
from ridgemesh.cli.output import format_outbox_message, print_record
from ridgemesh.cli.standard_output import discard_unwritable_output
from ridgemesh.cli.text_command import TextCommand
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.schema import SendRequest
from ridgemesh.messaging.model import MessageStatus

WAIT_EXIT_CODES = {
    MessageStatus.DELIVERED: 0,
    MessageStatus.FAILED: 1,
    MessageStatus.PENDING: 3,
    MessageStatus.RECEIVED: 4,
}


@click.command("send", cls=TextCommand)
@click.argument("recipient")
@click.argument("words", nargs=-1, metavar="[TEXT]...")
@node_option
@click.option("--location", metavar="LAT,LON[,ALTITUDE_M[,ACCURACY_M]]", help="Send a point of interest.")
@click.option(
    "--own-position", "is_own_position", is_flag=True, help="--location is where this device is now."
)
@click.option("--emergency", "is_emergency", is_flag=True, help="Send ahead of ordinary traffic.")
@click.option("--direct", "is_direct", is_flag=True, help="Use a link to an outsider, at more airtime.")
@click.option(
    "--private/--shared",
    "is_private",
    default=None,
    help="Whether the other coordinators see a coordinator's message to a handheld. "
    "By default they do. The choice is required once that handheld has written privately.",
)
@expiry_option
@click.option("--wait", "should_wait", is_flag=True, help="Wait for the proof or the expiry.")
@click.option(
    "--timeout",
    "timeout_s",
    type=NumberRange(min=0),
    metavar="SECONDS",
    help="Wait at most this long. The message stays in the outbox. Implies --wait.",
)
@json_option
def command(
    recipient: str,
    words: tuple[str, ...],
    directory: Path,
    location: str | None,
    is_own_position: bool,
    is_emergency: bool,
    is_direct: bool,
    is_private: bool | None,
    expiry_s: float,
    should_wait: bool,
    timeout_s: float | None,
    as_json: bool,
) -> None:
    """Send a text or a location to a call sign, an address or `command`.

    \b
    Exit status:
      0  saved in the outbox; with --wait, delivered
      1  failed: no proof before the expiry
      2  error
      3  still pending at --timeout
      4  received by a client outside the roster, which may not have saved it
    130  interrupted; a saved message is still sent
    """
    if bool(words) == (location is not None):
        raise InputError("give either TEXT or --location")
    if is_own_position and location is None:
        raise InputError("--own-position requires --location")
    request = SendRequest(to=recipient, expiry_s=expiry_s, is_emergency=is_emergency, is_direct=is_direct)
    if location is None:
        request["text"] = " ".join(words)
    else:
        request["location"] = parse_location(location)
    if is_private is not None:
        request["is_private"] = is_private
    if is_own_position:
        request["fix_time_s"] = time.time()

    client = NodeClient(directory)
    message = client.send_message(request)
    exit_code = 0
    if should_wait or timeout_s is not None:
        message = client.wait_for_outcome(message, timeout_s)
        exit_code = WAIT_EXIT_CODES[MessageStatus(message["status"])]
    try:
        print_record(message, format_outbox_message, as_json)
    except OSError as error:  # The exit status still gives the outcome, so that nobody sends it again.
        with suppress(OSError):
            click.echo(f"The message is {message['status']}, but cannot be printed: {error}", err=True)
        discard_unwritable_output()
    sys.exit(exit_code)
