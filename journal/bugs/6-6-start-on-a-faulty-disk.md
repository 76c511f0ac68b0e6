# A bad sector, a lack of inodes or a header bit stopped the start

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** The node exited, or its database was read-only, so it could not send an SOS.

**Cause.** A read error did not count as damage. SQLite deletes its two auxiliary files when it closes, and could not create them again. An altered version read
as a later release's.

**Fix.** A read error leads to a recovery, which reads sector by sector. Each close leaves two reserved files, which a start deletes if it needs their inodes or
space. The header's journal versions are checked. A version that is one bit from a known one, with that one's exact definitions, is damage.

Without a free inode and without the reserved files, as after a copy by hand, no journal is possible. The node then opens the database read-only,
and restarts by itself once it can create those files. `tests/node/test_full_disk.py::test_node_that_started_on_a_full_disk_uses_freed_space` shows that on a real process.

**Test.** `tests/messaging/store/test_file_damage.py::test_unreadable_sector_loses_no_other_row`,
`tests/messaging/store/test_file_damage.py::test_flipped_bit_in_the_header_leaves_a_writable_database_with_every_row`,
`tests/node/test_full_disk.py::test_stopped_and_running_node_can_be_read`.

**Cost.** Two files and 32 KiB. Every later migration must change a definition.
