"""`publish` and the membership API at a node process that cannot write its roster."""

import json
import resource

from support.api import send_request
from support.commands import run_line
from support.processes import start_command, wait_until

from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.directory import load_node
from ridgemesh.provisioning.update_file import read_update_file


def test_update_that_is_in_force_but_unsaved_gets_status_507(nodes_directory):
    directory, update_path = nodes_directory / "base", nodes_directory.parent / "district.update"
    run_line("district revoke d lost")
    (roster, _, _, snapshot), client = read_update_file(update_path), NodeClient(directory)
    with start_command("run", directory) as process:
        wait_until(client.is_running)
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        body = json.dumps({"hex": snapshot.encode().hex()})
        status_code, response = send_request(directory, "POST", "/membership/snapshot", body)
        assert status_code == 507 and "a restart would discard" in response["error"]
        assert client.get_status()["membership"]["roster_number"] == 2

        assert "passes on" in run_line(f"publish {update_path} -n {directory}", expected_status=2)
        status = client.get_status()["membership"]
        assert (status["roster_number"], status["key_epoch"]) == (roster.number, 1)
        assert load_node(directory).membership.roster.number == 1

        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        run_line(f"publish {update_path} -n {directory}")
