# An order was confirmed with one copy during a registration

- **Found by** a model, from the code, and then shown on real processes.
- **Symptom.** After an outage, with an uplink delay of 1 s, the status said that the hub was connected. An order was confirmed after 0.02 s. Its author was killed, and the online peer never had the order.
- **Cause.** The wait for peers covered the time from the TCP connection to the registration only in the first 5 s after a start. After an outage it began with the registration's end.
- **Fix.** It covers every registration, for up to 45 s or until that connection ends. The same run then confirmed the order after 7.2 s, and the peer had it.
- **Cost.** If the roster has several coordinators and a hub accepts connections without answering, a response waits until the node gives that connection up, which is 18 s for each silent hub. The order could not be sent in that time anyway.
- **Test.** `test_order_during_the_registration_after_an_outage_waits_for_the_online_peer` in `tests/incident/streams/test_second_copies.py`, simulated.
