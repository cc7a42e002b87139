# A failed job kept an erased value in the status and in the leader's log

**How it showed.** A summary's cast failed on a person's address. After her erasure, the address was still among the finished jobs of `/v1/status`,
and in the coordinator's log.

**Found by** a tester who searched all files for erased bytes.

**Cause.** The error of an expression quotes its value, and both places kept that error.

**Fix.** A server now tells such an error from its other failures, and both places say only that the rows cannot be summarised.
The table's `problem` has the whole error, and goes with the segment that has the row.

**Test.** `testing/bugs/repro/life_failed_job_keeps_erased_value.py`.

**Cost.** Once the problem has gone, nothing says which value it was.
