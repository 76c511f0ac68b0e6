"""A shard's calls of the `Recorder`, as bytes that the controller passes to the checker's process unread."""

from collections.abc import Mapping
from operator import attrgetter

import msgpack

from ridgemesh.backbone.packet import BackbonePacket, parse_packet
from ridgemesh.core.errors import InputError
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.scenario.model import Event

_EVENT_CODE, _PACKET_CODE = range(2)


def _encode_object(value: object) -> object:
    if isinstance(value, Event):
        return msgpack.ExtType(_EVENT_CODE, value.index.to_bytes(4))
    assert isinstance(value, BackbonePacket), f"cannot encode {value!r}"
    return msgpack.ExtType(_PACKET_CODE, value.encode())


_packer = msgpack.Packer(default=_encode_object, strict_types=True)


def encode_recorder_call(path: str, /, *arguments: object, **keywords: object) -> bytes:
    """`path` is the dotted name of a `record_` method."""
    data: bytes = _packer.pack([path, list(arguments), keywords])
    return data


def apply_recorder_call(recorder: Recorder, events_by_index: Mapping[int, Event], data: bytes) -> None:
    def decode_object(code: int, encoded: bytes) -> Event | BackbonePacket:
        return events_by_index[int.from_bytes(encoded)] if code == _EVENT_CODE else parse_packet(encoded)

    path, arguments, keywords = msgpack.unpackb(data, ext_hook=decode_object)
    method_name = path.removeprefix("boundary.")
    if not (method_name.startswith("record_") and method_name.isidentifier()):
        raise InputError(f"a shard called {path!r:.80}, which is no `record_` method")
    attrgetter(path)(recorder)(*arguments, **keywords)
