# 19.111: a race in the test of two chained stock hubs

**Found by** the lead developer, a model, in a full CI run.

**How it showed.** `test_message_crosses_chain_of_two_hubs[stock]` did not get the stock client's announce in 30 s.

**Cause,** from the stock processes' logs. The client's path request reached the first hub between our announce and its relay. That hub answered the request, and deferred the relay.
The client then announced itself, and the hub relayed both announces in the same second. The second hub logged no path to the client, as its ingress limit of 3.5 announces a second predicts. Both hubs and the client were stock.

**Fix.** In this test the client sends no path request, and announces only once the relay of our announce has reached it. The timeout and the assertions are unchanged.

**Test.** The same test. The fault was in the rig, and the order among stock processes cannot be forced.
