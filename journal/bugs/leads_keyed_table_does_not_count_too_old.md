# A table with a key did not count events that were too old

**How it showed.** An event older than the retention was hidden, and `too_old` stayed 0.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such a change is stored, since it replaces its key's row, and only rows that were left out were counted.

**Fix.** It is both stored and counted. The rows are the same, so this needs no new decoding.

**Test.** The script of this name.

**Cost.** None.
