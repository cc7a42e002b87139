# A wrong stamp that looked live had true events dropped

**How it showed.** One producer's clock was an hour ahead, and the table read an hour's backlog. Others' events were dropped half an hour after their
ids had last been seen, with a `within` of ten minutes. This came with a fix.

**Found by** reading the code, for `keys_late_repeat_in_added_partition_counts_twice`.

**Cause.** One of the wrong stamps agreed with the reader's clock, so all later records counted as late, and their ids were kept with that time.

**Fix.** Such a stamp is forgotten once the partition's time goes on a whole window below it, unless 16 in a row have agreed.

**Test.** The script of this name.

**Cost.** The ids of the next three or four stamps are still kept with the wrong time if the fetched records end there.
