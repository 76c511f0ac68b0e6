"""Before version 1.2, msgpack decodes more levels of nesting than it encodes."""

import msgpack
import msgpack.fallback
import pytest

from ridgemesh.backbone.lxmf import parse_message
from ridgemesh.core.errors import MalformedPacketError


def test_stamped_message_that_cannot_be_encoded_again_is_malformed(monkeypatch):
    # The pure-Python encoder has a lower limit than the decoder in every version.
    monkeypatch.setattr(msgpack, "Packer", msgpack.fallback.Packer)
    payload = b"\x95\x01\xc4\x00\xc4\x00\x81\x01" + b"\x91" * 1010 + b"\x00\xc0"
    with pytest.raises(MalformedPacketError, match="encoded again"):
        parse_message(bytes(96) + payload)
