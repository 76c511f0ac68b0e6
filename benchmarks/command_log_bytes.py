"""Simulates the backbone cost of an SOS or an order: `command_log_bytes.py COORDINATOR_COUNT sos|order`.

It prints the bytes that members send for each, by type of datagram, above those of an idle district.
"""

import json
import sys
from collections import Counter
from pathlib import Path
from random import Random
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.command import create_command_district, submit_message
from support.simulation import call_node

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.incident.sos import SosService
from ridgemesh.testbed.scenario.texts import FIELD_TEXTS, generate_text

MESSAGE_COUNT = 10
INTERVAL_S = 10
DATAGRAM_OVERHEAD_BYTES = 79  # The packet's header, and the member channel's header and tag.


def measure_bytes(coordinator_count, kind):
    simulation = create_command_district(
        coordinator_count, gateway_count=3, handheld_count=MESSAGE_COUNT, startup_s=130
    )
    sizes_bytes, send_message, random = Counter(), MemberChannel.send_message, Random(1)

    def count_message(channel, recipient, message_type, content, now_s):
        is_sent = send_message(channel, recipient, message_type, content, now_s)
        sizes_bytes[MessageType(message_type).name] += (len(content) + DATAGRAM_OVERHEAD_BYTES) * is_sent
        return is_sent

    with patch.object(MemberChannel, "send_message", count_message):
        simulation.advance_time(INTERVAL_S * MESSAGE_COUNT)
        idle_bytes = sizes_bytes.copy()
        sizes_bytes.clear()
        for handheld in simulation.handhelds:
            if kind == "sos":
                call_node(handheld, SosService(handheld.node.messenger).send_alert, None)
            else:
                text = generate_text(random, FIELD_TEXTS)
                submit_message(random.choice(simulation.coordinators), handheld.address, text)
            simulation.advance_time(INTERVAL_S)
    sizes_bytes.subtract(idle_bytes)
    sizes_bytes["total"] = sizes_bytes.total()
    return {name: size_bytes // MESSAGE_COUNT for name, size_bytes in sizes_bytes.most_common()}


if __name__ == "__main__":
    with enable_result_caches():
        print(json.dumps(measure_bytes(int(sys.argv[1]), sys.argv[2])))
