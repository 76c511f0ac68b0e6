# The incident's record

## Problem

A search must end in a record, and tracking 600 members every 10 minutes adds 31 million rows a year to each coordinator. Rows cannot
simply be deleted: peers would see a different digest and send them again, and the inbox is also the duplicate filter.

## What an incident is

Tagging each message with an incident would cost airtime, and the first SOS precedes the opening. An incident is therefore a period, and can be
backdated. The period applies to the time of reception, because a handheld whose clock is a day slow would otherwise vanish from the record.

## Archives

Only the last option was built.

| Option | Why not |
| --- | --- |
| A replicated entry that makes every coordinator delete the period and recompute its digests | It frees all the space. But one captured coordinator could erase everyone's tracks, and a retried report would be shown again. Coordinators also log the same report at different times, so they would disagree at the period's ends. |
| A new log for each incident | Reports arrive with no incident open, and both sides of a partition can open one. |
| Each coordinator empties the bodies of its own log rows, and deletes its inbox rows | Chosen. Digests, cursors and the duplicate filter keep working, and no peer loses anything. The keys remain, so growth slows and does not stop. |

An emptied row is sent to peers as its key. Such a key suppresses only a routine position, never a text or an SOS that arrives by radio.

The timeline scans the inbox, since an index by time would add to every position's cost. The API therefore reads it in a thread.
