"""The positions of relays and gateways, from the planning spreadsheet, so that they cost no airtime."""

from pathlib import Path
from typing import Any

from ridgemesh.core.errors import InputError
from ridgemesh.node.names import normalize_name


class SitePositions:
    """Reads `path` again whenever it changes. `error` says why it is unusable, if it exists."""

    def __init__(self, path: Path) -> None:
        self.error: str | None = None
        self._path = path
        self._modified_ns: int | None = None
        self._locations: dict[str, dict[str, float]] = {}

    def add_locations(self, records: list[dict[str, Any]]) -> list[dict[str, Any]]:
        modified_ns = self._path.stat().st_mtime_ns if self._path.exists() else None
        if modified_ns != self._modified_ns:
            self._modified_ns, self._locations, self.error = modified_ns, {}, None
            if modified_ns is not None:
                self._read_locations()
        return [
            record | {"location": self._locations.get(normalize_name(record["call_sign"]))}
            for record in records
        ]

    def _read_locations(self) -> None:
        from ridgemesh.provisioning.sites import read_sites  # Most nodes never need the CSV reader.

        try:
            sites = read_sites(self._path)
        except InputError as error:
            self.error = str(error)
        else:
            self._locations = {
                normalize_name(site.name): {"lat": site.lat, "lon": site.lon} for site in sites
            }
