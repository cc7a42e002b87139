# A backup from before an upgrade did not get added partitions back

**How it showed.** A backup was made, the upgrade finished, and a partition added. After a restore, 100 of 200 acknowledged events counted, with
no lag and no problem, until the upgrade was finished again.

**Found by** a tester of the operator's tools, in an attack on [the fix for added partitions](durable_restore_hides_added_partitions.md).

**Cause.** The leader listed the built-in log only from format 8 on, and the restore had brought format 7 back.

**Fix.** It also lists the log if the log's heartbeat says that it runs this release. The update that adds partitions is one that every release
knows. A leader or a log of an earlier release still cannot do this.

**Test.** `testing/bugs/repro/upgrade_restore_before_finish_hides_added_partitions.py`, and
`a_backup_from_before_the_upgrade_was_finished_gets_added_partitions_back` in `crates/cli/tests/formats/samples.rs`.

**Cost.** None.
