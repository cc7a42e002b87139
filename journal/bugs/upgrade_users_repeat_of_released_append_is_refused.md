# A user's repeat of an append from before `upgrade finish` was refused once its events were released

**How it showed.** In a cluster with users, such a repeat gets a 400 and not its first reply. Nothing is lost or counted twice, and the
message says not to send the events again.

**Found by** a review of the fix for [upgrade_repeat_of_released_append_is_refused](upgrade_repeat_of_released_append_is_refused.md).

**Cause.** The receipts of earlier releases hold only offsets. Once the events are gone, the repeat looks just like another user's
append of as many events under the same producer and sequence.

**Fix.** The log keeps the checksum of each append whose receipt names no user, for as long as it keeps that receipt. A snapshot has them between
the two copies of its head, where earlier releases do not look, so a rollback still works. From a snapshot of an earlier release, the log takes
those of all batches that it still has. [What that release has deleted](upgrade_users_repeat_released_earlier_is_refused.md) cannot be recognised.

**Test.** The script, which needs an older binary, and `a_users_repeat_across_the_upgrade_is_known_after_its_events_are_released`.

**Cost.** Snapshots are larger, by about 40 bytes for each receipt from before the finish. The reserve for the next one can be twice as large.
