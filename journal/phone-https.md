# HTTPS for phones

**Problem.** A browser gives no position to a plain HTTP page, so an SOS from a phone had none unless its handheld had its own receiver. There is no internet in the field, and so no public certificate.

| Option | Result |
| --- | --- |
| A self-signed certificate on each node | Rejected: a warning to click through for every handheld, which teaches people to ignore it. |
| A district root for all private addresses | Rejected: it could vouch for a searcher's home router. |
| A root key in the district directory | Rejected: one more secret for backups and merges. It is derived from the authority's key, and signed deterministically, so that its fingerprint never changes. |
| HTTPS on `console.listen` whenever a certificate exists | Rejected: it would break existing links, and a phone needs plain HTTP to fetch the root. |
| **A root for 10.42.0.1 and `ridgemesh.internal`, and a second listener** | Built. OpenSSL refuses the root key's certificates for other names and addresses. So did Chromium with the root installed, for another name, in one manual check. |

All hotspots share one address, so any handheld's certificate is valid at any other's. A name for each node avoids that, but needs a DNS server on each handheld. It is an option.

The handshake starts inside the request handler, and not in the listener. The listener would accept any number of unfinished handshakes, outside the limit of 64 connections.

The page uploads its fix with the host's uptime, as an SOS already did, so no clock affects its age. gpsd and the phone feed one reporter, which keeps one interval for both.
Sharing is off until the user turns it on, because the permission that an SOS asks for is no consent to be tracked.
