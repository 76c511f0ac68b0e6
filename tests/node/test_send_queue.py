"""Replication waits behind a coordinator's other datagrams."""

import socket
from unittest.mock import Mock

from ridgemesh.daemon.connection import count_unsent_bytes
from ridgemesh.node.send_queue import SendQueue


def test_later_proofs_overtake_replication_on_a_congested_uplink():
    sent, free_counts = [], [0]

    def record_datagram(content):
        sent.append(content)
        free_counts[0] -= 1

    session = Mock(is_ready=True, send_packet=record_datagram)
    uplink = Mock(
        is_congested=lambda: free_counts[0] <= 0, count_unsent_bytes=lambda: 9999 * (free_counts[0] <= 0)
    )
    queue = SendQueue(session, uplink, lambda _, content, now_s: record_datagram(content))
    queue.add_bulk_datagram(1, "batch 1", 0)
    queue.add_bulk_datagram(1, "batch 2", 0)
    queue.send_packet("proof 1")
    queue.handle_timer(0)
    assert sent == [] and queue.is_backlogged(3)
    free_counts[0] = 3
    queue.send_packet("proof 2")
    queue.handle_timer(queue.timer_s)
    assert sent == ["proof 1", "proof 2", "batch 1"]
    queue.send_packet("proof 3")
    free_counts[0] = 5
    queue.handle_timer(queue.timer_s)
    assert sent[3:] == ["proof 3", "batch 2"] and not queue.is_backlogged(3)


def test_replication_leaves_a_socket_that_does_not_drain_almost_empty():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        with socket.create_connection(server.getsockname()) as connection:
            connection.setblocking(False)
            transport = Mock(get_write_buffer_size=lambda: 0, get_extra_info=lambda name: connection)
            uplink = Mock(
                is_congested=lambda: False, count_unsent_bytes=lambda: count_unsent_bytes(transport)
            )
            queue = SendQueue(Mock(is_ready=True), uplink, lambda _, content, now_s: connection.send(content))
            for index in range(1000):
                queue.add_bulk_datagram(1, bytes(500), 0)
                queue.handle_timer(index / 200)
            assert 1024 <= count_unsent_bytes(transport) < 1524 and queue.is_backlogged(5)
