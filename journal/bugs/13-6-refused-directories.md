# Commands refused usable directories

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** `export` refused a backup on a file system without modes. `restore`, `backup` and `provision` refused an empty `.` or a symbolic link.

**Cause.** `load_node` checked the keys' modes for commands that do not use them. `stage_directory` renamed over the target as it was typed.

**Fix.** Readers skip the check of modes. The target is resolved first. A working directory or mount point is filled in place, with `config.toml` or
`authority.key` last.

**Test.** `tests/node/test_restore.py::test_empty_target_may_be_the_working_directory_or_a_symbolic_link`,
`tests/node/test_restore.py::test_export_reads_a_backup_on_a_file_system_without_modes`.

**Cost.** Filling a directory in place takes several renames. After a crash between them, it must be emptied by hand.
