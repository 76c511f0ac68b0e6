# The live feeds' rules for edge cases

These rules were in the reference, which now has only what an operator needs.

## TAK

TAK Server repeats the first event of an alert. Over TCP and TLS, an SOS that has moved by about 30 m is therefore cancelled and raised again in one write, which may sound a client's alarm. No real server was tested.
An alert needs a point on the map. An SOS from a member who has never sent a position is therefore a chat message (`b-t-f`) to "All Chat Rooms" that says "NO POSITION".
It becomes an alert when a position arrives. `hae` is always unknown, and the remarks give the altitude above sea level.
It reads the files for each connection, so a renewed certificate needs no restart.

## CalTopo

Each report is `GET {caltopo_url}/api/v1/position/report/{key}?id=CALL_SIGN&lat=&lng=`. It carries no time, so the node sends only a
member's newest fix, and only within 180 s of that fix. It retries after a connection failure or the statuses 429 and 5xx, and skips the fix after any other error. Other members' reports precede a retry.
If a fix looks too old when it arrives, or is dated after its arrival or in the future, the node compares it with the server's clock, from the `Date` header of `HEAD {caltopo_url}/`. If no member's fix is fresh even then, the status has an error and another coordinator takes over.
A slow clock still lets an old fix through if that request fails, or if the fix's delay is about the clock's error.

## Several coordinators

Coordinators whose feeds lead to the same server agree on one that forwards the incident log's items. Its status has `is_log_forwarded`. If that
coordinator, its disk or its feed fails, another takes over after about 12 s. For a TAK connection that fails silently, that time starts with the first event that it cannot send. A coordinator forwards none of those items while it fetches the log, nor for up to 45 s after its start while a peer's reply may be due. In a partition each side has a sender.
A coordinator forwards only the positions that were sent to `command`, so each one that takes over has the same newest fix. Its status has `private_sender_count`: the senders of the last 30 minutes that report to it by name instead.
Only a private SOS or marker needs no lease: its recipient forwards it, because no other coordinator has it.
A coordinator without a hub reads the other coordinators' events that the TAK server relays, and stops repeating what they have cancelled, removed or moved.
If it receives none, as with `udp://`, it repeats an SOS even after that has ended elsewhere.

The same server means the same CalTopo URL and key, or the same TCP address and port. A private or loopback address counts
only among nodes on one computer, because elsewhere it may be another server. A UDP feed cannot tell whether it works, so every one sends everything.
