# After a restore, the events of added partitions were never read

**How it showed.** A table went from two to four built-in partitions after the backup. After the restore, 300 of 500 acknowledged events counted,
with no lag, stop or problem.

**Found by** a tester of the operator's tools.

**Cause.** Only the table file has the number of partitions, and the restore took that back.

**Fix.** The leader already lists the log's partitions to find those of unknown tables. It now also raises a known table's `source.partitions`
to what the log has. It lists at the start of its term, and again a second after a listing or a commit that failed. At first it slept for 15 s before
each try, so one failure broke the guide's promise.

**Test.** `testing/bugs/repro/durable_restore_hides_added_partitions.py`.

**Cost.** While the log is down, the leader asks it once a second. A log of an earlier release cannot be listed.
