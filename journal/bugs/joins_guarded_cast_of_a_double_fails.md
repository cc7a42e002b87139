# A guarded cast of a double failed

**How it showed.** `NOT ISNAN(x) AND CAST(x AS BIGINT) > 1` failed as soon as the query had a join, a subquery or `DISTINCT`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The planner took only casts of strings for ones that can fail.

**Fix.** `is_fallible_cast` also knows those from a wider number to a long. All three places that keep guards ask it.

**Test.** The script of this name, and `cases/guards.txt`.

**Cost.** Planning only. Not measured.
