# TRY_CAST of a long to a date failed

**How it showed.** One long in microseconds failed the query, or became a time in the year 57971.

**Found by** an independent test of queries.

**Cause.** The cast to a time checks no range, and the step on to a date does.

**Fix.** From `upgrade finish` on, `TRY_CAST` gives null for a number outside the years 1 to 9999. `CAST` stays, since programs use far numbers as
open bounds.

**Test.** The script of this name.

**Cost.** One call for each value.
