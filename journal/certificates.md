# Certificates and one statement instead of a serial roster

## Problem

Every node applies every change of the roster in order, because each signature covers the whole roster that results. An hour after 200 additions (400 updates), 2 of 28 relays had them, and
messages on time had fallen to 79%. A new member's SOS took 17 minutes while its console said "Connected". Early grants, pages of revocations, batches, abandonments and spare roster files all exist to
bypass or repair that order. Short addresses are never reused, so a district ends at 8,000 members.

## The path

About 250 call sites read a `Roster`, and the timing of the two distributors (advertise, request, answer) is tuned for duty cycles, cells and overload. Neither is the problem.

| Option | Verdict |
| --- | --- |
| Certificates beside the serial roster, on by default, and the statement later | Rejected. Revoking a certified member would need a new kind of serial change, with its undo and merge, and all of that would be deleted a day later. |
| A new package with its own frames, timers and key schedule | Rejected. It repeats 700 tuned lines that stay correct. |
| Freeze the roster, and put certificates and the statement behind the same interfaces | **Chosen.** |

1. `roster.bin` stays as the signed list of the founding members, and never changes again. `CertifiedRoster` answers the same queries from it, the certificates and the statement.
2. A statement's number takes the place of the roster's number in the existing advertisements. `StatementUpdater` overrides what an update is, and inherits keys, grants, previews and alerts.
3. All of it is behind `RIDGEMESH_CERTIFICATES=1`, in subclasses. When the switch goes, each subclass absorbs its base class, and the overridden code is deleted. Nothing new is thrown away but the switch.

## What fails with the switch on

See below.
