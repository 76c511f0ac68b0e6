"""Fuzz targets for certificates, the statement and remote commands."""

from contextlib import suppress
from copy import copy

from fuzz.district import select_item
from support.certificates import (
    AUTHORITY,
    DAY_S,
    NOW_S,
    CertifiedDistrict,
    create_applicant,
    create_authority,
    create_founding_roster,
    create_identity,
    sign_guest,
)
from support.membership import assert_text_is_delivered
from support.simulation import call_node

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import PAYLOAD_BYTES_MAX, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto import certificate, statement
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.snapshot import import_snapshot, parse_snapshot
from ridgemesh.node.certificates import packets
from ridgemesh.node.remote import messages as remote
from ridgemesh.node.updates.chunks import encode_certificate_chunk
from ridgemesh.node.updates.messages import UpdateType, parse_message
from ridgemesh.radio.wire.frame import parse_frame


class SignedRecordTarget:
    """A case is a kind, and a certificate or a head without its signature, or a whole snapshot."""

    def __init__(self):
        issuer = create_authority()
        delegation = self._delegation = issuer.delegate_guests(issuer.roster.get_member(2), 9, NOW_S + DAY_S)
        for role in Role.HANDHELD, Role.RELAY, Role.COORDINATOR:
            issuer.certify_member(create_applicant(role.name, role))
        self._roster = copy(issuer.roster)
        issuer.replace_key([3, 4], NOW_S)
        snapshot = issuer.export_snapshot()
        self.seeds = [b"\0" + data[:-SIGNATURE_BYTES] for data in snapshot.certificates]
        self.seeds += [b"\1" + sign_guest(delegation, "Guest")[:-SIGNATURE_BYTES]] * 2
        self.seeds += [b"\2" + snapshot.head[:-SIGNATURE_BYTES], b"\3" + snapshot.encode()]
        self.accepted_count = 0

    def run_case(self, data):
        kind, body, roster = data[:1], data[1:], copy(self._roster)
        with suppress(MalformedPacketError):
            if kind == b"\2":
                roster.receive_head(
                    body + AUTHORITY.sign(statement._encode_signed_bytes(roster.founding, body))
                )
            elif kind == b"\3":
                import_snapshot(CertifiedRoster(create_founding_roster()), parse_snapshot(body))
            else:
                signer = create_identity("Base") if kind == b"\1" else AUTHORITY
                roster.store_certificate(body + signer.sign(certificate._CERTIFICATE_DOMAIN + body))
            self.accepted_count += 1
        roster.list_command_keys()
        for member in set(roster) - set(self._roster) if kind == b"\1" else ():
            stored = roster.certificates.get_certificate(member.short_address)
            assert member.role is Role.HANDHELD and member.short_address in self._delegation.addresses
            assert stored.expiry_s <= self._delegation.expiry_s and stored.key_epoch == 0
        assert [member[:4] for member in roster][:4] == [member[:4] for member in roster.founding]

    def check_state(self):
        """Each case has its own roster."""


class CertificateMessageTarget:
    """A case is a channel, the indexes of a recipient and a sender, and a message or a payload."""

    def __init__(self):
        district = self._district = CertifiedDistrict(["handheld0"])
        district.start_member("handheld0")
        district.issuer.replace_key(range(5000, 5010), district.utc_s)
        district.publish_changes()
        district.simulation.advance_time(300)
        self._nodes = list(district.nodes.values())
        self._radios = [node for node in self._nodes if node.host.role is not Role.COORDINATOR]
        self._peers = district.simulation.gateways + district.simulation.coordinators
        address = district.get_short_address("handheld0")
        data, updater = district.issuer.roster.certificates.read_data(address), self._nodes[0].node.updater
        lines = district.simulation.read_trace("transmitted")
        updates = {
            update[2:] for line in lines if (update := parse_frame(bytes.fromhex(line["frame"])).update)
        }
        payloads = {
            UpdateType.CERTIFICATE_REQUEST: bytes(4),
            UpdateType.CERTIFICATE_CHUNK: encode_certificate_chunk(data, 0, 400),
            UpdateType.SUMMARY: b"\0\0\1" + bytes(range(128)),
            UpdateType.INVENTORY: bytes(258),
            UpdateType.CERTIFICATE: data,
            UpdateType.DISTRESS: bytes(68),
            UpdateType.ROSTER_CHUNK: bytes([0, 3, 0, 65, 3]) + bytes(64),
        }
        updates |= {updater.create_message(*item).encode() for item in payloads.items()}
        packet_payloads = [
            packets.Presentation(data),
            packets.Lookup(((address, 0),)),
            packets.CallSignLookup("handheld0"),
            packets.CertificateVerdict(0, None),
            packets.TeammateHint((address,)),
            packets.Distress(address, 0, bytes(64)),
        ]
        command = remote.RemoteCommand(district.get_short_address("coordinator0"), 3, 1, bytes(8), "a = 1")
        bodies = [(channel, update) for update in sorted(updates) for channel in (0, 1)]
        bodies += [(2, packets.encode_certificate_payload(payload)) for payload in packet_payloads] * 8
        bodies += [(3, remote.sign_message(command, updater.identity, bytes(16)))] * 8
        self.seeds = [
            bytes([channel, index % 8, index % 7]) + body for index, (channel, body) in enumerate(bodies)
        ]
        self.accepted_count = 0

    def run_case(self, data):
        (channel, recipient_index, sender_index), body = data[:3].ljust(3, b"\0"), data[3:PAYLOAD_BYTES_MAX]
        with suppress(MalformedPacketError):
            send_case = select_item([self._send_frame, self._send_datagram], channel)
            if channel % 4 < 2:
                message = parse_message(body)
                send_case(recipient_index, sender_index, message)
            else:
                kind = PacketKind.CERTIFICATE if channel % 4 == 2 else PacketKind.HEALTH
                self._send_packet(recipient_index, sender_index, kind, body)
            self.accepted_count += 1
        self._district.simulation.advance_time(0.5)

    def _send_frame(self, recipient_index, sender_index, message):
        node, sender = (select_item(self._radios, index) for index in (recipient_index, sender_index))
        frame = sender.node._radio_updates._encode_frame(node.host.membership.short_address, message)
        node.host.receive_frame(frame[:500], 20)

    def _send_datagram(self, recipient_index, sender_index, message):
        node, sender = (select_item(self._peers, index) for index in (recipient_index, sender_index))
        exchange = getattr(sender.node, "updates", None) or sender.node._updates
        exchange._send_message(
            node.host.membership.short_address, message._replace(payload=message.payload[:400])
        )

    def _send_packet(self, recipient_index, sender_index, kind, payload):
        node, sender = (select_item(self._radios, index) for index in (recipient_index, sender_index))
        addresses = (
            sender.host.membership.short_address * (sender_index % 3 > 0),
            node.host.membership.short_address,
        )
        if node.host.role is Role.GATEWAY:
            addresses = addresses[0], UPLINK_ADDRESS
        call_node(node, node.node._receive_packet, Packet(kind, *addresses, payload))

    def check_state(self):
        simulation, nodes = self._district.simulation, self._district.nodes
        assert {
            (node.host.membership.roster.number, node.host.membership.is_revoked) for node in self._nodes
        } == {(2, False)}
        assert_text_is_delivered(simulation, nodes["handheld0"], nodes["handheld2"])
