# 20.20: a contact's only copy of a reply was dropped as a stock client's retry

**Found by** the tester of the gateway, a model, on real processes. It was a regression of [19.25](19-25-stock-retries-crowd-out-replies.md).

**How it showed.** A handheld wrote to an outsider that sends each reply once, and then to a stock client. One of the first outsider's 8 to 12 replies of one size was dropped as `replayed`, in two of three runs.

**Cause.** A packet does not name its sender, and the handheld's latest lookup turned the retry filter on for all its contacts.

**Fix.** The filter is on only while every contact of the last 30 minutes is a known stock client. The gateway caches the addresses whose path response had a ratchet, and any other address counts as non-stock.
The result is a durable bit of the handheld's entry, `has_only_stock_contacts`. The report of a contact to the peers carries the age of the latest non-stock one. Where two records disagree, or one is from 0.5.0, the filter is off.
It therefore also works after a restart and at a path's owner, where 0.5.0 had it off.

Deferring the suspected copies was rejected on paper. Nothing tells the gateway that one was a copy, so it would send all five in the end, and they would fill the relays' queues as before 19.25.

**Cost.** A handheld with both kinds of contact gets every retry of its stock clients, as with 0.4.0, which can overload a long route (`test_retries_of_a_stock_contact_get_no_spare_airtime_beside_another_contact`, an expected failure).
The gateway sees the same packets as in the regression test, so no gateway passes both. A stock client also counts as non-stock if it is written to without a lookup at that gateway since its boot, as with a position report or an emergency.
The bit takes 76 bytes of the arena, from the radio's unused reserve, and the last free bit of a flash record. The peers' message has 2 bytes more. Release 0.5.0 ignores both.

**Test.** `tests/gateway/forwarding/test_stock_retries.py`, simulated. Nine of its cases fail with 0.5.0. On real processes, the finder's script showed 12 of 12 replies in two runs, and 11 with 0.5.0.
The script of 19.25 still showed 8 of 8.
