"""Requests to a running node, by command and by raw HTTP."""

import json
from contextlib import closing
from http.client import HTTPConnection

from click.testing import CliRunner
from support.processes import TIMEOUT_S

from ridgemesh.cli.main import main


def invoke_command(directory, *arguments):
    return CliRunner().invoke(main, [*arguments, "--node", str(directory)], catch_exceptions=False)


def send_request(directory, method, path, body=None, token=None):
    token = (directory / "api.token").read_text().strip() if token is None else token
    port = int((directory / "api.port").read_text())
    with closing(HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)) as connection:
        connection.request(method, f"/api/v1{path}", body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, json.load(response)
