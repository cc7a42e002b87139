# After a restore, the events of added partitions were never read

**How it showed.** A table went from two to four built-in partitions after the backup. After the restore, 300 of 500 acknowledged events counted,
with no lag, stop or problem.

**Found by** a tester of the operator's tools.

**Cause.** Only the table file has the number of partitions, and the restore took that back.

**Fix.** The leader already lists the log's partitions to find those of unknown tables. It now also raises a known table's `source.partitions`
to what the log has.

**Test.** `testing/bugs/repro/durable_restore_hides_added_partitions.py`.

**Cost.** The events count up to 15 s after the cluster has a leader. Until `baton upgrade finish` the log cannot be listed, so nothing changes.
