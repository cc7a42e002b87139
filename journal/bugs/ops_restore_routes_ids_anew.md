# After a restore, `dedupe` routed ids by another key

**How it showed.** 100 events that were sent twice gave more than 100 rows.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The key was drawn when `dedupe` was first added, so an earlier backup lacked it.

**Fix.** Every table draws it when it is created, or at its first change in format 10. Deriving it from the table's id would have let
producers choose ids that collide. A table that also gained partitions after `dedupe` was added is still routed anew after such a restore,
since nothing remembers how many it had then.

**Test.** The script of this name.

**Cost.** About 20 bytes for each table.
