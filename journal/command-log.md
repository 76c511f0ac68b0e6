# The log of `command`

## Problem

With 20 coordinators, one message to `command` costs 222 kB at the hub, because every coordinator saves, signs and answers it, logs its own reception time, and tells every peer.
A shift that does not overlap the last one starts with no incident.

The stream log replaces that design. It is being built behind `RIDGEMESH_STREAM_LOG=1`.
