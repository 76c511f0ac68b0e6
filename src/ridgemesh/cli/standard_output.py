"""Handling of a standard output that is full or closed."""

import os
import sys


def discard_unwritable_output() -> None:
    """Keep the interpreter's last flush from failing, which would replace the exit status."""
    for stream in filter(None, (sys.stdout, sys.stderr)):  # A closed one is None.
        try:
            stream.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
