# A column that 0.3.0 widened twice has both `5` and `5.0` (open)

**How it showed.** A `long` became a `double` and then a `string` before the upgrade was finished. The number 5 reads as `5` in the oldest
rows and as `5.0` in later ones, so `GROUP BY` gives two groups.

**Cause.** That release casts each stored column straight to the newest type.

**What was tried.** Casting all such columns in steps [made catalogs unreadable](upgrade_twice_widened_column.md), since summaries are
derived from the column's expression.

**Why it stays.** A rolled-up day has one cell for the long 5 and the string `'5'`, and no rows, so there no fix can exist. Raw rows could
be read anew, but would then disagree with those days. It would also change values that users have read, filtered and granted by since
the widening: after an upgrade, a deletion of `id = '5'` would silently miss the rows that it reached the day before. That is worse than
two groups whose values never change. Whoever wants one text can replace the old rows, or group by `TRY_CAST(v AS DOUBLE)`.

**Test.** `testing/bugs/repro/upgrade_twice_widened_values_differ.py`, which is expected to fail.
