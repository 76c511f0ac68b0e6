# A TAK server's reset ended the coordinator

- **Found by** the tester of outsiders and connectors, a model, on real processes.
- **Symptom.** With a `tls://` feed, a reset in the loop turn that ended the 2 s wait for a rejection made the node exit with an `AttributeError`. A pause of 3 s made it certain.
- **Cause.** A closed TLS transport has no socket, and the feed retries only after an `OSError`. The keepalive settings after the handshake had the same mistake.
- **Fix.** Both get the socket from `get_socket`, which raises `ConnectionError`. Plain transports keep their socket object, whose methods already raise `OSError`.
- **Cost.** None.
- **Test.** `test_connection_that_closes_as_a_step_ends_is_a_connection_error` in `tests/daemon/feeds/test_tls.py`.
