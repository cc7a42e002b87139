# A user's repeat of an append from before `upgrade finish` is refused once its events are released

**How it showed.** In a cluster with users, such a repeat gets a 400 and not its first reply. Nothing is lost or counted twice, and the
message says not to send the events again.

**Found by** a review of the fix for [upgrade_repeat_of_released_append_is_refused](upgrade_repeat_of_released_append_is_refused.md).

**Cause.** The receipts of earlier releases hold only offsets. Once the events are gone, the repeat looks just like another user's
append of as many events under the same producer and sequence.

**Why it is open.** Two ways were weighed, and neither was built. Trusting the receipt would acknowledge the other user's events and drop
them, which is [a worse bug](secure_writer_suppresses_appends.md). Keeping checksums with the receipts cannot help for events that the
earlier release has released, and they may not be written before the finish, since that release must be able to read the disk.

**Test.** The script, which is expected to fail.

**Cost.** The bug ends by itself when the log has forgotten the receipts from before the finish.
