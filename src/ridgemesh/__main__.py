"""The entry point of the `ridgemesh` command."""

import sys
from pathlib import Path


def main() -> None:
    match sys.argv[1:]:
        case ["run", directory] if not directory.startswith("-"):
            # A node would keep the command line parser in memory for as long as it runs: 1.3 MB.
            from ridgemesh.daemon.main import run_daemon

            run_daemon(Path(directory))
        case _:
            from ridgemesh.cli.main import main as run_command

            run_command(prog_name="ridgemesh")


if __name__ == "__main__":
    main()
