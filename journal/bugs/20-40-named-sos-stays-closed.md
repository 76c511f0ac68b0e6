# A live SOS stayed closed at a named coordinator that had not closed it

- **Found by** the tester of the recorded history, a model, on real processes.
- **Symptom.** An SOS named two coordinators. One closed it, the closure failed, and the sender returned. It reopened only at that one, and the other ignored even the reopening. Likewise, a coordinator showed its own SOS as closed by a closure that had failed, while it kept repeating it.
- **Cause.** Only a copy in the outbox could lapse, and a private closure is only in the peer's inbox. A node also never counts as having heard itself.
- **Fix.** A received closure lapses when its author reopens the SOS, or when the SOS is repeated after the closure's 6 hours, because a sender that has a closure repeats nothing. A text is no such evidence, as the closure may have been delivered. The first 10 minutes after the closure's arrival do not count, so a wrong clock and a crossing repetition reopen nothing. This also covers a named handheld (bug 3.9). A later closure by another coordinator counts again. A failed answer to a node's own SOS always lapses.
- **Cost.** One counter for each lapsed closure.
- **Test.** `test_named_coordinator_reopens_an_sos_without_the_author_of_its_closure` and the three that follow it in `tests/incident/test_sos_ends.py`. The tester's script passes on real processes, and so does the case of a coordinator's own SOS.
- **Still open** (`failed_private_acknowledgement`). If the failed answer is an acknowledgement, the other named coordinator keeps `acknowledged`. The sender repeats the SOS either way, and only the acknowledgement's author sees it fail. The SOS stays active there, and acknowledging it there too reaches the sender.
