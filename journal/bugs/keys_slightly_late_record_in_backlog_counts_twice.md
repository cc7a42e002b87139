# A slightly late record in a backlog counted twice

**How it showed.** The repeat of a record that was two minutes late passed, nine minutes later. This came with a fix.

**Found by** an independent test of keys and `dedupe`.

**Cause.** A late stamp that still voted for the candidate took the time of the recent records back to itself.

**Fix.** The candidate also keeps the highest time that two stamps in a row have reached.

**Test.** The script of this name.

**Cost.** None.
