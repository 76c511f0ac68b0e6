"""The live feed of positions, alerts and markers to TAK, as Cursor on Target events."""

import asyncio
import math
import socket
import time
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from ipaddress import ip_address
from operator import itemgetter
from pathlib import Path

from ridgemesh.core.errors import NotFoundError, StorageError
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.daemon.connection import disable_linger, get_socket, is_connection_stalled
from ridgemesh.daemon.feeds.alert_moves import AlertMover
from ridgemesh.daemon.feeds.cot import (
    STALE_AFTER_S,
    encode_alert,
    encode_marker,
    encode_marker_removal,
    encode_position,
    get_alert_uid,
    get_marker_uid,
    get_uid,
)
from ridgemesh.daemon.feeds.peer_events import PeerEvents
from ridgemesh.daemon.feeds.sources import POLL_INTERVAL_S, FeedArbiter, MemberPositions
from ridgemesh.daemon.feeds.tls import create_cot_context
from ridgemesh.daemon.reconnect import Reconnector, Streams, open_tcp_streams
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.incident.markers import MARKER_LIFETIME_S, list_markers, list_removed_marker_ids
from ridgemesh.incident.sos import SosAlert, SosService
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import InboxMessage, get_notice
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.feed_ends import read_ended_uids, write_ended_uids
from ridgemesh.messaging.store.positions import Position, list_track
from ridgemesh.node.config import NodeConfig, parse_tcp_address

COT_REFRESH_INTERVAL_S = 60
ISOLATION_DETECTION_S = 45.0  # A node takes the lease before it notices that its hub is silent.
PEER_REFRESH_TIMEOUT_S = 1.5 * COT_REFRESH_INTERVAL_S
COT_EVENT_GAP_S = 0.001  # Keeps a refresh from overflowing a UDP receiver or stalling the event loop.
ACKNOWLEDGED_ALERT_LIFETIME_S = 86_400
READ_SIZE_BYTES = 65_536
TLS_REJECTION_TIMEOUT_S = 2.0
# After a lost connection, a feed claims its lease only once the next has outlasted an event by this time.
LEASE_HOLD_DOWN_S = 15.0


class _StallError(ConnectionError):
    """A peer may forward instead, and the unsent events must not arrive after its newer ones."""


class CotFeed:
    """Sends everything on connecting, then each change, and repeats events every `COT_REFRESH_INTERVAL_S`."""

    def __init__(
        self, config: NodeConfig, node_directory: Path, messenger: Messenger, arbiter: FeedArbiter
    ) -> None:
        assert config.cot is not None
        self._config = config
        self._node_directory = node_directory
        self._arbiter = arbiter
        self._is_log_forwarded = self._has_lost_connection = False
        self._scheme, _, target = config.cot.partition("://")
        self._address = parse_tcp_address(target)
        self._positions = MemberPositions(messenger.context)
        self._context = messenger.context
        self._sos = SosService(messenger)
        self._connection = Reconnector(f"Cursor on Target feed {config.cot}")
        self._peer_events = PeerEvents()
        self._alert_mover = AlertMover(self._peer_events)
        self._applied_ends: set[str] = set()  # The uids that `_has_server_end` omitted in the last poll.
        self._stored_ends: set[str] = set()
        with suppress(StorageError):
            self._stored_ends = read_ended_uids(self._context.store)
        self._raised_at_s: dict[bytes, float] = {}  # By notice id: the steady time of its last open event.
        self._sent_count = 0
        self._alerts_without_position = 0

    async def maintain_connection(self) -> None:
        await self._connection.run_forever(self._serve_udp if self._scheme == "udp" else self._serve_tcp)

    def get_status(self) -> dict[str, object]:
        return self._connection.get_status() | {
            "sent_count": self._sent_count,
            "is_log_forwarded": self._is_log_forwarded,
            "private_sender_count": self._positions.count_private_senders(),
            "alerts_without_position": self._alerts_without_position,
        }

    async def _open_tls_streams(self) -> Streams:
        # The files are read for each connection, so a renewed certificate needs no restart.
        context = await asyncio.to_thread(create_cot_context, self._config, self._node_directory)
        server_name = self._config.cot_server_name
        return await open_tcp_streams(
            self._address, READ_SIZE_BYTES, ssl=context, server_hostname=server_name
        )

    async def _serve_tcp(self) -> None:
        is_tls = self._config.has_cot_tls
        reader, writer = await (
            self._open_tls_streams() if is_tls else open_tcp_streams(self._address, READ_SIZE_BYTES)
        )

        async def send_event(event: bytes) -> None:
            writer.write(self._alert_mover.encode_cancellation(event) + event)
            await writer.drain()

        async def read_input() -> None:  # A TAK server sends every client's events to every other.
            while data := await reader.read(READ_SIZE_BYTES):
                self._peer_events.receive_bytes(data, time.monotonic())
                await asyncio.sleep(0)

        try:
            if is_tls:
                # TLS 1.3 rejects a client certificate after the handshake. A rejected feed must not take
                # the lease from a coordinator whose feed works.
                with suppress(TimeoutError):
                    await asyncio.wait_for(read_input(), TLS_REJECTION_TIMEOUT_S)
                    raise ConnectionError(
                        "the server closed the connection; check feeds.cot_certificate_file"
                    )
            connection = get_socket(writer)
            host, port, *_ = connection.getpeername()
            # A private or loopback address means the same server only on the same computer.
            system = self._context.host
            scope = system.get_boot_id() if system and not ip_address(host).is_global else ""
            is_stalled = partial(is_connection_stalled, connection)
            await wait_for_first(
                [self._send_changes(send_event, f"cot {scope} {host} {port}", is_stalled), read_input()]
            )
        except _StallError:
            disable_linger(connection)
            raise
        finally:
            self._is_log_forwarded, self._has_lost_connection = False, True
            writer.transport.abort()

    async def _serve_udp(self) -> None:
        loop = asyncio.get_running_loop()
        family, *_, address = (await loop.getaddrinfo(*self._address, type=socket.SOCK_DGRAM))[0]
        with socket.socket(family, socket.SOCK_DGRAM) as sender:
            sender.setblocking(False)
            await self._send_changes(lambda event: loop.sock_sendto(sender, event, address), None)

    async def _send_changes(
        self,
        send_event: Callable[[bytes], Awaitable[object]],
        server_name: str | None,
        is_stalled: Callable[[], bool] = lambda: False,
    ) -> None:
        self._connection.mark_connected()
        for uid in self._stored_ends:
            self._peer_events.record_end(uid, time.monotonic())
        due_times_s: dict[Hashable, float] = {}
        working_from_s = math.inf if self._has_lost_connection else -math.inf
        while True:
            has_stalled = is_stalled()
            is_working = time.monotonic() > working_from_s and not has_stalled
            self._is_log_forwarded = self._arbiter.acquire_feed(server_name, is_working)
            if has_stalled and not self._is_log_forwarded:
                raise _StallError("the server acknowledges no data")
            now_s, events = time.monotonic(), self._list_events(server_name, is_working)
            self._save_applied_ends()
            due_times_s = {state: due_times_s.get(state, -math.inf) for state in events}
            # Changes precede repetitions, of which thousands can be due. The rest waits for the next poll.
            for state, due_s in sorted(due_times_s.items(), key=itemgetter(1)):
                if due_s > now_s:
                    break
                await send_event(events[state]())
                due_times_s[state] = now_s + COT_REFRESH_INTERVAL_S
                working_from_s = min(working_from_s, now_s + LEASE_HOLD_DOWN_S)
                self._sent_count += 1
                await asyncio.sleep(COT_EVENT_GAP_S)
                if time.monotonic() >= now_s + POLL_INTERVAL_S:
                    break
            await asyncio.sleep(now_s + POLL_INTERVAL_S - time.monotonic())

    def _save_applied_ends(self) -> None:
        """A restart must not undo a peer's cancellation. The next poll repeats a failed write."""
        if self._applied_ends != self._stored_ends:
            with suppress(StorageError):
                write_ended_uids(self._context.store, self._applied_ends)
                self._stored_ends = self._applied_ends

    def _list_events(
        self, server_name: str | None = None, is_working: bool = True
    ) -> dict[Hashable, Callable[[], bytes]]:
        """Return an encoder for each current event, alerts first, keyed by the state that it reports."""
        utc_s = time.time()
        positions = self._positions.read_positions()
        events: dict[Hashable, Callable[[], bytes]] = {}
        self._alerts_without_position, self._applied_ends = 0, set()
        assert self._context.roster is not None
        alerts = self._list_alerts()
        missed_alerts = self._list_missed_ends(alerts)
        for alert in alerts + missed_alerts:
            # A sender that was revoked with its radio still needs help, and its alert an end.
            if author := self._context.roster.find_record(self._sos.get_author(alert.message)):
                is_listed = alert.message.is_shared and author.address in positions
                fix = positions[author.address][1] if is_listed else self._find_fix(alert)
                notice = get_notice(alert.message)
                state = author, fix, notice.notice_id, notice.text, alert.end is not None
                is_shared = alert.message.is_shared and author.role is Role.HANDHELD
                if alert.end:  # From now on, this node's own log says whether the end is valid.
                    self._peer_events.forget_end(get_alert_uid(author, notice.notice_id))
                is_obsolete = not alert.end and self._is_alert_obsolete(author, notice.notice_id, fix)
                if is_shared:
                    is_forwarded = self._is_log_forwarded or alert in missed_alerts
                else:  # The holder of its lease may never get the end.
                    is_forwarded = bool(alert.end) or self._arbiter.acquire_item(
                        server_name, notice.notice_id, is_working
                    )
                if is_forwarded and not is_obsolete:
                    events[state] = partial(encode_alert, *state, utc_s)
                    if not alert.end:
                        self._raised_at_s[notice.notice_id] = self._context.clock.get_steady_s()
                self._alerts_without_position += fix is None
        for member, position in self._positions.list_forwarded_positions(self._is_log_forwarded):
            if utc_s < position.fixed_at_s + STALE_AFTER_S and not self._has_server_newer_fix(
                member, position
            ):
                events[position] = partial(encode_position, member, position)
        removed_ids = list_removed_marker_ids(
            self._context.store,
            self._context.identity.address,
            self._context.clock.get_steady_s() - STALE_AFTER_S,
        )
        for marker_id in removed_ids:
            events["removal", marker_id] = partial(encode_marker_removal, marker_id, utc_s)
        return events | self._list_marker_events(utc_s)

    def _has_server_end(self, uid: str) -> bool:
        """A node with a hub relies on the incident log, which no TAK client can forge."""
        end_s = self._peer_events.get_end_time_s(uid)
        if end_s is not None and (
            self._arbiter.is_isolated or time.monotonic() < end_s + ISOLATION_DETECTION_S
        ):
            self._applied_ends.add(uid)
        return uid in self._applied_ends

    def _has_server_newer_fix(self, member: Member, fix: Position) -> bool:
        point = fix.location.lat, fix.location.lon
        is_newer = self._peer_events.has_newer_point(get_uid(member), fix.fixed_at_s, point)
        return is_newer and self._arbiter.is_isolated

    def _is_alert_obsolete(self, author: Member, notice_id: bytes, fix: Position | None) -> bool:
        """Return whether a peer has ended the alert, or is repeating it at a newer position."""
        uid = get_alert_uid(author, notice_id)
        is_repeated = time.monotonic() < self._peer_events.get_reception_time_s(uid) + PEER_REFRESH_TIMEOUT_S
        return self._has_server_end(uid) or bool(
            is_repeated and fix and self._has_server_newer_fix(author, fix)
        )

    def _list_alerts(self) -> list[SosAlert]:
        oldest_s = self._context.clock.get_steady_s() - ACKNOWLEDGED_ALERT_LIFETIME_S
        return [
            alert
            for alert in self._sos.list_active_alerts()
            if alert.state == "open" or get_steady_time_s(alert.message) > oldest_s
        ] + self._sos.list_ended_alerts(STALE_AFTER_S)

    def _list_missed_ends(self, listed_alerts: list[SosAlert]) -> list[SosAlert]:
        """Return the alerts that this feed still has on the map, but that ended too long ago to be listed.

        No other coordinator repeats those cancellations, so they need no lease.
        """
        oldest_s = self._context.clock.get_steady_s() - STALE_AFTER_S
        self._raised_at_s = {key: time_s for key, time_s in self._raised_at_s.items() if time_s > oldest_s}
        listed_ids = {get_notice(alert.message).notice_id for alert in listed_alerts}
        alerts = []
        for notice_id in self._raised_at_s.keys() - listed_ids:
            with suppress(NotFoundError):  # Its row was damaged.
                alerts.append(self._sos.get_alert(notice_id))
        return [alert for alert in alerts if alert.end]

    def _find_fix(self, alert: SosAlert) -> Position | None:
        """Return the newest position for a private SOS, or of a sender that the feed does not list."""
        track = list_track(self._context.store, self._sos.get_author(alert.message), limit=1)
        return track[0] if track else self._get_fix(alert)

    def _get_fix(self, alert: SosAlert) -> Position | None:
        notice, author = get_notice(alert.message), self._sos.get_author(alert.message)
        fixed_at_s = alert.message.written_at_s - notice.fix_age_s
        return Position(author, notice.location, fixed_at_s) if notice.location else None

    def _list_marker_events(self, utc_s: float) -> dict[Hashable, Callable[[], bytes]]:
        context = self._context
        markers = list_markers(
            context.store, context.identity.address, utc_s - MARKER_LIFETIME_S, context.clock
        )
        return {
            marker_id: partial(encode_marker, author, marker_id, marker, created_at_s, utc_s)
            for marker_id, address, marker, created_at_s, message in markers
            if (author := context.find_member(address))
            and not self._has_server_end(get_marker_uid(marker_id))
            and (
                self._is_log_forwarded
                or not (message.is_to_command if isinstance(message, InboxMessage) else message.is_shared)
            )
        }
