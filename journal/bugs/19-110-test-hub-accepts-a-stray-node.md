# 19.110: a test's hub served another test's node

**Found by** the lead developer, a model, in a full CI run on a machine with many other node processes.

**How it showed.** `test_full_tables_and_flood_grow_no_memory_and_change_no_entry` waited 120 s for its gateway to come online. The gateway's log showed a new hub connection after 18 s, its silence timeout, and five in the next 100 s.

**Cause,** inferred, since the failed run did not record the peer. The test's hub serves only its first connection. A node whose hub has stopped keeps retrying that port, and the kernel can give the port to another listener.
With a planted connection ahead of the gateway's, the log was the same.

**Fix.** That hub listens on 127.0.0.2, where no other test's node connects. The planted connection is then refused, and the gateway comes online. No limit or assertion changed.
Other tests that accept one connection on 127.0.0.1 are open to the same accident, which has not been seen in them.

**Test.** The same test, in `tests/daemon/test_burst.py`. The fault was in the rig, so the product has no regression test for it.
