# A full disk blocked reading the database

**Found by.** The testers of operations and history, both models, on real processes.

**Symptom.** `backup`, `export` and `restore` failed on a full source disk. After one start on a full disk, the timeline failed until a restart.

**Cause.** SQLite could not create its shared index. The node then locked the file exclusively, and readers had no fallback.

**Fix.** A reader of a stopped node locks the file, or reads it as immutable if there is no log. The node reuses its reserved files.

If that space cannot be reused, the node locks the file and empties its log each second. A reader then reads the file as immutable, and fails if it changes meanwhile.
The node restarts by itself, once, when there is space. `tests/node/test_full_disk.py::test_node_without_its_reserved_files_can_be_read` shows the reading.

**Test.** `tests/node/test_full_disk.py::test_stopped_and_running_node_can_be_read`.

**Cost.** A node cannot start during an export from a full disk.
