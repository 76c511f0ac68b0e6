# A node with a full disk ignored a revocation

- **Found by** the last tester of recorded histories, a model, on real processes.
- **Symptom.** A coordinator kept the old roster, took over the revoked author's order, and a handheld showed it. A relay or gateway did the same, and was cut off when the old key was retired.
- **Cause.** A node applied a roster update or a key only once it had saved it.
- **Fix.** `MembershipWriter` applies the change in memory, and repeats the write every 30 s. A node that restarts before then catches up as if it had been off. `publish` spreads such a change, but exits with an error.
  A roster in memory would exceed the state budget of a relay or gateway. These request an early grant instead, and so get the key and [refuse the revoked members](17-21-large-update.md).
  On real processes, a gateway and a coordinator had a full file system. With 0.3.0 the handheld showed the order. With the fix it did not, also after a restart of that coordinator, and both saved the roster once they had space.
- **Test.** `tests/node/updates/test_unsaved_revocation.py`, simulated.
- **Later.** A relay or gateway with a full disk still passed no roster on, and refused added members. It now preallocates two files at each start and after each saved roster.
  A roster that it cannot save overwrites the unused one in place, and is mapped from there, so it stays outside the state budget. The save is repeated as at any other node.
  Deleting a reserve to make room was rejected: another program can take the space, and a file system that root has filled gives none back. A table of patches over the saved roster was rejected too, because 2 KiB of the budget would hold only about eight additions.
  On real processes, with a gateway on a full file system, a handheld had the roster after 44 s, and an added one delivered a text in 8 s. With 0.4.0, neither happened within 150 s.
  `test_router_with_a_full_disk_accepts_additions_and_forwards_the_roster` shows it in the simulator.
- **Cost.** Twice the roster's size plus 256 KiB on the disk of each relay and gateway.
- **Open.** The earlier behavior remains where even that write fails: on a read-only disk, on a copy-on-write file system, if the disk was full at every start of this release, or after about 300 additions without a save.
  `test_relay_whose_disk_refuses_every_write_passes_the_roster_on` is the expected failure.
