# An INSERT picks an older change by a cast time

**How it showed.** An `INSERT` that picked the newest change by `ORDER BY CAST(text AS TIMESTAMP)` stored an older one of that millisecond.

**Found by** an independent test of the fixes to keys.

**Cause.** An order was refined by the finer digits only if the version passed that node as a time.

**Fix.** Such a statement now fails, by [one rule for all finer digits](../fine-times.md).

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** Such a statement is refused if it orders by an aggregate of times with finer digits.
