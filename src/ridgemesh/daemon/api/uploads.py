"""Files that exceed the limit on a request's body. A client uploads the parts, and then passes the id."""

from collections import OrderedDict
from typing import Any

from microdot import Request

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import Unsigned
from ridgemesh.daemon.field_schema import UPLOAD_BYTES_MAX
from ridgemesh.node.validation import convert_input

_UPLOAD_COUNT_MAX = 3  # A further upload evicts the oldest.


class Uploads:
    """Registers its route on `server`. The files stay in memory until they are used."""

    def __init__(self, server: HttpServer) -> None:
        self._files: OrderedDict[str, bytearray] = OrderedDict()
        server.add_api_routes(("POST", "/uploads/<upload_id>/<offset>", self._receive_part))

    def take_file(self, upload_id: str) -> bytes:
        if upload_id not in self._files:
            raise NotFoundError(f"this node has no upload {upload_id!r:.80}; send the file again")
        return bytes(self._files.pop(upload_id))

    async def _receive_part(self, request: Request, upload_id: str, offset: str) -> dict[str, Any]:
        start, part = convert_input(offset, Unsigned, "offset", is_strict=False), request.body or b""
        file = self._files.pop(upload_id, bytearray())
        if start + len(part) > UPLOAD_BYTES_MAX:
            raise InputError(f"the file exceeds {UPLOAD_BYTES_MAX // 2**20} MiB")
        if start > len(file):
            raise InputError(f"offset is {start}, but the upload has {len(file)} bytes; send the file again")
        file[start:] = part
        insert_bounded(self._files, upload_id, file, _UPLOAD_COUNT_MAX)
        return {"size_bytes": len(file)}
