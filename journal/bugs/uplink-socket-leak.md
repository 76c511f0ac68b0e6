# A cancelled connection to the hub stayed open

**Symptom.** In a run of 661 processes, the testbed dropped 119 MB of load for seven gateways, although each had received all of it. Each had a second connection that it never read, for about five minutes.

**Cause.** A stall at the boot let the connect timeout end in the same turn as the connection opened. In Python 3.11, `create_connection` with `happy_eyeballs_delay` leaves its attempts running when it is cancelled, and only a garbage collection closes their sockets.

**Fix.** `aiohappyeyeballs` opens the socket. `test_connection_that_is_closed_while_it_opens_leaves_no_socket` cancels after each of 12 turns, and 7 of them leaked before.
