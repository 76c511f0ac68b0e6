"""Prints the CPU time that the hub needs to route a packet and its proof, without sockets."""

import time
from random import Random

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_proof
from ridgemesh.crypto.identity import generate_identity

CONNECTION_COUNT = 130
EXCHANGE_COUNT = 50_000


def measure_packet_time_s(random: Random) -> float:
    hub = Hub(bytes(16), random, lambda connection_id, data: None, lambda connection_id: None)
    identities = [generate_identity(random) for _ in range(CONNECTION_COUNT)]
    for connection_id, identity in enumerate(identities):
        hub.add_connection(connection_id, 0)
        hub.receive_bytes(connection_id, encode_frame(create_announce(identity, 1).to_packet().encode()), 0)
    frames = []
    for _ in range(EXCHANGE_COUNT):
        sender_id, recipient_id = random.sample(range(CONNECTION_COUNT), 2)
        address = identities[recipient_id].address
        packet = BackbonePacket(PacketType.DATA, address, random.randbytes(100), transport_id=bytes(16))
        proof = create_proof(packet.compute_hash(), random.randbytes(64))
        frames += (sender_id, encode_frame(packet.encode())), (recipient_id, encode_frame(proof.encode()))
    start_s = time.process_time()
    for connection_id, frame in frames:
        hub.receive_bytes(connection_id, frame, 1)
    assert not hub.drop_counts, hub.drop_counts
    return (time.process_time() - start_s) / len(frames)


if __name__ == "__main__":
    for seed in range(3):
        print(f"{measure_packet_time_s(Random(seed)) * 1e6:.1f} µs per packet")
