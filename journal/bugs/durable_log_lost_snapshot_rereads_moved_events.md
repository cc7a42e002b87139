# After the log had lost its snapshot, a skip read moved events again

**How it showed.** The built-in log's snapshot was emptied after compaction had moved a thin table's batches. After `baton table skip --at-most-once`
its saved events counted twice, and the status named no doubt. No release had this bug.

**Found by** a tester of the core, with disk faults.

**Cause.** Only the snapshot knew which run had appended a moved batch. Without its writer, no reader's bookmark matched it, so it was taken for new.

**Fix.** A group names the writer of each batch that it has copied, and recovery learns the partition's runs from those too.

**Test.** The script, and `moved_batches_have_their_writers_after_the_snapshot_is_lost`.

**Cost.** Up to 20 bytes for each moved batch, in format 8.
