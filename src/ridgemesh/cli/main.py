"""The `ridgemesh` command. A subcommand's module is imported only when it is used."""

import signal
from contextlib import suppress
from importlib import import_module
from typing import IO, Any

import click

from ridgemesh.cli.standard_output import discard_unwritable_output
from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError, StorageError

# Each name, with _ for -, is a module of this package that defines a click command named `command`.
SUBCOMMAND_NAMES = (
    "demo",
    "provision",
    "district",
    "guest",
    "publish",
    "card",
    "join",
    "run",
    "hub",
    "post",
    "channel",
    "modem-check",
    "console",
    "send",
    "inbox",
    "outbox",
    "conversations",
    "positions",
    "marker",
    "team",
    "segment",
    "person",
    "briefing",
    "clue",
    "group",
    "sos",
    "status",
    "incident",
    "record",
    "network",
    "export",
    "backup",
    "restore",
    "plan",
    "scenario",
    "sim",
    "cluster",
    "capacity",
    "roofline",
)

_SIGNAL_EXIT_CODE_BASE = 128


class _CommandError(click.ClickException):
    exit_code = ERROR_EXIT_CODE

    def show(self, file: IO[Any] | None = None) -> None:
        with suppress(OSError):
            super().show(file)
        discard_unwritable_output()


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(SUBCOMMAND_NAMES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in SUBCOMMAND_NAMES:
            return None
        command: click.Command = import_module(f"ridgemesh.cli.{cmd_name.replace('-', '_')}").command
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except (InputError, StorageError) as error:
            raise _CommandError(str(error)) from error
        # For these, click would exit with 1, which means that a message failed.
        except KeyboardInterrupt:
            ctx.exit(_SIGNAL_EXIT_CODE_BASE + signal.SIGINT)
        except OSError as error:
            discard_unwritable_output()
            if isinstance(error, BrokenPipeError):
                ctx.exit(_SIGNAL_EXIT_CODE_BASE + signal.SIGPIPE)
            raise _CommandError(str(error)) from error


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="ridgemesh")
def main() -> None:
    """Serverless messaging mesh for mountain search and rescue."""
