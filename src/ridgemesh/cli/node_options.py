"""Options shared by the commands that talk to a running node."""

from pathlib import Path

import click

from ridgemesh.messaging.model import DEFAULT_EXPIRY_S

node_option = click.option(
    "--node",
    "-n",
    "directory",
    type=click.Path(path_type=Path),
    envvar="RIDGEMESH_NODE",
    default=".",
    metavar="DIRECTORY",
    help="The running node's directory.  [default: $RIDGEMESH_NODE, or the current directory]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
limit_option = click.option(
    "--limit",
    type=click.IntRange(min=1),
    default=100,
    show_default=True,
    metavar="COUNT",
    help="List only the newest COUNT messages.",
)
all_option = click.option("--all", "should_list_all", is_flag=True, help="List every message.")
expiry_option = click.option(
    "--expiry",
    "expiry_s",
    type=float,
    default=DEFAULT_EXPIRY_S,
    show_default=True,
    metavar="SECONDS",
    help="Report the message as failed if no proof arrives in this time.",
)
