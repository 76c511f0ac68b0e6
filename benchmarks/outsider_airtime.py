"""Radio bytes and airtime of LXMF exchanges on one lossless simulated hop."""

import sys
from pathlib import Path

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.wire.frame import extract_packets
from ridgemesh.testbed.checker.decoding import FragmentCollector

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from support.simulation import create_simulation

TEXT = "x" * 50


def measure_exchange(simulation, sender, recipient, **options):
    """Return the payload bytes and the airtime of the frames that carry them, without repeats."""
    frame_count = len(simulation.read_trace("transmitted"))
    message = sender.node.messenger.send_message(recipient.address, TEXT, sender.host.now_s, **options)
    sender.host.schedule_timer()
    simulation.wait_until(lambda: sender.get_status(message.message_id) == "received")
    collector, packets, airtimes_s = FragmentCollector(), set(), {}
    for event in simulation.read_trace("transmitted")[frame_count:]:
        frame = bytes.fromhex(event["frame"])
        if items := tuple(item for item in extract_packets(frame) if item.kind != PacketKind.ATTACH):
            packets.update(filter(None, map(collector.add_packet, items)))
            airtimes_s[items] = simulation.scenario.radio.get_airtime_s(len(frame))
    simulation.advance_time(1600)
    return sum(len(packet.payload) for packet in packets), sum(airtimes_s.values())


def main():
    simulation = create_simulation(handheld_count=1, outsider_count=1)
    (handheld,), (outsider,) = simulation.handhelds, simulation.outsiders
    for name, sender, recipient, options in (
        ("outgoing, with key lookup", handheld, outsider, {}),
        ("outgoing, key known", handheld, outsider, {}),
        ("incoming", outsider, handheld, {}),
        ("outgoing, new link", handheld, outsider, {"is_direct": True}),
        ("incoming, new link", outsider, handheld, {"is_direct": True}),
    ):
        size_bytes, airtime_s = measure_exchange(simulation, sender, recipient, **options)
        print(f"{name}: {size_bytes} payload bytes, {airtime_s:.2f} s")


if __name__ == "__main__":
    main()
