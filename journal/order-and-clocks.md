# Written order, expiry and liveness with wrong clocks

## Problem

Conversations were in order of arrival, so a retried "Send the helicopter" appeared after "Cancel the helicopter". Positions
were ordered by the sender's time, capped at the reception, so a slow clock at either end left an old fix as the marker. A
restart with the clock a day ahead failed an SOS of 62 s, and a slow clock made a team inactive instead of overdue.

## Order

The 99 bits of the usual position record are full. Only the last option was built.

| Option | Added bytes | Why not |
| --- | --- | --- |
| Sort by the sender's time | 0 | Wrong for as long as a clock that was set back needs to catch up. |
| Never let the creation time decrease | 0 | After one boot in the year 2037, no message would have its real time again. |
| A message counter | 1 or 2 on every position | It restarts with an empty disk, and wraps. |
| The message's age in each attempt | 3 on retries | Retries would differ, so queues could not merge them. |
| Deliver in order | 0 | One lost message would block an emergency. |
| A key that never decreases, sent only when it differs from the time and sequence | 0; 7 while the clock is behind | Chosen. |

A sender that loses its disk while its clock is behind restarts from a lower key, and its marker would freeze. The first idea
was to let the recipient treat any large step back as a restart. That misfires in a common case: a handheld boots in 1970,
gets GPS time, and then delivers its backlog. Only the sender knows whether a message is old, so each attempt says so, in a
label that the tag covers but that is not transmitted. It costs a factor of three in forgery resistance, and a retry's bytes
change once, after ten minutes.

A resend has a new id, because failed is final, but the time and key of its original. The recipient recognizes it by those.

## Expiry

From its own clock alone, a node cannot tell a day without power from a clock that is a day ahead. The kernel's boot id and
uptime settle it for a restart of the process. For a reboot, the options were:

| Option | Consequence |
| --- | --- |
| Trust the wall clock | An SOS fails with no further attempt. |
| Trust it, after a grace period of some minutes | An SOS from outside coverage still fails hours early. |
| Count only measured time (chosen) | A device that was off for a week sends what was pending. The recipient sees the original date. |

## Liveness

A prompt message counts at its reception, whatever its timestamp. Overdue needs only one clock, because a false alarm is the
safe error. Inactive silences the alarm, so it needs 72 hours on the steady clock, or on the wall clocks of two nodes.

The time of a prompt *fix* is not replaced by its reception: a recipient that was suspended would show an old fix as fresh.

## Cost

Three alternating runs of the store and messenger in one process, with 500,000 stored messages (131 MiB) and 6,000 members, on a
busy machine, in ms. They include the salted ids, which need a key exchange per member of a group.

| Operation | Before | After |
| --- | --- | --- |
| Save 200 received messages | 144, 154, 200 | 180, 201, 191 |
| Submit 200 messages | 142, 168, 209 | 192, 190, 216 |
| A group message to everyone | 1,126, 1,294, 1,051 | 1,770, 1,672, 1,655 |
| The last hour of the longest track | 1, 2, 1 | 34, 33, 23 |
| The page check at each start | none | 660, 612, 465 |
| The upgrade to schema 3, with that check | none | 2,231, 1,808, 1,945 |

## Order by sequence alone

**Problem.** The design asks for order from each author's incarnation and sequence, with concurrent orders shown as concurrent. That would delete `order_recovery.py` and `key_ages.py`.
Four expected failures remain, and all four are between two coordinators of which neither had seen the other's order. This is an analysis of the code and its tests; nothing was built.

| Option | Result |
| --- | --- |
| List concurrent orders by arrival | It passes the four, but an order that waited at a coordinator without an uplink then follows its own countermand, also with correct clocks. That case is far more common, and passing tests require the opposite. |
| List them by key, with no round trip | A countermand from a slower clock stays before its order. Passing tests require the opposite too. |
| Any other rule at the recipient | `test_delayed_order_stays_older_with_the_clock_readings_of_the_expected_failure` has the same observations as one expected failure and the reverse order, so no rule passes both. |
| Each order names the unproven orders that its author had seen | Exact for one recipient, and usually free. A broadcast would have to name the pending orders of all 600. |
| An incarnation in each record, for a lost database | 2 to 3 bytes on each first contact, and it does not detect a disk that is copied back, which today's exchange does. |
| **Keep the order, and mark what is concurrent** | The next step. It deletes nothing. |

Detection needs no bytes. A key exceeds all that its author has seen, so the author of the higher key finds the conflict: a peer's order to the same recipient arrives with a lower key, and is no resend.
That coordinator can write a versioned record for the pair, which the console shows and the handheld receives. Two questions are open.
A new coordinator that writes before its history has arrived would mark every earlier order. And an order status withholds the proof for a round trip, which through a carrier can take hours.
