# Dead event streams stayed open, and clients got the wrong error

- **Found by** the tester of the clients, a model.
- **Symptom.** Sixteen unreachable clients blocked new event streams. A request at a shutdown raised `StorageError`, and a POST beyond the connection limit `ResponseLostError`. A 1 MB body got a reset instead of 413.
- **Cause.** Small writes to an unreachable client succeed. A connection that was accepted before the stop was served after the database had closed. Closing a socket with unread input resets it.
- **Fix.** Connections have a `TCP_USER_TIMEOUT` of 30 s. A stopped server dispatches nothing. After a refusal, it discards input for up to 2 s.
- **Test.** `tests/daemon/api/test_request_limits.py`.
- **Cost.** Up to 64 refused connections stay open for 2 s.
