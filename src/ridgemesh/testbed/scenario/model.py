"""Loading and validation of scenario files (format 1)."""

import gzip
import json
import zlib
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import asdict, astuple

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Role
from ridgemesh.incident.sos import SOS_EXPIRY_S
from ridgemesh.node.config import ENDPOINT_ROLES, RADIO_ROLES, ROUTER_ROLES, UPLINK_ROLES
from ridgemesh.node.files import convert_storage_errors
from ridgemesh.node.validation import convert_input, create_field_error
from ridgemesh.testbed.report.battery import Battery
from ridgemesh.testbed.scenario import schema
from ridgemesh.testbed.scenario.schema import BackboneParameters, Disk, FaultType, FloodKind, UplinkParameters
from ridgemesh.testbed.sim.fading import FadingParameters
from ridgemesh.testbed.sim.medium import RadioLink
from ridgemesh.testbed.sim.modems import MODEM_CLASSES, describe_modem

FILE_BYTES_MAX = 256 * 2**20
COMMAND_NAME = "command"  # As a recipient, all coordinators. A node with this name takes precedence.

_CHOICE_KEYS = ("type", "role", "priority", "disk", "kind", "modem")

_T = TypeVar("_T")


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
    is_to_command: bool = False  # `recipient` is `COMMAND_NAME`, and names no node.
    is_shared: bool = False  # It is to `command`, or a coordinator sends it as `command`.
    is_sos: bool = False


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
    links: list[RadioLink]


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
    links: list[RadioLink]
    events: list[Event]
    coordinates: dict[str, tuple[float, float]] = field(default_factory=dict)  # `lat`, `lon`; for display.
    fading: FadingParameters | None = None
    extra_preamble_s: float = 0  # Added to the airtime of every frame. Nodes are configured without it.
    has_given_plan: bool = False  # The simulator gives the relays a plan of cells.
    loss_block_bytes: int | None = None  # A link's loss applies to each block of this size in a frame.
    modem: str | None = None  # A key of `MODEM_CLASSES`, which `radio` then describes.
    uplinks: dict[str, UplinkParameters] = field(default_factory=dict)  # Overrides of `backbone`, by node.
    has_breakdown: bool = False  # The report includes the breakdown of the time to proof.
    batteries: dict[Role, Battery] = field(default_factory=dict)  # Those that differ from the defaults.

    @property
    def end_s(self) -> float:
        return self.warmup_s + self.duration_s + self.drain_s

    def is_measured(self, time_s: float) -> bool:
        return self.warmup_s <= time_s < self.warmup_s + self.duration_s

    def get_measured_s(self, now_s: float) -> float:
        """Return how much of the measured phase has passed at `now_s`."""
        return max(min(self.duration_s, now_s - self.warmup_s), 0)

    def get_uplink_latency_s(self, name: str) -> float:
        """Return the one-way latency between node `name` and the hub."""
        round_trip_s = self.uplinks.get(name, UplinkParameters()).round_trip_s
        return self.backbone.latency_s if round_trip_s is None else round_trip_s / 2

    def list_recipients(self, event: SendEvent) -> list[str]:
        """Return the nodes of which one must prove the message."""
        if not event.is_to_command:
            return [event.recipient]
        return [name for name in self.get_names(Role.COORDINATOR) if name != event.sender]

    def get_names(self, *roles: Role) -> list[str]:
        return [name for name, role in self.roles.items() if role in roles]


def configure_radio(
    scenario: Scenario,
    is_plain_tnc: bool = False,
    frequency_count: int | None = None,
    duty_cycle_percent: float | None = None,
) -> Scenario:
    """Return `scenario` with the given settings. Modems that cannot retune have only one frequency."""
    radio = replace(
        scenario.radio,
        retune_s=None if is_plain_tnc else scenario.radio.retune_s,
        frequency_count=frequency_count or scenario.radio.frequency_count,
        duty_cycle_percent=duty_cycle_percent or scenario.radio.duty_cycle_percent,
        follows_planner=not scenario.has_given_plan,
    )
    if radio.frequency_count > 1 and not radio.can_retune:
        modem = "a plain TNC" if is_plain_tnc else f"modem {scenario.modem!r}"
        raise InputError(f"{radio.frequency_count} frequencies require a retune, which {modem} cannot do")
    return replace(scenario, radio=radio)


def _convert_object(value: object, fields_type: type[_T], path: str) -> _T:
    """Validate the JSON object at `path`, whose choices may be in any letter case."""
    if isinstance(value, dict):
        value = value | {
            key: value[key].strip().lower() for key in _CHOICE_KEYS if isinstance(value.get(key), str)
        }
    return convert_input(value, fields_type, path, is_strict=False)


def _check_node(name: str, path: str, roles: Mapping[str, Role], allowed_roles: Collection[Role]) -> None:
    if roles.get(name) not in allowed_roles:
        role_names = " or ".join(role.name.lower() for role in allowed_roles)
        raise create_field_error(path, name, f"the name of a {role_names} in nodes")


def _parse_link(
    fields: schema.LinkFields, path: str, roles: Mapping[str, Role]
) -> tuple[RadioLink, RadioLink]:
    """Return both directions of an entry of `links`."""
    a, b, *values = (value for value in astuple(fields) if value is not None)
    if len(values) % 2:
        raise create_field_error(path, [a, b, *values], schema.LINK_DESCRIPTION)
    _check_node(a, f"{path}.a", roles, RADIO_ROLES)
    _check_node(b, f"{path}.b", roles, RADIO_ROLES)
    if a == b:
        raise InputError(f"{path} links {a!r} to itself")
    return RadioLink(a, b, *values[:2]), RadioLink(b, a, *values[-2:])


def _parse_links(
    entries: list[schema.LinkFields], parent_path: str, roles: Mapping[str, Role], node: str | None = None
) -> list[RadioLink]:
    """Each of `entries` must include `node` if that is given."""
    links: list[RadioLink] = []
    pairs: dict[tuple[str, str], tuple[RadioLink, RadioLink]] = {}
    for index, entry in enumerate(entries):
        path = f"{parent_path}.links[{index}]"
        forward, reverse = _parse_link(entry, path, roles)
        a, b = forward.a, forward.b
        if node not in (None, a, b):
            raise InputError(f"{path} links {a!r} and {b!r}, expected one of them to be {node!r}")
        if (a, b) not in pairs:
            pairs[a, b], pairs[b, a] = (forward, reverse), (reverse, forward)
            links += [forward] if forward[2:] == reverse[2:] else [forward, reverse]
        elif pairs[a, b] != (forward, reverse):
            raise InputError(f"{path} repeats the link between {a!r} and {b!r} with other values")
    return links


def _parse_content(fields: schema.SendFields, path: str) -> str | dict[str, float]:
    if (fields.text is None) == (fields.location is None):
        raise InputError(f"{path} must have exactly one of text and location")
    return asdict(fields.location) if fields.location else fields.text or ""


def _parse_send(
    value: object, path: str, event: Event, roles: Mapping[str, Role], expiry_s: float
) -> SendEvent:
    send = _convert_object(value, schema.SendFields, path)
    is_to_command = send.recipient == COMMAND_NAME and COMMAND_NAME not in roles
    if is_to_command:
        _check_node(send.sender, f"{path}.from", roles, MEMBER_ENDPOINT_ROLES)
    else:
        _check_node(send.sender, f"{path}.from", roles, [Role.COORDINATOR] if send.shared else ENDPOINT_ROLES)
        _check_node(
            send.recipient, f"{path}.to", roles, MEMBER_ENDPOINT_ROLES if send.shared else ENDPOINT_ROLES
        )
        if send.shared and send.location:
            raise create_field_error(f"{path}.shared", True, "false for a coordinator's own location")
    return SendEvent(
        event.index,
        event.at_s,
        send.sender,
        send.recipient,
        _parse_content(send, path),
        expiry_s,
        send.priority == "emergency",
        send.label,
        is_to_command=is_to_command,
        is_shared=is_to_command or bool(send.shared),
    )


def _parse_sos(
    value: object, path: str, event: Event, roles: Mapping[str, Role], expiry_s: float
) -> SendEvent:
    sos = _convert_object(value, schema.SosFields, path)
    _check_node(sos.sender, f"{path}.from", roles, [Role.HANDHELD])
    return SendEvent(
        event.index,
        event.at_s,
        sos.sender,
        COMMAND_NAME,
        sos.text or "",
        expiry_s,
        is_emergency=True,
        label=sos.label,
        is_to_command=True,
        is_shared=True,
        is_sos=True,
    )


def parse_event(value: object, index: int, roles: Mapping[str, Role], default_expiry_s: float) -> Event:
    path = f"scenario.events[{index}]"
    header = _convert_object(value, schema.EventHeader, path)
    at_s, expiry_s = header.at_s, default_expiry_s if header.expiry_s is None else header.expiry_s
    match header.type:
        case "send":
            return _parse_send(value, path, Event(index, at_s), roles, expiry_s)
        case "sos":
            expiry_s = SOS_EXPIRY_S if header.expiry_s is None else header.expiry_s
            return _parse_sos(value, path, Event(index, at_s), roles, expiry_s)
        case "callout":
            callout = _convert_object(value, schema.CalloutFields, path)
            _check_node(callout.sender, f"{path}.from", roles, MEMBER_ENDPOINT_ROLES)
            return CalloutEvent(index, at_s, callout.sender, callout.text, expiry_s)
        case "set_links":
            move = _convert_object(value, schema.SetLinksFields, path)
            _check_node(move.node, f"{path}.node", roles, RADIO_ROLES)
            return SetLinksEvent(index, at_s, move.node, _parse_links(move.links, path, roles, move.node))
        case "announce_burst":
            burst = _convert_object(value, schema.BurstFields, path)
            return BurstEvent(index, at_s, burst.count, burst.duration_s)
        case "backbone_flood":
            flood = _convert_object(value, schema.FloodFields, path)
            if flood.target is not None:
                _check_node(flood.target, f"{path}.target", roles, tuple(Role))
            return FloodEvent(index, at_s, flood.kind, flood.rate_per_s, flood.duration_s, flood.target)
        case fault_type:
            fault = _convert_object(value, schema.FaultFields, path)
            _check_fault(fault_type, fault, path, roles)
            return FaultEvent(index, at_s, fault_type, fault.node, fault.duration_s, fault.disk or "keep")


def _check_fault(
    fault_type: FaultType, fields: schema.FaultFields, path: str, roles: Mapping[str, Role]
) -> None:
    allowed_roles = UPLINK_ROLES if fault_type == "uplink_outage" else tuple(Role)
    _check_node(fields.node, f"{path}.node", roles, allowed_roles)
    if fields.disk not in (None, "keep") and (
        fault_type != "crash" or roles[fields.node] not in ROUTER_ROLES
    ):
        raise create_field_error(f"{path}.disk", fields.disk, "keep, except in a crash of a relay or gateway")


def _parse_nodes(items: list[Any]) -> list[schema.NodeFields]:
    nodes: dict[str, schema.NodeFields] = {}
    for index, item in enumerate(items):
        path = f"scenario.nodes[{index}]"
        node = _convert_object(item, schema.NodeFields, path)
        if not node.name or node.name in nodes:
            raise create_field_error(f"{path}.name", node.name, "a unique, non-empty name")
        nodes[node.name] = node
    return list(nodes.values())


def parse_scenario(document: object, modem: str | None = None) -> Scenario:
    """Validate a decoded scenario file. An `InputError` names the first invalid field.

    `modem` overrides the file's.
    """
    _convert_object(document, schema.ScenarioHeader, "scenario")
    fields = _convert_object(document, schema.ScenarioFields, "scenario")
    nodes = _parse_nodes(fields.nodes)
    roles = {node.name: Role[node.role.upper()] for node in nodes}
    modem = modem or fields.modem
    if modem is not None and modem not in MODEM_CLASSES:
        raise create_field_error("scenario.modem", modem, f"one of {', '.join(MODEM_CLASSES)}")
    radio = RadioParameters(
        **{key: value for key, value in asdict(fields.radio).items() if value is not None}
    )
    return Scenario(
        seed=fields.seed,
        warmup_s=fields.warmup_s,
        duration_s=fields.duration_s,
        drain_s=fields.drain_s,
        expiry_s=fields.expiry_s,
        radio=describe_modem(modem, radio),
        backbone=fields.backbone,
        state_budget_bytes=fields.state_budget_bytes,
        roles=roles,
        links=_parse_links(fields.links, "scenario", roles),
        events=[parse_event(item, index, roles, fields.expiry_s) for index, item in enumerate(fields.events)],
        coordinates={
            node.name: (node.lat, node.lon) for node in nodes if node.lat is not None and node.lon is not None
        },
        fading=FadingParameters(**asdict(fields.fading)) if fields.fading else None,
        extra_preamble_s=fields.extra_preamble_s or 0,
        has_given_plan=fields.given_plan,
        loss_block_bytes=fields.loss_block_bytes,
        modem=modem,
        uplinks={node.name: node.uplink for node in nodes if node.uplink},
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
