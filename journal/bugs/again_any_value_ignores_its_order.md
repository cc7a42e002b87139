# ANY_VALUE ignored its ORDER BY

**How it showed.** It gave the least value.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Every aggregate was allowed that clause.

**Fix.** It is refused in all that choose a row by their own rule, such as `LATEST` and `MAX_BY`.

**Test.** The script of this name.

**Cost.** None.
