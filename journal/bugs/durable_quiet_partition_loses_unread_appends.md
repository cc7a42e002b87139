# A quiet partition loses the unread appends of an older disk (open)

**How it showed.** The log ran on a copy of its disk from the same run. A busy partition stopped, but a quiet one acknowledged 5 events while no ingester ran.
With the right disk back it read on without them, and its status said nothing. Events that were read in time count, and their partition stops.

**Found by** a tester of the fix for [durable_stopped_quiet_partition_takes_appends](durable_stopped_quiet_partition_takes_appends.md).

**Cause.** An append is checked only against its own partition's history, all of which the older disk has. The right disk has no trace of it.

**Why it stays.** The events are only on the disk that was taken away, so a fix must refuse them or tell of their loss. Two were worked out, and neither was built.

- Refusing all appends while any partition has stopped for another disk lets one forgotten table hold up the others. And nothing stops while no ingester runs.
- Committing the log's run for a partition before its first append in that run would make the right disk stop it. That closes the bug, but appends would need a
  coordinator after each restart of the log, and the log's reply would have to name its run. It was shown too late to change that protocol and test it under faults.

**Test.** `testing/bugs/repro/durable_quiet_partition_loses_unread_appends.py`, which is expected to fail.

**Cost.** None.
