"""The port file and the tokens, against node processes."""

import resource
import socket
from functools import partial
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from support.api import invoke_command, send_request
from support.processes import provision_member, reserve_port, run_command, start_command, wait_until

from ridgemesh.daemon.client import NodeClient


@pytest.fixture
def provision_directory(tmp_path, create_listener):
    return partial(provision_member, tmp_path / "node", port=create_listener().getsockname()[1])


def test_port_is_published_as_soon_as_the_disk_accepts_writes(provision_directory):
    directory = provision_directory("Saddle")
    refuse_writes = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    with start_command("run", directory, preexec_fn=refuse_writes) as process:
        wait_until(NodeClient(directory).is_running)
        assert "is running but cannot write" in invoke_command(directory, "status").output
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        wait_until(lambda: "role: relay" in invoke_command(directory, "status").output)


def test_restarted_node_keeps_its_port_unless_that_is_taken(provision_directory, start_node):
    directory = provision_directory("Saddle")

    def run_once(stop_method):
        process, _ = start_node(directory)
        path = directory / "api.port"
        port_and_inode = int(path.read_text()), path.stat().st_ino
        getattr(process, stop_method)()
        process.wait()
        return port_and_inode

    port, inode = run_once("kill")
    with reserve_port(port):  # Otherwise another process can get the port while the node starts.
        # The same inode shows that a restart allocates no disk space for the file.
        assert [run_once("terminate"), run_once("terminate")] == [(port, inode)] * 2
        assert not (directory / "api.port").exists()
        with socket.create_server(("127.0.0.1", port)):
            assert run_once("kill")[0] != port


@pytest.mark.parametrize("mode", [0o644, 0o640])
def test_node_refuses_a_token_that_other_users_can_read(provision_directory, mode):
    directory = provision_directory("Base")
    (directory / "api.token").chmod(mode)
    result = run_command("run", directory)
    assert result.returncode == 2 and f"api.token has mode {mode:o}" in result.stderr


def test_metrics_token_reads_only_metrics(provision_directory, start_node):
    directory = provision_directory("Base")
    token = invoke_command(directory, "status", "--metrics-token").stdout.strip()
    _, client = start_node(directory)
    url = f"http://127.0.0.1:{int((directory / 'api.port').read_text())}/api/v1/metrics"
    request = Request(url, headers={"Authorization": f"Bearer {token}"})
    with build_opener(ProxyHandler({})).open(request) as response:
        assert b"ridgemesh_info" in response.read()
    for path in "/status", "/inbox", "/events", "/positions":
        assert send_request(directory, "GET", path, token=token)[0] == 403
    for path, body in ("/outbox", '{"to": "Team 1", "text": "a"}'), ("/sos", "{}"):
        assert send_request(directory, "POST", path, body, token)[0] == 403
    assert client.list_outbox() == []
