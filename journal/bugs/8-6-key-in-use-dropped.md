# The key in use was dropped early

- **Found by** the testers of operations and of histories, both models.
- **Symptom.** An SOS took minutes after four revocations in one publication, or after a gateway's restart.
- **Cause.** The limit of three old keys counted epochs that were never used. A restarted gateway sent with the new key at once.
- **Fix.** The schedule counts publications, and always keeps the key in use. A relay or gateway resumes its stored schedule.
- **Test.** `test_many_replacements_keep_the_key_in_use` and `test_relay_resumes_the_age_of_each_key_from_its_directory`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** A node tries up to 12 keys on a frame instead of 4.
