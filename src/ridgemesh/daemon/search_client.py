"""The client's calls for segments, people, the briefing, clues and forms."""

import secrets
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.field_schema import UPLOAD_BYTES_MAX
from ridgemesh.daemon.schema import REQUEST_BODY_BYTES_MAX

JsonObject = dict[str, Any]


class SearchClient(NodeClient):
    def get_resource(self, path: str, **query: object) -> JsonObject:
        """Return the response to `GET path`. A parameter that is None is omitted."""
        return dict(self._request_json("GET", _add_query(path, query)))

    def get_document(self, path: str, **query: object) -> str:
        """Return the text of an export or a form."""
        with self._open_response("GET", _add_query(path, query)) as response:
            return response.read().decode()

    def post_resource(self, path: str, **fields: object) -> JsonObject:
        return dict(self._post_json(path, fields))

    def upload_file(self, path: Path) -> str:
        """Send the file to the node, and return the `upload_id` by which one further request can use it."""
        with path.open("rb") as file:
            data, upload_id = file.read(UPLOAD_BYTES_MAX + 1), secrets.token_hex(8)
        if len(data) > UPLOAD_BYTES_MAX:
            raise InputError(f"{path} exceeds {UPLOAD_BYTES_MAX // 2**20} MiB")
        for start in range(0, len(data) or 1, REQUEST_BODY_BYTES_MAX):
            self._request_json(
                "POST", f"/uploads/{upload_id}/{start}", data[start : start + REQUEST_BODY_BYTES_MAX]
            )
        return upload_id

    def measure_coverage(self, since_s: int | None = None) -> JsonObject:
        """Return once every segment is measured."""
        while (result := self.get_resource("/coverage", since_s=since_s))["has_more"]:
            pass
        return result


def _add_query(path: str, query: dict[str, object]) -> str:
    parameters = urlencode(
        {name: value for name, value in query.items() if value is not None}, errors="replace"
    )
    return f"{path}?{parameters}" if parameters else path
