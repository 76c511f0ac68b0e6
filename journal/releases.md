# What each release changed inside, and what it cost

The [changelog](../CHANGELOG.md) has the upgrade steps and the changes for programs. These are the other details of 8669a8f to 0.6.0.

## 0.6.0

### Formats and protocols in 0.6.0

| Change | Cost |
| --- | --- |
| After a coordinator's revocation, handhelds resend the messages of the last 72 hours that only it had proven. | In a simulated district at 2,500 messages an hour, 99.7% were on time instead of 99.9% meanwhile. An SOS that only the revoked coordinator had, and had closed, is open until someone acknowledges it. |
| A coordinator waits for the second copy also while it registers after an outage, and on an uplink that keeps reconnecting. | If only one of several coordinators runs and its uplink reconnects more often than every 32 s, its proofs and responses wait 64 s, and a proof that meets an outage up to 64 s more. An SOS is shown at once, but its proof took 75 s instead of 8 s, and a longer delay makes its sender alert its neighbors. A response waits up to 18 s for each hub that accepts connections but is silent. |
| A reopened SOS also reopens at the members that it names, and its end is broadcast without a second `sos close`. Another coordinator can take over those broadcasts. | A lease claim between coordinators every 3 s, for 6 hours after a reopening |
| A change of a team's members keeps the assignment of those who stay, even one that this coordinator has missed. A handheld reports any change that it ignores as older. | One message for each report. Of two coordinators' concurrent changes of members, either can prevail. |
| Coordinators agree on the reception time of a resent message, and of one that both logged in a partition. | With 2 to 20 coordinators, one more log entry for each message other than a routine position |
| A rebooted coordinator holds its earlier messages to handhelds until a gateway has told the mesh time. | Up to 16 s after the first gateway is heard. An SOS never waits. |
| A gateway filters a stock client's retries only while all of a handheld's contacts are stock clients, now also after a restart or a move. | A handheld with both kinds of contact gets every retry. A flash record gains a bit, and a peer message 2 bytes; 0.5.0 ignores both. |
| A gateway asks each idle handheld with a presigned path for its own announce. | One exchange for each, on an idle radio, at most every 30 s |
| A gateway with failed flash passes an emergency to a new outsider once a peer has stored the contact. | |
| Outsiders' replies follow handhelds whose gateway regains its uplink, and a restarted handheld still reports its moves. | |
| Handhelds and relays keep a direct message behind its link's handshake, so a direct emergency now reaches a stock client. | In simulation, the median direct emergency takes 1 to 12 s longer. A relay of 0.5.0 can still reorder the two. |
| A revoked handheld's request for the key is answered with the next roster update, so it learns of its revocation sooner. | |
| A handheld fetches the roster at once if its emergency is rejected for an outdated command key, or if its roster has no coordinator for it. | The airtime of those updates, sooner |
| A merge keeps the revoked relays and gateways of the abandoned history, so that a later merge cannot readmit them. | Two updates for each, and one key replacement |
| A coordinator tells its peers of each private fix that it has sent to CalTopo, and repeats that to a peer that connects within 180 s. | One datagram to each peer, and up to 64 at a connection |
| The built-in hub ignores a replayed tunnel packet, and tells its peers of each original. | Up to about 50 MB. A federated hub of 0.5.0 stays connected, but counts those messages as malformed. |

## 0.5.0

### Formats and protocols in 0.5.0

| Change | Cost |
| --- | --- |
| After each connection, a coordinator waits for every coordinator that it has not heard, so that a slow one gets its second copy. | If only one of several runs, its proofs and API responses wait until 32 s after it connects, or 64 s while its uplink keeps reconnecting. Messages are still shown and sent at once. On a slow or failing uplink, its feeds start up to 45 s after the node. |
| A shared order's failure waits for peers only as long as a proof does, and for an unverifiable proof only while that is under 10 minutes old. | |
| A closure that the SOS's sender has not proven is broadcast to the district, and so is the acknowledgement of a reopened SOS. | About 11 broadcasts in 6 hours. A handheld of 0.4.0 lists the closure even if it never had the SOS, and ignores the reopening. |
| Coordinators log their reception times of texts, markers and alerts until they agree. | Up to one more log entry for each such message and other coordinator |
| Gateways pass handhelds' broadcasts to coordinators, and a root without an uplink distributes a presence query. | One backbone packet for each broadcast |
| After a reboot, a node without a route fails no message by the wall clock until it can hear the mesh clock. | A message that did expire is reported later, at the latest when its lifetime ends by uptime. |
| A gateway gives a stock client's suspected retries no spare airtime, and outsiders' replies yield to handhelds' messages for 45 s in every 120 s. | A reply with the size of an unproven one can be up to 35 s late, or lost if it is sent only once. |
| A gateway with 16 or more accepted links has handhelds close finished ones. | The handhelds need this release. |
| An SOS's sender also sends its end to each handheld that acknowledged it. | One message to each such handheld |
| A gateway with a backlog ignores routine path requests until it has drained. | Under a duty cycle below 10%, members get no room beside outsiders' backlog. |
| A gateway tells its peers of each outsider's packet that it admits. | One short backbone packet to each other gateway |
| While hubs are not connected, packets for handhelds go to both. | Up to twice the airtime for those packets |
| Provisioning writes `announces.bin` into gateway directories, so that a hub learns an idle handheld without airtime. | 64 bytes a member. Existing directories lack the file. A handheld that defers its announce at a large power-on publishes a public call sign within 6 hours, or at its first contact with an outsider. |
| A handheld that is asked repeatedly for its announce looks up the hub's and supersedes it. | About 190 bytes on the radio |
| Relays and gateways reserve `state/roster.spare-0` and `-1`, and keep updating on a full disk. | Each has the roster's size plus 128 KiB. |
| Relays and gateways fetch over 42 revocations in pages, ahead of the roster. Keys spread between neighbors whose rosters differ. | Both neighbors need this release. |
| A handheld's SOS view always asks the browser for a position. | The browser stores the last one. |

## 0.4.0

### Formats and protocols in 0.4.0

| Change | Cost |
| --- | --- |
| The message database has schema 7, with a checksum for every row. It merges the SOS rows that 0.2.0 saved twice. | Earlier releases cannot open it. The migration of 500,000 messages takes 13 to 21 s. |
| A request waits for its second copy without the limit of 12 s. | Up to 90 s after a start on a slow uplink. If a slow peer is off, one start delays proofs and pending orders by up to 42 s. |
| A coordinator asks its peers before it fails a shared order. | The failure is 2 to 4 s late, or up to 32 s after a connection. With an unverifiable proof, it is 10 minutes late. |
| A coordinator sends an SOS's closure to the sender's team, and gateways keep the end of an SOS. | Up to 12 messages for each team |
| The mesh clock measures a node's time without power. | A backbone packet a minute between each coordinator and each gateway |
| A handheld whose group message stalls asks who is present. | One broadcast, and 15 bytes from each listed handheld that is on |
| While hubs are not connected, packets for outsiders go to both. A gateway whose hub has no coordinator relays through a neighbor that has one. | Up to twice the airtime for those packets |
| A gateway creates no whitelist entry without flash, and forwards members' packets without one. | With failed flash, it refuses even an emergency for a new outsider. |
| Collisions no longer use up the transmissions of an outsider's reply. | A flood behind a relay can take four transmissions of each admitted packet. |
| A gateway tests whether its neighbors hear it. | A probe every 10 minutes while it is idle and has no child relay |
| Revocations overtake additions, and apply on a full disk. Under a duty cycle, an update leaves more airtime to orders. | 120 additions then take 163 minutes instead of 149, in simulation. |
| The first message to a stock client goes out with both ciphers. | One more packet |
| A stranger's message creates no whitelist entry, and strangers' path requests cause only paced announces. | Behind a 0.3.0 gateway, a stranger's first message waits for one retry. |
| A coordinator without a hub repeats TAK events every minute again. | Over `udp://`, it raises an SOS that has ended elsewhere every minute instead of every 29. |
| A node returns to an earlier hub only once that answers a probe. | A probe every 5 s while it uses a later hub |
| A built-in hub's transport id includes `/etc/machine-id`. | It changes once, so downstream hubs need new announces. |

## 0.3.0

### Formats and protocols in 0.3.0

| Change | Cost |
| --- | --- |
| The message database has schema 6, with a checksum of each whole message. `state/` has two reserved files. | Earlier releases cannot open it, and the `sqlite3` shell cannot write its message tables. Checks and recoveries take about three times as long. |
| A gateway keeps every SOS copy on flash, in a file of the same size. | Its announce cache has 1,937 slots instead of 2,535. |
| Nodes agree on the age of each district key, and a key travels ahead of a long roster update. | The file `district.ages`. Once the roster has changed, nodes advertise it regularly. |
| While two coordinators are online, a message to `command` is proven, and an order confirmed, once both have saved it. The incident log has new kinds of entry. | One round trip between them. A request waits at most 12 s. |
| Members settle the order of messages by an exchange, instead of inferring a lost database from clocks. | A much delayed text's proof can take one more round trip. |
| The end of an SOS, and its copies for the team, are repeated for 6 hours. | About 17 broadcasts instead of 3 |
| Coordinators acknowledge health reports, and beacons state when no coordinator is reachable. | 4 bytes in such a beacon |
| A handheld's first announce identifies its process, and its updates state a recent contact with an outsider. | 2 bytes each |
| A text to an outsider first fetches that client's announce. | One round trip and about 200 bytes on the radio |
| Announce slots are 1.8 s apart instead of 1.34 s. | Outsiders behind other hubs learn 600 handhelds in 19 minutes instead of 14. |
| A gateway admits 32 s of a contact's unproven replies instead of 16 s, and up to 4,500 queued bytes instead of 3,000. | The first burst of a flood is twice as long. |
| A coordinator asks the gateways for their handhelds while a group message's copies wait. | Backbone packets only |
| The built-in hub drops announces over 1,000 bytes, and passes on requests for unknown paths. | |

## 0.2.0

### Protocols

| Protocol | Changes since 8669a8f |
| --- | --- |
| Radio frames | The headers, acknowledgements, beacons and frame key are new. Packets have an attempt id, and the address `1FFE` reaches every handheld in range. |
| Records | Routine texts and positions are abbreviated. Markers, answers, teams, SOS closures and SOS repetitions have records. A message for `command` is encrypted for the key in the roster, so there are no key requests. |
| Proofs | Handhelds and emergencies use BLS too. A duplicate gets the same BLS proof again, unless its variant bit requests Ed25519. A gateway also merges a proof into an aggregate that awaits its retry. |
| Member channel | `ALERT_COPY` and `TRACE` are new, and `RADIO` replaces `SCHEDULE`. A `busy` result has a retry delay, and `OBSERVATIONS` names the relay that listed the handhelds. The incident log has windowed requests, batch offers, and leases for the shared outbox. |
| Roster updates | An update can carry the key of `command` or a handheld's proof key, and relays send key previews. On the backbone, these messages now have the member channel's packet format. |
| LXMF over the radio | An outgoing packet omits its IV, and a refusal can say that the route was lost. |
| Hubs | Built-in hubs exchange federation messages, and send minority and loss warnings to ridgemesh nodes. |

### Radio

- Contention under congestion control replaces the schedule, so every supported modem has the same protocol.
  Frames are smaller, capacity is higher, and an overload or a burst of emergencies no longer collapses the channel.
- A large district asks for handhelds' announces slowly after power-on. With one gateway for 300 handhelds, it can take hours until an outsider can write first to an idle one.
- Two handhelds can exchange texts and SOS acknowledgements with no relay in range.
- A node limits its unconfirmed frames in an RNode or a plain TNC with a sliding window, to keep the modem's queue from overflowing.
- The link layer repairs a lost proof, so the outbox waits longer before it retries a message.
- A new district gives its lowest short addresses, which take one byte, to relays and coordinators. An existing district keeps its addresses.
- An overloaded gateway no longer drops replies. It tells a coordinator when to retry, and keeps room for outsiders' replies.
- The `meshcore:` driver supports LoRa boards with MeshCore's KISS modem firmware. It and the `rnode:` driver compute exact airtime, so
  they need no timing settings and keep the duty cycle, which defaults to 10% from 869.4 to 869.65 MHz. No hardware was run.

### Messages

- `command` is one party. Any online coordinator retries, expires and can resend its orders, call-outs and acknowledgements.
  Private messages are a separate conversation.
- A handheld repeats its SOS until it ends, and alerts its team and the handhelds in range if `command` gives no proof. `sos close` ends another member's SOS.
- Gateways keep an encrypted copy of each SOS, so a coordinator with an empty log shows it within seconds, even if its sender is off.
  After a gateway's restart, which erases its copies, handhelds repeat their open alerts at emergency priority.
- An order fails at its expiry even if its author is away. A revoked coordinator's pending orders fail at once, and another coordinator can resend them.
- A revoked node refuses to send, and a revoked coordinator reports its revocation. A team that is called out and never reports becomes overdue.
- A handheld's packet to an outsider is 16 bytes shorter on the radio, and an outsider waits longer before it repeats one to a handheld.
- A coordinator sends its long texts and call-outs to the other coordinators without waiting for their requests. The incident log has the new message `batch offer`.
- A node with a large message database starts at once, and checks the file in the background. An export fails at a damaged row.
- Automatic position reports slow down while the radio is congested.
- A routine position takes 14 to 18 bytes instead of 21, and a text 3 bytes fewer, with the same precision.
- A handheld proves a message with a 48-byte BLS signature instead of 65 bytes of Ed25519, if the roster lists its
  proof key. `py-arkworks-bls12381` replaces the dependency `pyblst`.

### Console

- Searchers and coordinators can send markers, a call-out takes answers and counts them, and a coordinator forms
  teams of the day with assignments. Each member has a last-heard time. The commands are `marker`, `team`, `group received` and `group answer`.
  In the API, a member's `team` is now its present one. `--location` also takes USNG/MGRS, UTM, and degrees and minutes; `utm` is a new dependency.
- The console shows one conversation with `command`, and labels private ones; the "Private" option is gone. A coordinator's Record tab has the incidents.
- A double click acknowledges one SOS, emergencies precede other banners, and an SOS is retried while the node does not respond.
- A text stays unread until it has been on screen. Received call-outs are listed. A message has the pending reason `no_radio` while the modem is disconnected.

### Operation

- Hubs federate, so nodes on different hubs can talk. If you run several, give each the whole list with `--peer`.
- A node that resumes after a pause, or whose hub resets the connection, no longer discards the packets in its socket.
- A packet for an outsider that is lost with a federated hub is repeated without waiting for its timeout.
- Requests, settings and scenarios are validated with the new dependency `msgspec`. Its errors read "FIELD is VALUE, expected ...".
- Tokens with microReticulum's padding are accepted, and the built-in hub keeps a link's mode bits.
- The TAK feed supports TLS with a client certificate.
- The incident log catches up over satellite uplinks, is `current` only once it has, and is not blocked by an entry that it cannot apply.
  Sent messages keep their written order after a late merge.
- A node starts on a damaged database or a full disk, unless a recovery or migration finds no space, and reports the sent messages that damage has cost. See Files.
- Texts, positions and log entries have checksums, so a text that changed on disk is shown with a warning.
- A UTF-8 spreadsheet with symbols such as ✓ is no longer misread as Western European Windows text.
- The command line omits an unknown altitude or accuracy, instead of printing 0 m.
- `export` no longer upgrades the database that it reads, and `--member` includes a call sign's replaced radios.
- An SOS without any position is a chat message in TAK, instead of an alert at 0, 0.
- A handheld that was upgraded from 8c54041 has its last position again, for its next SOS.
- New commands: `post` runs a command post with no internet, and
  `backup` and `restore` copy a running node. There is a systemd unit for the hub.
- A call-out that closely follows a revocation is shown as soon as the handheld has the new key, which its relay now sends unrequested.
- `ridgemesh incident` opens and closes incidents, searches and exports their timelines, and archives closed ones.
- A coordinator sees links with their margins on a map, battery levels and a banner for a dead relay or modem, and can trace any radio. `ridgemesh network` shows the same in a terminal.

### Testbed

- `sim`, `cluster`, `capacity`, `scenario` and `channel` take `--modem plain|meshcore|rnode`.
- On RNodes, handhelds and relays defer routine frames under congestion, so that they do not keep a gateway from transmitting its replies.
- The promise checker excuses a missing reply only if the gateway refused that very packet at a full queue. It also checks that a
  restarted gateway is online within 60 s, and that it keeps its contacts. The report's `replies` has the new outcome `deferred`.
- The report gives each role's transmit time and battery life, from the currents in `sim --battery`.
- `ridgemesh plan` turns a spreadsheet of sites and a GeoTIFF into a coverage page and a scenario.
- `capacity` accepts a scenario, and names the relay whose uplink would gain most. That doubles its run time; `--uplink-candidates 0` skips it.
- `--extra-uplinks N` generates a district with more gateways.
- A report lists handhelds without a link as the neighborhood `(no link)`, instead of omitting them.
- `sim`, `cluster` and `capacity` refuse an output file that is also their scenario, and keep an earlier output if the scenario is invalid.

## 8669a8f

### Radio

- Routing and channel access are new, and work while links fade and teams walk. See Performance.
  On links that never vary, the capacity is lower than before.
- Emergencies preempt the schedule.
- A reply returns through the gateway that last heard the handheld, without waiting for an announce.
- Gateways merge coordinators' proofs for one cell into one signature. This adds the dependency `pyblst`.
- Replies from contacted outsiders use spare airtime, and a flooded handheld opens a link for them.

### Messages

- The recipient `command` stands for any coordinator, and is the default for an SOS and for positions.
- Coordinators share one incident log, and catch up after an absence. Conversations and `GET /groups` include
  other coordinators' items, with `sent_by`. Coordinators with the same TCP or CalTopo feed choose one sender.
- A call-out is broadcast again after 10, 30 and 70 minutes while 30 or more handhelds have not proven it.
- A conversation is in the order in which it was written, and marks late arrivals. A wrong clock changes no order or expiry.
- A text goes ahead of queued positions.
- Message ids are salted, so a proof confirms no guess of the content. Gateways and coordinators encrypt their channel pairwise.
- Strangers may store 8 MiB a day, cannot fill the disk, and appear on no map.
- A damaged database is recovered, and the original is kept as `messages.sqlite.damaged-N`.

### Operation

- New commands: `district install`, `remove-secrets`, `backup` and `merge`.
- `membership.alerts` reports forked rosters and duplicate devices. Health has the states `no_modem` and `unconfirmed`.
- A restarted node keeps its port, and the console reconnects and keeps its drafts.
- `inbox` streams its output. Exports include points of interest. `--team` can be repeated.

### Testbed

- `scenario` and `capacity` have `--fading` and `--field`. Scenarios accept `fading`, directional links and `extra_preamble_s`.
- `roofline` honors directional links. Traces have `received` records and `control_s`.
