# An older version won after a correction

**How it showed.** After a row of version .123900 was corrected under the queried .123, a late change of .123100 replaced it.

**Found by** an independent test of the fixes to keys.

**Cause.** The correction had its own nanoseconds, 0, and not those of the row that it tied with.

**Fix.** It takes that row's. A fold copies rows as they are, so the base keeps those nanoseconds beside the row, among its deletions.

**Test.** The script of this name.

**Cost.** One entry for each such row. It is forgotten as deletions are, after seven days or more; the row's version is then its whole millisecond.
