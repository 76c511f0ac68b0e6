"""The fuzz targets. Each puts a case behind the authentication of its layer, as a key holder could.

A target has `seeds`, `run_case(data)`, `check_state()`, and the `accepted_count` of the cases that passed its
outermost check. Any exception is a finding.
"""

import struct
from contextlib import suppress
from functools import partial
from random import Random

from fuzz.certificate_targets import CertificateMessageTarget, SignedRecordTarget
from fuzz.district import LONG_TEXT, DistrictTarget, find_index, select_item
from fuzz.modem_target import ModemTarget
from support.federation import FederatedBackbone

from ridgemesh.backbone import lxmf
from ridgemesh.backbone.framing import FLAG, FrameSplitter, encode_frame
from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.backbone.member_channel import MemberChannel
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import InboundData
from ridgemesh.core.radio_packet import PAYLOAD_BYTES_MAX, Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.token import TokenMode, encrypt_to_identity, truncate_mac
from ridgemesh.incident.log import IncidentLog
from ridgemesh.messaging.text.compression import compress_text, decompress_text
from ridgemesh.node.backbone_endpoint import BackboneEndpointNode
from ridgemesh.node.gateway import GatewayNode
from ridgemesh.node.handheld import HandheldNode
from ridgemesh.radio.wire.addresses import ADDRESS_MASK
from ridgemesh.radio.wire.authentication import FrameAuthenticator


class RadioFrameTarget(DistrictTarget):
    """A case is the receiver's index, the kind of tag (timed, untimed or none) and a frame without it."""

    recorded_methods = (FrameAuthenticator, "seal_frame"), (FrameAuthenticator, "seal_untimed_frame")
    header_bytes = 2

    def create_seeds(self, authenticator, body, now_s=None):
        return [bytes([index, now_s is None]) + body for index in range(len(self.radios))]

    def inject_case(self, index, tag_kind, body):
        node = select_item(self.radios, index)
        transceiver = node.node.radio._transceiver
        authenticator, received_count = transceiver._authenticator, transceiver.received_count
        seal_timed_frame = partial(authenticator.seal_frame, now_s=node.host.now_s)
        frame = select_item([seal_timed_frame, authenticator.seal_untimed_frame, bytes], tag_kind)(body)
        margin_db = select_item([20, 0, 31, None], tag_kind // 3)
        node.host.receive_frame(frame[: self.simulation.scenario.radio.mtu_bytes], margin_db)
        return transceiver.received_count > received_count


class RadioPayloadTarget(DistrictTarget):
    """A case is the receiver's index, and a reassembled packet: kind, is_emergency, addresses and payload."""

    recorded_methods = (GatewayNode, "_receive_packet"), (HandheldNode, "_receive_packet")
    header_bytes = 3
    ADDRESSES = struct.Struct(">HH")
    KINDS = tuple(kind for kind in PacketKind if kind not in (PacketKind.FRAGMENT, PacketKind.ROUTING))

    def run_traffic(self):
        for node in self.radios:  # A node binds the recorded method when it starts.
            self.simulation.crash_node(node)
            self.simulation.restart_node(node)
        super().run_traffic()
        self.create_seeds = lambda *arguments: []

    def create_seeds(self, node, packet, now_s):
        header = bytes([find_index(self.radios, now_s), self.KINDS.index(packet.kind), packet.is_emergency])
        return [header + self.ADDRESSES.pack(packet.source, packet.destination) + packet.payload]

    def inject_case(self, index, kind, is_emergency, data):
        node, offset = select_item(self.radios, index), self.ADDRESSES.size
        addresses = (address & ADDRESS_MASK for address in self.ADDRESSES.unpack_from(data.ljust(offset)))
        payload = data[offset : offset + PAYLOAD_BYTES_MAX]
        packet = Packet(select_item(self.KINDS, kind), *addresses, payload, bool(is_emergency))
        return node.node._receive_packet(packet, node.host.now_s)


class PeerMessageTarget(DistrictTarget):
    """A case is the indexes of a sender and a recipient on the member channel, a type and a content."""

    recorded_methods = ((MemberChannel, "send_message"),)
    header_bytes = 3

    def __init__(self):
        self._channels = {}  # By index.
        super().__init__()

    @property
    def peers(self):
        return self.simulation.gateways + self.simulation.coordinators

    def create_seeds(self, channel, recipient, message_type, content, now_s):
        addresses = [peer.host.membership.short_address for peer in self.peers]
        index = find_index(self.peers, now_s)
        self._channels[index] = channel
        return [bytes([index, addresses.index(recipient), message_type]) + content]

    def inject_case(self, sender_index, recipient_index, message_type, content):
        recipient = select_item(self.peers, recipient_index).host.membership.short_address
        now_s = select_item(self.peers, sender_index).host.now_s
        return select_item(self._channels, sender_index).send_message(recipient, message_type, content, now_s)


class UplinkTarget(DistrictTarget):
    """A case is the index of a gateway, coordinator or outsider, and bytes from its hub."""

    recorded_methods = (GatewayNode, "receive_uplink_bytes"), (BackboneEndpointNode, "receive_uplink_bytes")

    @property
    def clients(self):
        return self.simulation.gateways + self.simulation.coordinators + self.simulation.outsiders

    def create_seeds(self, node, data, now_s):
        return [bytes([find_index(self.clients, now_s)]) + frame for frame in split_frames(data)]

    def inject_case(self, index, data):
        select_item(self.clients, index).host.receive_bytes(data + FLAG)
        return bool(split_frames(data))


class HubTarget(DistrictTarget):
    """A case is the index of a connection of a federated hub, and bytes from that client or peer."""

    recorded_methods = ((Hub, "receive_bytes"),)

    def run_traffic(self):
        self._backbone = FederatedBackbone(self.simulation).backbones[0]
        super().run_traffic()

    def create_seeds(self, hub, connection_id, data, now_s):
        if hub is not self._backbone.hub or connection_id not in hub._connections:
            return []
        index = sorted(hub._connections).index(connection_id)
        return [bytes([index]) + frame for frame in split_frames(data)]

    def inject_case(self, index, data):
        hub = self._backbone.hub
        self.simulation.wait_until(lambda: hub._connections)
        connection_id, malformed_count = (
            select_item(sorted(hub._connections), index),
            hub.drop_counts["malformed"],
        )
        self._backbone.call_hub(hub.receive_bytes, connection_id, data + FLAG)
        return bool(split_frames(data)) and hub.drop_counts["malformed"] == malformed_count


class IncidentLogTarget(DistrictTarget):
    """A case is a coordinator's index and a log entry, which it merges and replicates to the other."""

    recorded_methods = ((IncidentLog, "append_entry"),)

    def create_seeds(self, log, entry):
        return [bytes([index]) + entry.encode() for index in range(2)]

    def inject_case(self, index, body):
        messenger = select_item(self.simulation.coordinators, index).node.messenger
        context, log = messenger.context, messenger.log
        rejected_count = log.count_rejected_entries()
        log.merge_entries([body], context.get_utc_s(), context.clock.get_offset_s())
        return log.count_rejected_entries() == rejected_count


class MemberRecordTarget(DistrictTarget):
    """A case is the indexes of a sender, a recipient and a label, and the plaintext of an envelope."""

    recorded_methods = ((MessageKey, "encrypt_envelope"),)
    header_bytes = 3

    def create_seeds(self, key, plaintext, label):
        return [bytes([*pair, list(Label).index(label)]) + plaintext for pair in ((0, 2), (2, 0), (2, 3))]

    def inject_case(self, sender_index, recipient_index, label_index, plaintext):
        sender, recipient = (select_item(self.members, index) for index in (sender_index, recipient_index))
        key = sender.node.messenger.context.get_pairwise_keys(recipient.address).send_key
        envelope = key.encrypt_envelope(plaintext, select_item(list(Label), label_index))
        addresses = (node.host.membership.short_address for node in (sender, recipient))
        packet = Packet(PacketKind.MESSAGE, *addresses, envelope[:PAYLOAD_BYTES_MAX])
        return call_messenger(recipient, recipient.node.messenger.receive_member_packet, packet)


class LxmfTarget(DistrictTarget):
    """A case is a member's index and an LXMF payload, which an outsider signs and encrypts for it."""

    recorded_methods = ((lxmf.LxmfMessage, "encode_opportunistic"),)

    def create_seeds(self, message):
        return [bytes([index]) + message.payload for index in (0, 2)]

    def inject_case(self, index, payload):
        recipient, signature = select_item(self.members, index), bytes(SIGNATURE_BYTES)
        identity = self.simulation.outsiders[0].node.messenger.context.identity
        with suppress(MalformedPacketError):
            message = lxmf.parse_message(recipient.address + identity.address + signature + payload)
            signature = identity.sign(message.signed_bytes)
        messenger, plaintext = recipient.node.messenger, identity.address + signature + payload
        body = encrypt_to_identity(
            messenger.context.identity.public_key, plaintext, TokenMode.AES_256, Random(0)
        )
        return call_messenger(recipient, messenger.receive_payload, InboundData(truncate_mac(body)))


class TextTarget:
    """A case is a compressed text. Whatever it expands to must survive another round trip."""

    def __init__(self):
        texts = "Segment 3 clear", "RETURN TO BASE", "Straße gesperrt, wir warten", "Nous arrivons 🚁"
        self.seeds = [compress_text(f"{text} {suffix}") for text in texts for suffix in ("", LONG_TEXT[:2])]
        self.accepted_count = 0

    def run_case(self, data):
        try:
            text = decompress_text(data)
        except MalformedPacketError:
            return
        self.accepted_count += 1
        compressed = compress_text(text)
        assert compressed is None or decompress_text(compressed) == text

    def check_state(self):
        """The codec has no state."""


def split_frames(data):
    return list(map(encode_frame, FrameSplitter().split_packets(data)))


def call_messenger(node, receive_input, value):
    """Return whether the messenger of `node` has accepted `value`."""
    get_status = partial(node.node.messenger.get_status, node.host.now_s)
    rejected_count = get_status()["rejected_packets"]
    receive_input(value, node.host.now_s)
    return get_status()["rejected_packets"] == rejected_count


TARGETS = {
    "radio_frame": RadioFrameTarget,
    "radio_payload": RadioPayloadTarget,
    "peer_message": PeerMessageTarget,
    "uplink": UplinkTarget,
    "hub": HubTarget,
    "incident_log": IncidentLogTarget,
    "member_record": MemberRecordTarget,
    "lxmf": LxmfTarget,
    "modem": ModemTarget,
    "text": TextTarget,
    "signed_record": SignedRecordTarget,
    "certificate_message": CertificateMessageTarget,
}
