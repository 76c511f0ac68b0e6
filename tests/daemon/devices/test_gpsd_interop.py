"""A handheld's position reports from a real gpsd that reads replayed NMEA."""

import time
from functools import reduce
from operator import xor

import pytest
from support.processes import provision_member, run_node, start_process, wait_until
from support.serial_devices import SerialTnc

from ridgemesh.node.config import TcpAddress


def encode_nmea_epoch(time_s, has_fix):
    clock, date = time.strftime("%H%M%S.00 %d%m%y", time.gmtime(time_s)).split()
    position = "4633.4992,N,00750.1126,E" if has_fix else "0000.0000,N,00000.0000,E"
    sentences = (
        f"GPRMC,{clock},{'A' if has_fix else 'V'},{position},0.0,0.0,{date},,",
        f"GPGGA,{clock},{position},{int(has_fix)},08,1.0,2140.0,M,48.0,M,,",
    )
    return "".join(f"${body}*{reduce(xor, body.encode()):02X}\r\n" for body in sentences).encode()


@pytest.mark.interop
def test_handheld_reports_each_fix_with_its_own_time(
    tmp_path, hub_port, reserved_port, create_listener, start_node
):
    _, base = start_node(provision_member(tmp_path / "base", "Base", hub_port))
    receiver = create_listener()
    receiver.listen()
    address = TcpAddress("127.0.0.1", reserved_port)
    # The IPC namespace keeps the replayed time out of the shared memory that an NTP daemon reads.
    command = ["unshare", "--map-root-user", "--ipc", "gpsd", "-N", "-n", "-b", "-S", address.port]
    settings = {"gpsd": address, "report_to": "Base", "report_interval_s": 2}
    start_s = int(time.time()) - 7200
    fix_times_s = range(start_s + 20, start_s + 70)
    with (
        start_process([*command, f"tcp://{TcpAddress(*receiver.getsockname())}"]),
        receiver.accept()[0] as connection,
        SerialTnc(tmp_path / "tty0") as gateway_tnc,
        SerialTnc(tmp_path / "tty1") as tnc,
        run_node(
            tmp_path / "gateway",
            "North",
            f"kiss+serial://{gateway_tnc.path}",
            hubs=(TcpAddress("127.0.0.1", hub_port),),
        ),
        run_node(tmp_path / "handheld", "Team 1", f"kiss+serial://{tnc.path}", **settings) as handheld,
    ):
        gateway_tnc.peer, tnc.peer = tnc, gateway_tnc
        wait_until(lambda: handheld.get_status()["daemon"]["gpsd"]["is_connected"])
        for time_s in range(start_s, start_s + 100):
            connection.sendall(encode_nmea_epoch(time_s, time_s in fix_times_s))
            time.sleep(0.1)
        wait_until(lambda: {message["status"] for message in handheld.list_outbox()} == {"delivered"})

    messages = base.list_inbox()
    assert 2 <= len({message["created_at_s"] for message in messages}) == len(messages) < len(fix_times_s)
    for message in messages:
        assert message["created_at_s"] in fix_times_s
        assert (message["location"]["lat"], message["location"]["lon"]) == (46.55832, 7.83521)
    assert 2140 in {message["location"]["altitude_m"] for message in messages}
