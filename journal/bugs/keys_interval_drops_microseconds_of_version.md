# An interval drops the microseconds of a version

**How it showed.** `TIMESTAMP '...' + INTERVAL '100 microseconds'` replaces a row whose version was the same time plus 900 microseconds.

**Found by** trying variants of the fix for [computed times](keys_computed_time_drops_microseconds.md).

**Cause.** The interval is rounded down to milliseconds as soon as the sum is planned, so the plan no longer shows its finer digits.

**Fix.** Such a statement now fails, by [one rule for all finer digits](../fine-times.md).

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** None.
