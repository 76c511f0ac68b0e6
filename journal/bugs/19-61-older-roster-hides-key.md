# A handheld took no key from a relay with an older roster

- **Found by** the fixer of the network, a model, in the records of the final tester of 0.4.0. Handhelds that had overheard a long update lacked the key for ten minutes, although their relay had it.
- **Symptom.** On an idle simulated channel, after 120 additions, the handheld got the key after 39 to 44 minutes. Its relay switches to that key after 30.
- **Cause.** Versions were compared by roster number first. The handheld did not count as behind, and the relay would not have answered it.
- **Fix.** A radio also requests a key from a neighbor whose older roster lists it. The neighbor answers by the usual rule, so a revoked device gets nothing.
- **Cost.** Both nodes need the new release. A relay of 0.4.0 leaves these requests unanswered until its roster has caught up.
- **Test.** `tests/node/updates/test_key_behind_roster.py`. On real processes, after 40 additions, the handheld had the key in 28 and 106 s. With 0.4.0 it had none after 900 s, in two runs.
