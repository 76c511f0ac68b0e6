"""A coordinator's marker for `command` is saved and proven in one commit."""

from unittest.mock import patch

import pytest
from support.messaging import MemberNetwork

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Marker, MarkerKind


def test_marker_whose_proof_cannot_be_saved_leaves_no_trace():
    coordinator = MemberNetwork(overrides={0: {"role": Role.COORDINATOR}}).endpoints[0]
    messenger, marker = coordinator.messenger, Marker(MarkerKind.CLUE, Location(46, 7))
    with patch.object(coordinator.store, "save_proof", side_effect=StorageError), pytest.raises(StorageError):
        messenger.send_message(COMMAND_RECIPIENT, marker, 0)
    assert (coordinator.store.list_outbox(), messenger.log.read_head().row_id) == ([], 0)
    assert messenger.send_message(COMMAND_RECIPIENT, marker, 0).status == "delivered"
    assert coordinator.list_event_contents("delivered") == [marker]
