"""Status 1 means that a message failed, so no other error may give it."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize("descriptor", [1, 2])
def test_error_exits_with_2_if_a_standard_stream_is_closed(tmp_path, descriptor):
    command = [sys.executable, "-m", "ridgemesh", "send", "--node", tmp_path, "Base", "Hello"]
    result = subprocess.run(["sh", "-c", f'"$@" {descriptor}>&-', "sh", *command], capture_output=True)
    assert result.returncode == 2
