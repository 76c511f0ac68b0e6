# A handheld took another frame's acknowledgement for its own

**Found by:** an earlier simulation by a model (`dense-stability.md`)

**Symptom:** In one power-on, 2 of 600 handhelds stayed unregistered.

**Cause:** Frame ids have 16 bits, and a packet kept three of them through a backoff of up to 300 s.

**Fix:** The ids of a waiting packet expire after 70 s, the lifetime of an acknowledgement. A match within those 70 s remains possible.

**Test:** `tests/radio/routing/test_registration.py`, `test_acknowledgement_matches_only_a_recent_frame`. Simulated only.

**Cost:** A later acknowledgement costs one more attempt.
