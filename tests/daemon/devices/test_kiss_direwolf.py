"""Messages and proofs through Dire Wolf, as a TCP and as a serial KISS TNC."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.interop
@pytest.mark.parametrize("options", ["min_frame_bytes=15", "ax25_source=N0CALL-7"])
def test_messages_and_proofs_cross_an_audio_channel(tmp_path, options):
    command = [
        "unshare",
        "--map-root-user",
        "--net",
        sys.executable,
        "-m",
        "support.direwolf",
        tmp_path,
        options,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    for name in "tcp", "serial":
        log = (tmp_path / name / "log").read_bytes()
        assert b"Invalid KISS" not in log
        assert (b"N0CALL-7>RIDGE:" in log) == ("ax25_source" in options)
