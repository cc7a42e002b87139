# Explore's search of booleans kept the wrong rows

**How it showed.** Keeping the matches of "t" showed the rows that were false.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every value of a boolean column's filter became a boolean, also a searched text.

**Fix.** Only `true` and `false` in a filter of whole values do.

**Test.** The script.

**Cost.** None.
