"""The merge of a forked roster can give a short address to another gateway."""

from random import Random

import pytest

from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.core.record_cache import RecordCache
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster


@pytest.mark.parametrize("is_bounded", [False, True])
def test_running_channel_reaches_the_new_owner(is_bounded):
    random, packets = Random(1), []
    authority, sender, *owners = (generate_identity(random) for _ in range(4))

    def sign_history(owner):
        members = [
            create_member(i, m.public_key, Role.GATEWAY, f"g{i}") for i, m in enumerate((sender, owner), 1)
        ]
        return sign_roster(authority, 1, members)

    def create_channel(identity, short_address):
        return MemberChannel(
            identity=identity,
            short_address=short_address,
            roster=roster,
            district_key=bytes(32),
            send_packet=packets.append,
            keys=RecordCache(bytearray(72), 16) if is_bounded else None,
            random=random,
            now_s=0,
        )

    roster = Roster(sign_history(owners[0]), authority.public_key)
    channels = {sender.address: create_channel(sender, 1)}
    for owner in owners:
        roster.replace_data(sign_history(owner))
        channels[owner.address] = create_channel(owner, 2)
        channels[sender.address].set_district_keys([bytes(32)])
        channels[sender.address].send_message(2, MessageType.HEALTH, b"report", 20)
        while packets:
            packet = packets.pop()
            result = channels[packet.destination].receive_body(packet.body, 20)
        assert isinstance(result, Message) and result.content == b"report"
