"""Which gateway serves each handheld: the one that heard it last. A change costs no airtime.

A gateway that hears a handheld which it does not serve attaches it, and tells the adjacent gateways. The
former server concedes and keeps a pointer to the new one. If such a batch is lost, two gateways serve the
handheld until one of them sends the age of its observation: when it comes online, or gets a retry.

A relay that joins a tree lists its handhelds, some of which may have left unheard. Such a claim fails if the
server reaches the handheld through another relay.

A packet that another gateway has relayed can arrive after that one's uplink has returned. The claim to that
gateway therefore names it as the listing relay, and fails if it is a new root with a route to the handheld.
"""

import math
from collections.abc import Iterable

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.core.radio_packet import Packet, PacketKind, is_for_outsider
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.peers.messages import RECENT_OBSERVATION_S, AttachmentBatch, Observation
from ridgemesh.gateway.ports import RadioPort
from ridgemesh.gateway.whitelist.entries import (
    LOCAL_LIFETIME_TICKS,
    REPLY_LIFETIME_TICKS,
    TICK_S,
    EntryKind,
    LocalEntry,
)
from ridgemesh.gateway.whitelist.handheld_cache import HandheldAttribute, HandheldCache
from ridgemesh.gateway.whitelist.tables import LOCAL_REFRESH_TICKS, Mention, MentionRefusedError, Whitelist

CONGESTED_BACKLOG_BYTES = 1500  # With the next two hops, this occupies the channel for over 36 s.

# Observations that are closer than the backbone's latency have no known order. The lower short address wins.
_TIE_S = 1.0
_LISTED_AGE_S = 5.0  # Lets the server answer a listing with a newer observation.
_BATCH_INTERVAL_PER_RECIPIENT_S = 0.05
_RETRY_DELAY_MIN_S = 10.0  # An earlier message belongs to the same burst.
_CONTACT_LIFETIME_S = (REPLY_LIFETIME_TICKS - 1) * TICK_S
_NON_STOCK_AGE_MAX_S = 0xFFFF  # It also stands for no such contact.
_OBSERVATION_DUE_MASK = LocalEntry(is_observation_due=True).encode()


class Attachments:
    def __init__(
        self, whitelist: Whitelist, channel: PeerChannel, cache: HandheldCache, radio: RadioPort
    ) -> None:
        self.radio = radio
        self.timer_s = math.inf
        self._whitelist = whitelist
        self._channel = channel
        self._cache = cache
        self._batch_allowed_s = -math.inf
        self._unlisted_ticks = 0  # The remaining lease of the last entry that the whitelist refused.

    def get_entry(self, short_address: int) -> LocalEntry | None:
        member = self._channel.roster.get_member(short_address)
        return self._whitelist.get_local(member.address) if member else None

    def is_served_without_entry(self, handheld: int) -> bool:
        """Return whether the radio's route admits members' packets, since the whitelist refuses entries."""
        return (
            self._unlisted_ticks > 0
            and self._channel.roster.get_role(handheld) is Role.HANDHELD
            and self.radio.has_route(handheld)
            and not self.get_entry(handheld)
        )

    def is_flash_optional(self, packet: Packet) -> bool:
        """Return whether a peer's replica may replace failed flash for the entries of `packet`."""
        return (
            packet.is_emergency
            and is_for_outsider(packet.kind, packet.destination)
            and self._channel.session.is_ready
            and bool(self._channel.list_peers())
        )

    def advance_tick(self, now_s: float) -> None:
        self._unlisted_ticks = max(self._unlisted_ticks - 1, 0)
        self.expire_outsider_contacts(now_s)

    def is_radio_congested(self) -> bool:
        return self.radio.queued_bytes > CONGESTED_BACKLOG_BYTES

    def record_observation(self, handheld: Member, packet: Packet, now_s: float) -> LocalEntry:
        """Store that the radio has delivered a `packet` that names `handheld`.

        May raise `MentionRefusedError`.
        """
        short_address, cache = handheld.short_address, self._cache
        entry = self._whitelist.get_local(handheld.address) or LocalEntry()
        is_claim = not entry.is_attached
        if is_claim and self._get_contact_age_s(short_address, now_s) <= _CONTACT_LIFETIME_S:
            entry.has_outsider_contact = True
            non_stock_age_s = self._get_non_stock_age_s(short_address, entry, now_s)
            entry.has_only_stock_contacts = non_stock_age_s > _CONTACT_LIFETIME_S
        listing_relay = packet.source if packet.source != short_address else 0
        unanswered_s = cache.get_age_s(HandheldAttribute.UNANSWERED_MESSAGE, short_address, now_s, 0)
        if is_claim or entry.lifetime_ticks <= LOCAL_LIFETIME_TICKS - LOCAL_REFRESH_TICKS:
            entry.lifetime_ticks = LOCAL_LIFETIME_TICKS
        if listing_relay and not (is_claim or unanswered_s) and entry.is_heard:
            self._update_entry(short_address, entry, now_s)  # The listing may replace lost updates.
            return entry
        # Senders repeat their packets after a batch, so a mere alternation between gateways causes none.
        if (
            packet.kind == PacketKind.ATTACH
            or (is_claim and self._get_age_s(short_address, entry, now_s) > TICK_S)
            or unanswered_s > RECENT_OBSERVATION_S
        ):
            self._schedule_observation(entry, now_s)
        entry.is_attached = entry.is_heard = True
        mention = Mention(EntryKind.LOCAL, handheld.address, entry)
        route_gateways = list(filter(self._channel.is_gateway, self.radio.list_route(short_address)[1:]))
        age_s = _LISTED_AGE_S if listing_relay or route_gateways else 0
        claim = AttachmentBatch([Observation(short_address, age_s)], listing_relay=listing_relay)
        try:
            self._whitelist.record_mentions(
                [mention], None, packet.is_emergency, now_s, self.is_flash_optional(packet)
            )
        except MentionRefusedError:
            self._unlisted_ticks = LOCAL_LIFETIME_TICKS
            is_update = packet.kind == PacketKind.ATTACH
            recipients = self._list_all_members() if is_update else self._channel.list_adjacent_gateways()
            self._send_claim(recipients, claim, route_gateways, now_s)
            raise
        cache.remove_attribute(HandheldAttribute.UNANSWERED_MESSAGE, short_address)
        cache.set_time(HandheldAttribute.OBSERVATION, short_address, now_s - age_s)
        if is_claim or packet.kind == PacketKind.ATTACH:
            cache.remove_attribute(HandheldAttribute.SERVING_GATEWAY, short_address)
            self._send_claim(self._channel.list_adjacent_gateways(), claim, route_gateways, now_s)
        reports_contact = (packet.kind, packet.payload) == (PacketKind.ATTACH, 2 * short_address.to_bytes(2))
        if reports_contact and not entry.has_outsider_contact:
            self.record_outsider_contact(handheld, entry, False, now_s)
        return entry

    def _send_claim(
        self, recipients: list[int], claim: AttachmentBatch, route_gateways: list[int], now_s: float
    ) -> None:
        for gateway in route_gateways:
            self._send_batch([gateway], claim._replace(listing_relay=gateway), now_s)
        self._send_batch([peer for peer in recipients if peer not in route_gateways], claim, now_s)

    def is_outdated_claim(self, handheld: int, batch: AttachmentBatch) -> bool:
        """Return whether a peer has heard `handheld` through this radio, which has since become a root."""
        is_relayed_here = batch.listing_relay == self._channel.own_short_address
        return is_relayed_here and self.radio.is_new_root and self.radio.get_working_relay(handheld) != 0

    def record_transmitted_message(self, handheld: int, entry: LocalEntry, now_s: float) -> None:
        """If the message is a retry, have any gateway that has heard `handheld` since correct this one."""
        unanswered_s = self._cache.get_age_s(HandheldAttribute.UNANSWERED_MESSAGE, handheld, now_s, -1)
        if unanswered_s < 0:
            self._cache.set_time(HandheldAttribute.UNANSWERED_MESSAGE, handheld, now_s)
        elif (
            unanswered_s > _RETRY_DELAY_MIN_S
            and self._get_age_s(handheld, entry, now_s) >= RECENT_OBSERVATION_S
        ):
            self._schedule_observation(entry, now_s)
            self._update_entry(handheld, entry, now_s)

    def record_server(self, handheld: int, entry: LocalEntry, server: int, now_s: float) -> None:
        entry.is_attached = server == self._channel.own_short_address
        if not entry.is_attached:
            entry.peer = server
            self._cache.set_value(HandheldAttribute.SERVING_GATEWAY, handheld, server)
        self._update_entry(handheld, entry, now_s)

    def is_stock_contact(self, mention: Mention, entry: LocalEntry) -> bool:
        """A link's packet names no address, so it may continue any contact of the handheld with `entry`."""
        if mention.kind == EntryKind.REMOTE:
            return self._cache.is_stock_address(mention.key)
        return entry.has_only_stock_contacts

    def record_outsider_contact(
        self, handheld: Member, entry: LocalEntry, is_stock: bool, now_s: float
    ) -> None:
        """Tell the adjacent gateways too, because the outsider's reply goes to the owner of the hub path."""
        self.store_outsider_contact(handheld, entry, 0, _NON_STOCK_AGE_MAX_S if is_stock else 0, now_s)
        peers = dict.fromkeys([*self._channel.list_adjacent_gateways(), entry.peer])
        self.send_outsider_contact(list(filter(None, peers)), handheld.short_address, now_s)

    def store_outsider_contact(
        self, handheld: Member, entry: LocalEntry | None, age_s: int, non_stock_age_s: int, now_s: float
    ) -> None:
        """Without an `entry`, only the cache keeps the contact, in case the handheld attaches here."""
        if age_s <= self._get_contact_age_s(handheld.short_address, now_s):
            self._cache.set_time(HandheldAttribute.OUTSIDER_CONTACT, handheld.short_address, now_s - age_s)
        is_stock_only = self._store_non_stock_age(handheld.short_address, entry, non_stock_age_s, now_s)
        if entry:
            entry.has_outsider_contact, entry.has_only_stock_contacts = True, is_stock_only
            self._update_entry(handheld.short_address, entry, now_s)

    def _store_non_stock_age(
        self, handheld: int, entry: LocalEntry | None, age_s: float, now_s: float
    ) -> bool:
        """Keep the lesser of `age_s` and the known age, and return whether that contact has expired."""
        age_s = min(age_s, self._get_non_stock_age_s(handheld, entry, now_s))
        self._cache.set_time(HandheldAttribute.NON_STOCK_CONTACT, handheld, now_s - age_s)
        return age_s > _CONTACT_LIFETIME_S

    def _get_non_stock_age_s(self, handheld: int, entry: LocalEntry | None, now_s: float) -> float:
        has_contact = entry and entry.has_outsider_contact and not entry.has_only_stock_contacts
        default_s = 0 if has_contact else math.inf
        age_s = self._cache.get_age_s(HandheldAttribute.NON_STOCK_CONTACT, handheld, now_s, default_s)
        return min(age_s, _NON_STOCK_AGE_MAX_S)

    def _get_contact_age_s(self, handheld: int, now_s: float) -> float:
        return self._cache.get_age_s(HandheldAttribute.OUTSIDER_CONTACT, handheld, now_s, math.inf)

    def expire_outsider_contacts(self, now_s: float) -> None:
        """A contact of unknown age, as after a restart, counts as made at `now_s`."""
        for handheld, entry in self._iterate_handhelds(LocalEntry(has_outsider_contact=True).encode()):
            age_s = self._cache.get_age_s(HandheldAttribute.OUTSIDER_CONTACT, handheld, now_s, 0)
            self._cache.set_time(HandheldAttribute.OUTSIDER_CONTACT, handheld, now_s - age_s)
            is_stock_only = self._store_non_stock_age(handheld, entry, math.inf, now_s)
            entry.has_outsider_contact = age_s <= _CONTACT_LIFETIME_S
            entry.has_only_stock_contacts = entry.has_outsider_contact and is_stock_only
            self._update_entry(handheld, entry, now_s)

    def renew_lease(self, owner: int, server: int, handheld: int, entry: LocalEntry, now_s: float) -> None:
        """Have the `owner` of the hub path forward outsiders' packets here for as long as `entry` lasts.

        The `server` to which it forwards now may still claim the handheld, so that one is told too.
        """
        observation = Observation(handheld, self._get_age_s(handheld, entry, now_s))
        peers = sorted({owner, server} - {0, self._channel.own_short_address})
        self._send_batch(peers, AttachmentBatch([observation], lease_ticks=entry.lifetime_ticks), now_s)

    def send_all_observations(self, has_come_online: bool, now_s: float) -> None:
        """Tell the other gateways, which answer with newer observations, and once online coordinators too."""
        recipients = self._list_all_members() if has_come_online else self._channel.list_peers()
        if (observations := self._take_observations(-1, now_s)) or has_come_online:
            self._send_batch(recipients, AttachmentBatch(observations, has_come_online), now_s)

    def answer_query(self, coordinator: int, now_s: float) -> None:
        """List the attached handhelds. None counts as recent, so the coordinator repeats no packet."""
        observations = [
            Observation(handheld, max(self._get_age_s(handheld, entry, now_s), 2 * RECENT_OBSERVATION_S))
            for handheld, entry in self._iterate_handhelds(LocalEntry(is_attached=True).encode())
        ]
        self._send_batch([coordinator], AttachmentBatch(observations), now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s:
            self.timer_s = math.inf
            if observations := self._take_observations(_OBSERVATION_DUE_MASK, now_s):
                recipients = self._list_all_members()
                self._batch_allowed_s = now_s + len(recipients) * _BATCH_INTERVAL_PER_RECIPIENT_S
                self._send_batch(recipients, AttachmentBatch(observations), now_s)

    def receive_batch(self, peer: int, batch: AttachmentBatch, is_online: bool, now_s: float) -> list[Packet]:
        """Concede the handhelds that `peer` has heard later, and answer with the observations of the others.

        An empty answer tells `peer` that the two gateways are adjacent. Routes stay unless `is_online`,
        because until then this radio may be the relay through which `peer` hears the handhelds.
        Return the packets that the radio had queued for the conceded ones.
        """
        was_adjacent = peer in self._channel.list_adjacent_gateways()
        shares_handheld = False
        newer_observations = []
        packets = []
        for observation in batch.observations:
            handheld, entry = observation.handheld, self.get_entry(observation.handheld)
            shares_handheld |= entry is not None
            has_own_route = self.is_outdated_claim(handheld, batch) or self._has_other_relay(handheld, batch)
            if entry and entry.is_attached and is_online and has_own_route:
                self._cache.set_time(HandheldAttribute.OBSERVATION, handheld, now_s)
            if entry is None:
                if (
                    is_online
                    and observation.is_recent
                    and self._channel.roster.get_role(handheld) is Role.HANDHELD
                ):
                    self._cache.remove_attribute(HandheldAttribute.SERVING_GATEWAY, handheld)
                    packets += self.radio.remove_route(handheld, now_s)  # A route can outlast the lease.
            elif entry.is_attached and not self._is_superseded(entry, peer, observation, now_s):
                newer_observations.append(Observation(handheld, self._get_age_s(handheld, entry, now_s)))
                if entry.has_outsider_contact and not observation.is_recent:  # `peer` may have been offline.
                    self.send_outsider_contact([peer], handheld, now_s)
            elif entry.is_attached or observation.is_recent or batch.lease_ticks:
                if entry.is_attached and entry.has_outsider_contact:
                    self.send_outsider_contact([peer], handheld, now_s)
                entry.lifetime_ticks = max(entry.lifetime_ticks, min(batch.lease_ticks, LOCAL_LIFETIME_TICKS))
                self.record_server(handheld, entry, peer, now_s)
                if is_online:
                    packets += self.radio.remove_route(handheld, now_s)
        if shares_handheld or batch == AttachmentBatch():
            self._channel.add_adjacent_gateway(peer)
        if newer_observations or (batch.has_come_online if was_adjacent else shares_handheld):
            self._send_batch([peer], AttachmentBatch(newer_observations), now_s)
        return packets

    def _has_other_relay(self, handheld: int, batch: AttachmentBatch) -> bool:
        relay = batch.listing_relay
        is_listing = relay not in (0, self._channel.own_short_address)
        return is_listing and self.radio.get_working_relay(handheld) not in (0, relay)

    def _is_superseded(self, entry: LocalEntry, peer: int, observation: Observation, now_s: float) -> bool:
        difference_s = self._get_age_s(observation.handheld, entry, now_s) - observation.age_s
        return difference_s > (-_TIE_S if peer < self._channel.own_short_address else _TIE_S)

    def _get_age_s(self, handheld: int, entry: LocalEntry, now_s: float) -> float:
        """Fall back on the lease. It stopped while the gateway was off, so a restored one is oldest."""
        age_ticks = LOCAL_LIFETIME_TICKS * (1 if entry.is_heard else 2) - entry.lifetime_ticks
        return self._cache.get_age_s(
            HandheldAttribute.OBSERVATION, handheld, now_s, RECENT_OBSERVATION_S + age_ticks * TICK_S
        )

    def _schedule_observation(self, entry: LocalEntry, now_s: float) -> None:
        entry.is_observation_due = True
        self.timer_s = max(now_s, self._batch_allowed_s)

    def _take_observations(self, mask: int, now_s: float) -> list[Observation]:
        observations = []
        for handheld, entry in self._iterate_handhelds(mask):
            if entry.is_observation_due:
                entry.is_observation_due = False
                self._update_entry(handheld, entry, now_s)
            if entry.is_attached:
                observations.append(Observation(handheld, self._get_age_s(handheld, entry, now_s)))
        return observations

    def _iterate_handhelds(self, mask: int) -> Iterable[tuple[int, LocalEntry]]:
        for address, entry in self._whitelist.iterate_locals(mask):
            if member := self._channel.roster.find_member(address):
                yield member.short_address, entry

    def _list_all_members(self) -> list[int]:
        return self._channel.list_peers() + self._channel.roster.list_short_addresses(Role.COORDINATOR)

    def _update_entry(self, handheld: int, entry: LocalEntry, now_s: float) -> None:
        address = self._channel.roster.read_record(handheld).address
        self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)

    def _send_batch(self, recipients: list[int], batch: AttachmentBatch, now_s: float) -> None:
        for content in batch.encode_messages():
            self._channel.send_to_members(recipients, MessageType.OBSERVATIONS, content, now_s)

    def send_outsider_contact(self, peers: list[int], handheld: int, now_s: float) -> None:
        age_s = self._cache.get_age_s(HandheldAttribute.OUTSIDER_CONTACT, handheld, now_s, 0)
        if age_s > _CONTACT_LIFETIME_S:
            return
        non_stock_age_s = self._get_non_stock_age_s(handheld, self.get_entry(handheld), now_s)
        content = handheld.to_bytes(2) + int(age_s).to_bytes(2) + int(non_stock_age_s).to_bytes(2)
        self._channel.send_to_members(peers, MessageType.OUTSIDER_CONTACT, content, now_s)
