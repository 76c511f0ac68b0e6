"""A coordinator's traces. Each gateway that has a route to the target returns it, and probes the target."""

import struct
from collections import OrderedDict
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Roster
from ridgemesh.node.config import RADIO_ROLES
from ridgemesh.node.health.report import ADDRESS, parse_report
from ridgemesh.node.health.table import HealthTable, format_links, format_report

TRACE_REQUEST = struct.Struct(">H2s")  # target; the probe, which is the requester's short address
TRACE_RESULT = struct.Struct(">HB")  # target, `TraceResult`
ROUTE_TIMEOUT_S = 10.0
ANSWER_TIMEOUT_S = 90.0
PENDING_COUNT_MAX = 3  # It bounds the airtime that one coordinator's traces take.

_TRACE_COUNT_MAX = 32


class TraceResult(IntEnum):
    ROUTE = 0  # The short addresses from the gateway to the target follow.
    ANSWER = 1  # The target's report follows.
    REPLY = 2  # The target's reply to a remote command follows.


@dataclass(slots=True)
class _Trace:
    started_at_s: float
    routes: dict[int, list[int]] = field(default_factory=dict)  # By gateway.
    gateway: int = 0  # The one that passed on the answer.
    answer: dict[str, Any] | None = None

    def get_state(self, now_s: float) -> str:
        if self.answer:
            return "answered"
        if now_s < self.started_at_s + (ANSWER_TIMEOUT_S if self.routes else ROUTE_TIMEOUT_S):
            return "pending"
        return "no_answer" if self.routes else "no_route"


class Tracer:
    def __init__(self, roster: Roster, own_short_address: int) -> None:
        self._roster = roster
        self._own_short_address = own_short_address
        self._traces: OrderedDict[int, _Trace] = OrderedDict()

    def start_trace(self, address: bytes, now_s: float) -> bytes | None:
        """Return the TRACE message for all gateways, or None if a trace of `address` is pending."""
        member = self._roster.find_member(address)
        if member is None or member.role not in RADIO_ROLES:
            raise InputError("the target of a trace must be a handheld, relay or gateway in the roster")
        pending = [target for target, trace in self._traces.items() if trace.get_state(now_s) == "pending"]
        if member.short_address in pending:
            return None
        if len(pending) >= PENDING_COUNT_MAX:
            raise InputError(f"{len(pending)} traces are pending; each ends within {ANSWER_TIMEOUT_S:.0f} s")
        insert_bounded(self._traces, member.short_address, _Trace(now_s), _TRACE_COUNT_MAX)
        return TRACE_REQUEST.pack(member.short_address, ADDRESS.pack(self._own_short_address))

    def receive_result(self, gateway: int, message: bytes, now_s: float) -> None:
        """May raise `MalformedPacketError` or `struct.error`."""
        (target, result), content = TRACE_RESULT.unpack_from(message), message[TRACE_RESULT.size :]
        trace = self._traces.get(target)
        if trace is None or trace.answer:
            return
        if result == TraceResult.ROUTE:
            trace.routes[gateway] = [address for (address,) in ADDRESS.iter_unpack(content)]
            return
        report, links = parse_report(content)
        trace.gateway = gateway
        trace.answer = {
            "round_trip_s": round(now_s - trace.started_at_s, 1),
            "report": format_report(self._roster, report),
            "links": format_links(self._roster, {link.address: link.margin_db for link in links}),
        }

    def list_traces(self, table: HealthTable, now_s: float) -> list[dict[str, Any]]:
        """Return the latest trace of each target, the newest first."""
        return [self._format_trace(target, table, now_s) for target in reversed(self._traces)]

    def _format_trace(self, target: int, table: HealthTable, now_s: float) -> dict[str, Any]:
        trace, get_call_sign = self._traces[target], self._roster.get_call_sign
        route = trace.routes.get(trace.gateway) or next(iter(trace.routes.values()), [])
        hops = [
            {
                "call_sign": get_call_sign(address),
                "state": table.get_state(address, now_s),
                "margin_db": table.get_margin_db(previous, address, now_s),
            }
            for previous, address in zip([0, *route], route, strict=False)
        ]
        if trace.answer and len(hops) > 1:
            margins_db = {link["call_sign"]: link["margin_db"] for link in trace.answer["links"]}
            hops[-1]["margin_db"] = margins_db.get(hops[-2]["call_sign"], hops[-1]["margin_db"])
        return {
            "call_sign": get_call_sign(target),
            "state": trace.get_state(now_s),
            "age_s": round(now_s - trace.started_at_s),
            "hops": hops,
            "answer": trace.answer,
        }
