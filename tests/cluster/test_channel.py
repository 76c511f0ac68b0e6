import signal
import socket
import subprocess
from contextlib import ExitStack

from support.processes import TIMEOUT_S, run_command, start_command

from ridgemesh.daemon.devices.kiss import KissCommand, encode_kiss_frame
from ridgemesh.testbed.cluster.channel_server import MODEM_COUNT


def test_channel_refuses_excess_connections_and_reuses_a_released_modem():
    with (
        start_command("channel", "--listen", "127.0.0.1:0", stderr=subprocess.PIPE) as channel,
        ExitStack() as resources,
    ):
        port = int(channel.stderr.readline().rpartition(":")[2])

        def open_connection():
            return resources.enter_context(socket.create_connection(("127.0.0.1", port), TIMEOUT_S))

        released, receiver, *_ = [open_connection() for _ in range(MODEM_COUNT)]
        assert open_connection().recv(1) == b""
        assert f"all {MODEM_COUNT} modems are in use" in channel.stderr.readline()

        released.shutdown(socket.SHUT_WR)
        assert released.recv(1) == b""
        frame = encode_kiss_frame(KissCommand.DATA, b"frame")
        open_connection().sendall(frame * 5)  # The link loses 1% of the frames.
        assert frame in receiver.recv(4096)

        result = run_command("channel", "--listen", f"127.0.0.1:{port}")
        assert (result.returncode, "cannot listen" in result.stderr) == (2, True)
        channel.send_signal(signal.SIGINT)
        assert channel.wait(TIMEOUT_S) == 0
