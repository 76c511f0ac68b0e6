# Diagnosis from a coordinator

## Problem

A dead relay had to raise a visible alert within 5 minutes, and a coordinator needed links, margins, batteries and a trace, at almost no airtime.

## Detecting a dead relay

Every relay used to monitor its six best neighbors passively, and waited until link loss could no longer explain a silence. Now only the parent
monitors a relay, and probes it after 135 s. A relay that moves reports its new parent, so that the old one's notice is ignored.

`benchmarks/health.py`, simulated with `--field` on a draft of the contention radio, one run each:

| Monitor | Seed, messages/h | Delays of four alerts (s) | False alerts in 30 minutes | Health share of airtime |
| --- | --- | --- | --- | --- |
| passive | 1, 2,000 | 595, 485, 225, 245 | 0 | 0.80% |
| passive | 2, 2,000 | 245, 605, 725, 350 | 0 | 0.58% |
| probing | 1, 2,000 | 220, 220, 235, 220 | 0 | 1.15% |
| probing | 2, 2,000 | 220, 200, 220, 215 | 0 | 0.92% |
| probing | 3, 4,000 | 235, 225, 220, 210 | 0 | 0.53% |

The added 0.35% of airtime covers the probes, the reports after a move and three more bytes in each report; they were not measured apart.
On the finished radio, the same three runs gave delays of 110 to 235 s, no false alert, and 0.97%, 0.91% and 0.48% of airtime.
The first table of 12 children did not fit a gateway's arena, so it has eight entries of 9 bytes.

## Positions and links

Positions in reports would cost 6 bytes each, and a restarted coordinator would wait for them. They come from the planning spreadsheet instead.
A relay reports only the margin of its parent. Gateways report all of theirs over the backbone, and a trace fetches a relay's others.

A trace that each hop extends would need code in the forwarder. The gateway already knows the route, so it returns that and sends one probe.
