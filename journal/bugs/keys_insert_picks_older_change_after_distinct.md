# An INSERT picks the older change after DISTINCT

**How it showed.** A window that orders by a time with microseconds, which has passed `DISTINCT` or `UNION` and is not stored, takes the changes of
one millisecond for equal. So it was in 0.4.0.

**Found by** an independent test of the last repairs.

**Cause.** A time that only orders is followed through no grouping.

**Fix.** Such a statement now fails, by [one rule for all finer digits](../fine-times.md).

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** None so far.
