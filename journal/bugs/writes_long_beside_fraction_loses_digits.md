# A long beside a fraction lost digits

**How it showed.** 2^53 + 1 was rounded into a double if another row had 2.5 there.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `VALUES` gives its rows one type before `INSERT` sees them.

**Fix.** Whole numbers that are written or bound for a `double` column are checked before that. One that an expression computes still
follows SQL's rule for `VALUES`. The check is now exact, so 10^16 is taken, and an empty array fits every array column.

**Test.** The script of this name.

**Cost.** Not measured.
