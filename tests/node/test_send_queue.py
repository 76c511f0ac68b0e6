"""Replication waits behind a coordinator's other datagrams."""

from unittest.mock import Mock

from ridgemesh.node.send_queue import SendQueue


def test_later_proofs_overtake_replication_on_a_congested_uplink():
    sent, free_counts = [], [0]

    def record_datagram(content):
        sent.append(content)
        free_counts[0] -= 1

    session = Mock(is_ready=True, send_packet=record_datagram)
    queue = SendQueue(
        session, lambda: free_counts[0] <= 0, lambda _, content, now_s: record_datagram(content)
    )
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
