# System tables showed other offsets than the log's

**How it showed.** After a skip, or with a `start`, `sys.partitions`, `sys.rejected` and the fence in `sys.masks` differed from
the log.

**Found by** the search for bugs at 665e1bf.

**Cause.** They showed the table's own offsets.

**Fix.** They are converted. A rejected event, a fence and a give-up go by the shift of the time at which their events were read.

**Test.** The script.

**Cost.** None. Offsets from before a skip of an earlier release, or from more than 8 logs ago, are still converted by a later
shift.
