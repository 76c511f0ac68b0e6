# Texts that waited for a second copy held up an SOS

**Found by** the tester of the console fixes, a model, by reading the code. The test reproduced it in Chromium.

**Symptom.** At a coordinator whose peer was slow, texts in two conversations took all of the browser's six connections. The page could neither send nor show an SOS until one ended or timed out. A fourth text of one conversation waited too, even an emergency.

**Cause.** Each response waited for the second copy on an open connection. The limit of three open requests applied to each conversation, and not to buttons or other tabs.

**Fix.** The console sends `Prefer: respond-async`. After 0.25 s the node answers with status 202, and the page polls for the confirmation. A text stays unconfirmed until then. One limit for the whole page was rejected: it would delay new orders, and tabs cannot share it.

**Cost.** One more route. Each waiting request polls twice a second.

**Tests.** `tests/console/test_second_copy_wait.py`, with a real node whose wait for a second copy is forced.
