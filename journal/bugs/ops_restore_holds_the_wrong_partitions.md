# A restore held the wrong partitions

**How it showed.** In a table with two topics that had grown, a repeated deletion removed 5 of 10 later events, and left 5 of 7 erased ones.

**Found by** an independent test of the restore.

**Cause.** The logged offsets went by the table's own numbers of partitions, and a restored catalog finds partitions in another order.

**Fix.** The text goes by topic and by the log's numbers (`catalog/src/fence_text.rs`). A bare list is refused for a table with several topics.

**Test.** The script of this name.

**Cost.** None.
