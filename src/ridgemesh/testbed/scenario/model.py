"""Loading and validation of scenario files (format 1)."""

import gzip
import json
import math
import zlib
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple, cast, get_args

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Role
from ridgemesh.node.config import ENDPOINT_ROLES, RADIO_ROLES, ROUTER_ROLES, UPLINK_ROLES
from ridgemesh.node.files import convert_storage_errors
from ridgemesh.testbed.report.battery import Battery
from ridgemesh.testbed.scenario.json_reader import ObjectReader
from ridgemesh.testbed.sim.fading import FadingParameters
from ridgemesh.testbed.sim.medium import Link
from ridgemesh.testbed.sim.modems import MODEM_CLASSES, describe_modem

FORMAT_VERSION = 1
FILE_BYTES_MAX = 256 * 2**20
PACKET_RATE_MAX = 1_000_000
DESTINATION_COUNT_MAX = 1_000_000
FADING_DEVIATION_DB_MAX = 100

_LINK_FIELDS = (*Link._fields, "reverse_margin_db", "reverse_loss")


Disk = Literal["keep", "empty", "stale"]
FaultType = Literal["crash", "pause", "uplink_outage"]
FloodKind = Literal["announce", "data", "path_request", "link_request", "proof", "garbage"]


class BackboneParameters(NamedTuple):
    destinations: int
    announces_per_s: float
    latency_s: float


@dataclass(frozen=True, slots=True)
class Event:
    index: int  # Position in the scenario's `events`.
    at_s: float


@dataclass(frozen=True, slots=True)
class SendEvent(Event):
    sender: str
    recipient: str
    content: str | dict[str, float]  # A text, or `lat`, `lon`, `altitude_m` and `accuracy_m`.
    expiry_s: float
    is_emergency: bool
    label: str | None = None  # The report summarizes the messages of each label as a group.
    is_callout: bool = False


@dataclass(frozen=True, slots=True)
class CalloutEvent(Event):
    sender: str
    text: str
    expiry_s: float

    def list_copies(self, roles: Mapping[str, Role]) -> list[SendEvent]:
        """Return the message that each other handheld and coordinator is to get."""
        return [
            SendEvent(
                self.index, self.at_s, self.sender, name, self.text, self.expiry_s, False, is_callout=True
            )
            for name, role in roles.items()
            if role in MEMBER_ENDPOINT_ROLES and name != self.sender
        ]


@dataclass(frozen=True, slots=True)
class FaultEvent(Event):
    type: FaultType
    node: str
    duration_s: float
    disk: Disk = "keep"


@dataclass(frozen=True, slots=True)
class SetLinksEvent(Event):
    node: str
    links: list[Link]


@dataclass(frozen=True, slots=True)
class BurstEvent(Event):
    count: int
    duration_s: float


@dataclass(frozen=True, slots=True)
class FloodEvent(Event):
    kind: FloodKind
    rate_per_s: float
    duration_s: float
    target: str | None


@dataclass(frozen=True, slots=True)
class Scenario:
    seed: int
    warmup_s: float
    duration_s: float
    drain_s: float
    expiry_s: float
    radio: RadioParameters
    backbone: BackboneParameters
    state_budget_bytes: int
    roles: dict[str, Role]  # By node name, in file order.
    links: list[Link]
    events: list[Event]
    coordinates: dict[str, tuple[float, float]] = field(default_factory=dict)  # `lat`, `lon`; for display.
    fading: FadingParameters | None = None
    extra_preamble_s: float = 0  # Added to the airtime of every frame. Nodes are configured without it.
    modem: str | None = None  # A key of `MODEM_CLASSES`, which `radio` then describes.
    batteries: dict[Role, Battery] = field(default_factory=dict)  # Those that differ from the defaults.

    @property
    def end_s(self) -> float:
        return self.warmup_s + self.duration_s + self.drain_s

    def is_measured(self, time_s: float) -> bool:
        return self.warmup_s <= time_s < self.warmup_s + self.duration_s

    def get_names(self, *roles: Role) -> list[str]:
        return [name for name, role in self.roles.items() if role in roles]


def _read_node(
    reader: ObjectReader, key: str, roles: Mapping[str, Role], allowed_roles: Collection[Role]
) -> str:
    name = reader.read_string(key)
    if roles.get(name) not in allowed_roles:
        role_names = " or ".join(role.name.lower() for role in allowed_roles)
        raise reader.create_error(key, f"the name of a {role_names} in nodes")
    return name


def _parse_link(item: object, path: str, roles: Mapping[str, Role]) -> tuple[Link, Link]:
    """Return both directions of an entry of `links`."""
    if not isinstance(item, list | tuple) or len(item) not in (len(Link._fields), len(_LINK_FIELDS)):
        raise InputError(
            f"{path} is {item!r:.60}, expected [a, b, margin_db, loss] or [{', '.join(_LINK_FIELDS)}]"
        )
    entry = ObjectReader(dict(zip(_LINK_FIELDS, item, strict=False)), path)
    a, b = _read_node(entry, "a", roles, RADIO_ROLES), _read_node(entry, "b", roles, RADIO_ROLES)
    if a == b:
        raise InputError(f"{path} links {a!r} to itself")
    forward = reverse = _read_link_values(entry, "margin_db", "loss")
    if len(item) == len(_LINK_FIELDS):
        reverse = _read_link_values(entry, "reverse_margin_db", "reverse_loss")
    return Link(a, b, *forward), Link(b, a, *reverse)


def _read_link_values(entry: ObjectReader, margin_key: str, loss_key: str) -> tuple[float, float]:
    return entry.read_number(margin_key, -32, 1000), entry.read_number(loss_key, 0, 1)


def _parse_links(reader: ObjectReader, roles: Mapping[str, Role], node: str | None = None) -> list[Link]:
    """Read `links`, each of which must include `node` if that is given."""
    links: list[Link] = []
    pairs: dict[tuple[str, str], tuple[Link, Link]] = {}
    for item, path in reader.read_items("links"):
        forward, reverse = _parse_link(item, path, roles)
        a, b = forward.a, forward.b
        if node not in (None, a, b):
            raise InputError(f"{path} links {a!r} and {b!r}, expected one of them to be {node!r}")
        if (a, b) not in pairs:
            pairs[a, b], pairs[b, a] = (forward, reverse), (reverse, forward)
            links += [forward] if forward[2:] == reverse[2:] else [forward, reverse]
        elif pairs[a, b] != (forward, reverse):
            raise InputError(f"{path} repeats the link between {a!r} and {b!r} with other values")
    return links


def _parse_content(reader: ObjectReader) -> str | dict[str, float]:
    if reader.has_value("text") == reader.has_value("location"):
        raise InputError(f"{reader.path} must have exactly one of text and location")
    if reader.has_value("text"):
        return reader.read_string("text")
    location = reader.read_object("location")
    ranges = {"lat": (-90, 90), "lon": (-180, 180), "altitude_m": (-(10**6), 10**6), "accuracy_m": (0, 10**6)}
    return {key: location.read_number(key, *limits) for key, limits in ranges.items()}


def parse_event(value: object, index: int, roles: Mapping[str, Role], default_expiry_s: float) -> Event:
    reader = ObjectReader(value, f"scenario.events[{index}]")
    at_s = reader.read_number("at_s")
    event_types = ("send", "callout", *get_args(FaultType), "set_links", "announce_burst", "backbone_flood")
    event_type = reader.read_choice("type", event_types)
    expiry_s = reader.read_number("expiry_s") if reader.has_value("expiry_s") else default_expiry_s
    if event_type == "callout":
        sender = _read_node(reader, "from", roles, MEMBER_ENDPOINT_ROLES)
        return CalloutEvent(index, at_s, sender, reader.read_string("text"), expiry_s)
    if event_type == "send":
        sender, recipient = (_read_node(reader, key, roles, ENDPOINT_ROLES) for key in ("from", "to"))
        is_emergency = reader.read_choice("priority", ("normal", "emergency"), "normal") == "emergency"
        label = reader.read_string("label") if reader.has_value("label") else None
        return SendEvent(
            index, at_s, sender, recipient, _parse_content(reader), expiry_s, is_emergency, label
        )
    if event_type == "set_links":
        node = _read_node(reader, "node", roles, RADIO_ROLES)
        return SetLinksEvent(index, at_s, node, _parse_links(reader, roles, node))
    duration_s = reader.read_number("duration_s")
    if event_type == "announce_burst":
        return BurstEvent(index, at_s, reader.read_integer("count", 0, DESTINATION_COUNT_MAX), duration_s)
    if event_type == "backbone_flood":
        kind = cast(FloodKind, reader.read_choice("kind", get_args(FloodKind)))
        target = _read_node(reader, "target", roles, tuple(Role)) if reader.has_value("target") else None
        rate_per_s = reader.read_number("rate_per_s", 0, PACKET_RATE_MAX)
        return FloodEvent(index, at_s, kind, rate_per_s, duration_s, target)
    node = _read_node(reader, "node", roles, UPLINK_ROLES if event_type == "uplink_outage" else tuple(Role))
    disks = get_args(Disk) if event_type == "crash" and roles[node] in ROUTER_ROLES else ("keep",)
    disk = cast(Disk, reader.read_choice("disk", disks, "keep"))
    return FaultEvent(index, at_s, cast(FaultType, event_type), node, duration_s, disk)


def _parse_roles(reader: ObjectReader) -> dict[str, Role]:
    roles: dict[str, Role] = {}
    for item, path in reader.read_items("nodes"):
        node = ObjectReader(item, path)
        name = node.read_string("name")
        if not name or name in roles:
            raise node.create_error("name", "a unique, non-empty name")
        roles[name] = Role[node.read_choice("role", [role.name.lower() for role in Role]).upper()]
    return roles


def _parse_coordinates(reader: ObjectReader) -> dict[str, tuple[float, float]]:
    nodes = [ObjectReader(item, path) for item, path in reader.read_items("nodes")]
    return {
        node.read_string("name"): (node.read_number("lat", -90, 90), node.read_number("lon", -180, 180))
        for node in nodes
        if node.has_value("lat") and node.has_value("lon")
    }


def _parse_radio(reader: ObjectReader) -> RadioParameters:
    names = "bitrate_bps", "mtu_bytes", "preamble_s", "latency_s", "jitter_s", "capture_db", "sense_delay_s"
    values: dict[str, Any] = {name: reader.read_number(name) for name in names}
    if reader.has_value("duty_cycle_percent"):
        values["duty_cycle_percent"] = reader.read_number("duty_cycle_percent", 0.1, 100)
    values["bitrate_bps"] = reader.read_number("bitrate_bps", 1)
    values["mtu_bytes"] = reader.read_integer("mtu_bytes", 1)
    return RadioParameters(**values)


def _parse_fading(reader: ObjectReader) -> FadingParameters:
    return FadingParameters(
        reader.read_number("relay_shadowing_db", 0, FADING_DEVIATION_DB_MAX),
        reader.read_number("handheld_shadowing_db", 0, FADING_DEVIATION_DB_MAX),
        reader.read_number("shadowing_period_s", 0.001),
        reader.read_number("frame_fading_db", 0, FADING_DEVIATION_DB_MAX),
        reader.read_number("transmit_jitter_s"),
    )


def parse_scenario(document: object, modem: str | None = None) -> Scenario:
    """Validate a decoded scenario file. An `InputError` names the first invalid field.

    `modem` overrides the file's.
    """
    reader = ObjectReader(document, "scenario")
    if reader.values.get("format") != FORMAT_VERSION:
        raise reader.create_error("format", str(FORMAT_VERSION))
    roles = _parse_roles(reader)
    expiry_s = reader.read_number("expiry_s")
    backbone = reader.read_object("backbone")
    if modem is None and reader.has_value("modem"):
        modem = reader.read_choice("modem", tuple(MODEM_CLASSES))
    return Scenario(
        seed=reader.read_integer("seed", -math.inf, math.inf),
        warmup_s=reader.read_number("warmup_s"),
        duration_s=reader.read_number("duration_s"),
        drain_s=reader.read_number("drain_s"),
        expiry_s=expiry_s,
        radio=describe_modem(modem, _parse_radio(reader.read_object("radio"))),
        backbone=BackboneParameters(
            backbone.read_integer("destinations", 0, DESTINATION_COUNT_MAX),
            backbone.read_number("announces_per_s", 0, PACKET_RATE_MAX),
            backbone.read_number("latency_s"),
        ),
        state_budget_bytes=reader.read_integer("state_budget_bytes", 1),
        roles=roles,
        links=_parse_links(reader, roles),
        events=[
            parse_event(item, index, roles, expiry_s)
            for index, (item, _) in enumerate(reader.read_items("events"))
        ],
        coordinates=_parse_coordinates(reader),
        fading=_parse_fading(reader.read_object("fading")) if reader.has_value("fading") else None,
        extra_preamble_s=reader.read_number("extra_preamble_s")
        if reader.has_value("extra_preamble_s")
        else 0,
        modem=modem,
    )


def load_scenario(path: Path, modem: str | None = None) -> Scenario:
    return load_document(path, modem)[1]


def save_document(path: Path, document: object) -> None:
    data = json.dumps(document, separators=(",", ":")).encode()
    with convert_storage_errors(f"write {path}"):
        path.write_bytes(gzip.compress(data, mtime=0) if path.suffix.lower() == ".gz" else data)


def load_document(path: Path, modem: str | None = None) -> tuple[dict[str, Any], Scenario]:
    """Read a `.json` or `.json.gz` scenario file, and return it both as JSON and parsed."""
    try:
        with gzip.open(path) if path.suffix.lower() == ".gz" else path.open("rb") as file:
            data = file.read(FILE_BYTES_MAX + 1)
        if len(data) > FILE_BYTES_MAX:
            raise InputError(f"scenario exceeds {FILE_BYTES_MAX} bytes")
        document = json.loads(data)
        return document, parse_scenario(document, modem)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path} is not valid JSON: {error}") from error
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"cannot read {path}: {error}") from error
