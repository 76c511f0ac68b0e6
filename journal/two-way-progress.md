# Coordinators' messages leave room for upward ones

**Problem.** In contention, a gateway takes no routine message while 1,000 bytes are queued, but deferred coordinators only from 1,500.
When they sent more than the channel carried, each transmission was replaced at once, and no routine message to a coordinator was proven at all.

**Decision.** Once coordinators' messages have met a full queue for 60 s, all of them share 250 bytes of it, until none has been deferred for 60 s.
Upward messages are then limited by their own proofs, and downward ones by their own backlog. A deferral still needs 400 queued bytes, as promise 5 is checked.
A cell is full only from 1,800 bytes, so the rule is off there.
