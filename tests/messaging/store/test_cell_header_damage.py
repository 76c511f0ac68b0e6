"""One flipped bit in the sizes and types that precede a message's values."""

from contextlib import closing

import pytest

from ridgemesh.messaging.model import Location, Notice, NoticeKind
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.recovery import prepare_database

PAGE_BYTES = 4096


@pytest.mark.parametrize("table", ["inbox", "outbox"])
@pytest.mark.parametrize("bit", range(8))
@pytest.mark.slow
def test_sos_survives_a_flipped_bit_in_any_byte_of_its_header(
    tmp_path, network, sender, recipient, table, bit
):
    sos = Notice(NoticeKind.SOS, text="Fallen", location=Location(46.5, 7.8))
    sender.has_route = table == "inbox"
    sender.messenger.send_notice([recipient.identity.address], sos, network.now_s, 3600, True)
    network.advance_time(30)
    database = (recipient if table == "inbox" else sender).database
    (number,) = database.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [table]).fetchone()
    original, start = database.serialize(), (number - 1) * PAGE_BYTES
    start += int.from_bytes(original[start + 8 : start + 10])
    header_offset = start + 3  # After two bytes of payload size and one of row id.
    lost_offsets = []
    for offset in range(start, header_offset + original[header_offset]):
        data = bytearray(original)
        data[offset] ^= 1 << bit
        (path := tmp_path / str(offset)).write_bytes(data)
        prepare_database(path)
        with closing(open_database(path)) as recovered:
            store = MessageStore(recovered)
            messages = store.list_inbox() + store.list_outbox(status="pending")
        if [(message.content, message.is_emergency) for message in messages] != [(sos, True)]:
            lost_offsets.append(offset - start)
    assert lost_offsets == []
