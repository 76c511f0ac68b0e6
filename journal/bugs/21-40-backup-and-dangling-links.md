# 21.40: a dangling symbolic link gave `backup` a raw error, or a backup without messages

**Found by.** The raw error was an open lead. The fixer of storage, a model, reproduced it with the real commands, and found the other two cases.

**Symptom.** With a dangling link among a node's files, `backup` and `restore` printed a Python list of tuples. If the link was `state` or the database, as on a disk that is not mounted,
`backup` reported success and wrote no messages. A destination that was a link loop ended `backup`, `restore`, `district backup` and `district install` with a traceback.

**Cause.** `shutil.copytree` collects its errors in a list. `Path.exists` is false for a dangling link, so the node seemed never to have run. `Path.resolve` raises `RuntimeError` for a loop.

**Fix.** The copy refuses a dangling link, and names it and its target. Destinations are resolved with `os.path.realpath`, so a loop gets the usual error of a destination that cannot be written.

**Test.** `test_dangling_symbolic_link_is_refused_by_its_name` in `tests/node/test_backup_faults.py`, and `test_destination_that_is_a_symbolic_link_loop_is_refused` there and in `tests/provisioning/test_installation.py`.

**Cost.** To back up only the keys of a node whose state disk is lost, delete the link first.
