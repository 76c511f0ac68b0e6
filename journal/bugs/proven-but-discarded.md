# A notice was proven but discarded

Promise 1 broke in two reported ways. A handheld proved a change of its team's members that it had not saved, and it proved a second acknowledgement of its SOS and dropped it.

**Cause.** A resend has a new message id, so the inbox needs a second test for duplicates. For a text, that test was the sender, the creation time, the sequence and the whole content.
For a notice, it was only the kind, the notice id and the text, with one exception for SOS answers and another for team reports. A notice id identifies a message only if it was drawn for it.
That of an acknowledgement, a cancellation, a closure or a marker's removal names another message, and that of a list of members was derived from 8 bits of a checksum.

**The same kind,** found by varying each field of each kind of notice:

- A notice that differed only in its team, its position or the age of its fix.
- A second cancellation, closure or removal with an equal text, as after a restore.
- The position of an SOS, if a copy without one had arrived first.
- A merge of two databases took two different answers for one if they had the same row id.

**Fix.** `find_other_copy` is the one test, for every content: the same sender, the same full content, and the same written message. That is the same creation time and sequence, or the same id for the three kinds
that draw one. An SOS may be saved in parts, because a repetition is truncated, and the row keeps the whole. The two priorities of a cancellation are now copies of one written message, which they were not.

**Rejected:** the message id alone. It would show each resend twice, and an SOS once for each of its paths.

**What remains.** The sequence has 11 bits. A sender that restarts and writes the same content to the same recipient with the same creation second has a chance of 1 in 2,048 to repeat it.
The whole order key would not do, because a sender raises it after it has lost its database.

Tests: `tests/messaging/delivery/test_notice_copies.py`.
