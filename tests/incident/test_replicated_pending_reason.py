"""A peer's order has a pending reason from the moment at which it is saved."""

from unittest.mock import Mock

from support.command import exchange_logs
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.api.mailbox import Mailbox


def test_order_is_on_standby_before_the_outbox_has_loaded_it():
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (0, 1)})
    author, peer, handheld = network.endpoints
    order = author.send_message(handheld, "Return")
    exchange_logs(author, peer)
    mailbox = Mailbox(peer, Mock(), peer.messenger.context.roster, None)
    record = mailbox.format_outbox_message(peer.store.get_outbox_message(order.message_id))
    assert (record["status"], record["pending_reason"]) == ("pending", "standby")
