# After a restore, an added partition whose events had left the log was passed over

**How it showed.** A table gained a partition after the backup, and the log had released all of its events. After the restore 100 of 200 events counted,
with no lag, stop or problem.

**Found by** a review of the fix for [durable_restore_hides_added_partitions](durable_restore_hides_added_partitions.md).

**Cause.** The leader went by the log's list of the partitions that still have records.

**Fix.** The log also says how many partitions of each table have ever had one. So the partition comes back, and stops at the gap like any other.

**Test.** The script.

**Cost.** The reply to `ListLog`, which is new in format 8, has one more field.
