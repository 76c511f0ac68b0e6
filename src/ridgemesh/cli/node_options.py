"""Options shared by the commands that talk to a running node."""

from pathlib import Path

import click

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
    "--limit", type=click.IntRange(min=1), metavar="COUNT", help="List only the newest COUNT messages."
)
