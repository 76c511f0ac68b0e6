"""The objects in a scenario file (format 1). Unknown keys are ignored, and an optional value may be null."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field

from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.node.validation import Text

FORMAT_VERSION = 1
PACKET_RATE_MAX = 1_000_000
DESTINATION_COUNT_MAX = 1_000_000
FADING_DEVIATION_DB_MAX = 100

Disk = Literal["keep", "empty", "stale"]
FaultType = Literal["crash", "pause", "uplink_outage"]
FloodKind = Literal["announce", "data", "path_request", "link_request", "proof", "garbage"]

_NonNegative = Annotated[float, Meta(ge=0, le=1e9)]
_Size = Annotated[int, Meta(ge=1, le=10**9)]
_DestinationCount = Annotated[int, Meta(ge=0, le=DESTINATION_COUNT_MAX)]
_PacketRate = Annotated[float, Meta(ge=0, le=PACKET_RATE_MAX)]
_Deviation = Annotated[float, Meta(ge=0, le=FADING_DEVIATION_DB_MAX)]
_Margin = Annotated[float, Meta(ge=-32, le=1000)]
_Loss = Annotated[float, Meta(ge=0, le=1)]
_Latitude = Annotated[float, Meta(ge=-90, le=90)]
_Longitude = Annotated[float, Meta(ge=-180, le=180)]


class RadioFields(Struct):
    bitrate_bps: Annotated[float, Meta(ge=1, le=1e9)]
    mtu_bytes: _Size
    preamble_s: _NonNegative
    latency_s: _NonNegative
    jitter_s: _NonNegative
    capture_db: _NonNegative
    sense_delay_s: _NonNegative
    duty_cycle_percent: Annotated[float, Meta(ge=0.1, le=100)] | None = None
    frequency_count: Annotated[int, Meta(ge=1, le=FREQUENCY_COUNT_MAX)] | None = None


class BackboneParameters(Struct, frozen=True):
    destinations: _DestinationCount
    announces_per_s: _PacketRate
    latency_s: _NonNegative


class UplinkParameters(Struct, frozen=True):
    """A node's own connection to the hub."""

    bitrate_bps: Annotated[float, Meta(ge=1, le=1e12)] | None = None  # In each direction.
    round_trip_s: _NonNegative | None = None


class FadingFields(Struct):
    relay_shadowing_db: _Deviation
    handheld_shadowing_db: _Deviation
    shadowing_period_s: Annotated[float, Meta(ge=0.001, le=1e9)]
    frame_fading_db: _Deviation
    transmit_jitter_s: _NonNegative


class NodeFields(Struct):
    name: Text
    role: Literal["handheld", "relay", "gateway", "coordinator", "outsider"]
    lat: _Latitude | None = None
    lon: _Longitude | None = None
    uplink: UplinkParameters | None = None


class LinkFields(Struct, array_like=True, forbid_unknown_fields=True):
    a: str
    b: str
    margin_db: _Margin
    loss: _Loss
    reverse_margin_db: _Margin | None = None
    reverse_loss: _Loss | None = None


LINK_DESCRIPTION = f"[a, b, margin_db, loss] or [{', '.join(LinkFields.__struct_fields__)}]"
_Links = list[Annotated[LinkFields, Meta(description=LINK_DESCRIPTION)]]


class ScenarioHeader(Struct):
    format: Annotated[int, Meta(ge=FORMAT_VERSION, le=FORMAT_VERSION, description=str(FORMAT_VERSION))]


class ScenarioFields(Struct):
    seed: int
    warmup_s: _NonNegative
    duration_s: _NonNegative
    drain_s: _NonNegative
    expiry_s: _NonNegative
    radio: RadioFields
    backbone: BackboneParameters
    state_budget_bytes: _Size
    nodes: list[Any]  # `NodeFields`
    links: _Links
    events: list[Any]  # An `EventHeader`, and the fields of its type.
    fading: FadingFields | None = None
    extra_preamble_s: _NonNegative | None = None
    given_plan: bool = False
    loss_block_bytes: _Size | None = None
    modem: str | None = None


class EventHeader(Struct):
    at_s: _NonNegative
    type: Literal["send", "sos", "callout", FaultType, "set_links", "announce_burst", "backbone_flood"]
    expiry_s: _NonNegative | None = None


class ScenarioLocation(Struct):
    lat: _Latitude
    lon: _Longitude
    altitude_m: Annotated[float, Meta(ge=-1e6, le=1e6)]
    accuracy_m: Annotated[float, Meta(ge=0, le=1e6)]


class SendFields(Struct):
    sender: str = field(name="from")
    recipient: str = field(name="to")
    text: Text | None = None
    location: ScenarioLocation | None = None
    priority: Literal["normal", "emergency"] | None = None
    label: Text | None = None
    shared: bool | None = None


class SosFields(Struct):
    sender: str = field(name="from")
    text: Text | None = None
    label: Text | None = None


class CalloutFields(Struct):
    text: Text
    sender: str = field(name="from")


class FaultFields(Struct):
    node: str
    duration_s: _NonNegative
    disk: Disk | None = None


class SetLinksFields(Struct):
    node: str
    links: _Links


class BurstFields(Struct):
    count: _DestinationCount
    duration_s: _NonNegative


class FloodFields(Struct):
    kind: FloodKind
    rate_per_s: _PacketRate
    duration_s: _NonNegative
    target: str | None = None
