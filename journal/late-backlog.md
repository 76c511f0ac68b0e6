# New messages pass a backlog that is already late

**Problem.** An overloaded channel served its senders in order, so every message was late for as long as the backlog lasted. Ten minutes after an overload, 41% and 73% of two districts' new messages were on time.

**Decision.** A handheld's outbox makes overdue messages wait in proportion to their age while a relay in range is overloaded. No message is discarded, and the waits end before the first expiry.
