# An outsider could not write first to an idle handheld for hours

**Found by.** The developer of the announce pacing, a model, who recorded it in `bursts-and-large-trees.md`.

**Symptom.** After a large district's power-on, the hub had no path until the gateway's slow round reached that handheld.

**Cause.** Nothing told the gateway that an outsider was waiting.

**Fix.** The built-in hub passes a request for an unknown path to the gateways, and the serving one asks that handheld first. A stock hub in
its default mode forwards no such request, and a faster round would bring back the jam that the pacing removed.

An announce needs the handheld's signature, but not its radio. Provisioning generates the key, so it now signs an anonymous announce with the emission time 0, and gives it to the gateways. A gateway that has no other announce 20 s after a
handheld has attached publishes that one. Two rules keep it cheap: the handheld's first own announce counts as no restart, and takes no second announce slot unless it has a call sign.

Writing these announces into each gateway's flash was rejected, because those of a region would evict the announces that the gateway uses.

**Still open.** A handheld that has joined with a card, or was provisioned by an earlier release or apart from its gateway, has no presigned announce there. If it has never announced itself and starts with a large district, it still waits for the round on a stock hub.
Only the handheld has its key, and only the hub sees the demand.

**Test.** `tests/gateway/paths/test_presigned_announces.py`, and `test_outsiders_path_request_fetches_the_announce_of_an_idle_handheld` in `test_outsider_paths.py`, simulated. The case of the latter with neither a forwarded request nor a presigned announce is an expected failure.
On real processes with rns 0.9.3 as the hub, six handhelds were patched to defer their announces, as they do in a large tree. With 0.4.0 a stock client had no path after 300 s. With this version it had one after 54 s, and its opportunistic and direct messages were delivered.

**Cost.** Every node with a tunnel gets the built-in hub's requests for unknown paths, at most five a second for each requester. A gateway's directory has 64 bytes more for each member.

The first version left a deferring handheld's public call sign unpublished until its next boot, because no gateway asked any more. Such a handheld now announces itself at a random time within 6 hours, or when it deals with an outsider (`test_deferred_call_sign.py`).

The tester of the gateway, a model, showed that a gateway which has lost its flash also falls back to the presigned announce, after the handheld has sent its own. A gateway now asks for the handheld's own whenever that one
looks up an outsider. [20.21](20-21-presigned-announce-hides-call-sign.md) covers an idle handheld.
