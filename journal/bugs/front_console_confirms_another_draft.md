# The console confirmed another draft than it had warned of

**How it showed.** A column that was dropped while Save was counting went for good, under a warning about the retention.

**Found by** the search for bugs at 665e1bf.

**Cause.** The dry run's reply was shown whatever the draft had become, and the confirmation sent the newest draft.

**Fix.** A warning is kept with the text that was counted. If the draft changes during the count, nothing is saved.

**Test.** The script, and "Table confirms only the draft that it has counted" in `console/test`.

**Cost.** None.
