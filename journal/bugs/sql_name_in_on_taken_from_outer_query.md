# A shared name in a subquery's `ON` is read from the outer query (open)

**How it showed.** In `EXISTS (SELECT 1 FROM u JOIN w USING (id) JOIN y ON id = n JOIN t ON ...)`, `id` is the outer row's. So it is in an `ON`
within brackets, and where it is ambiguous. 0.3.0 refused these queries.

**Cause.** The fix of [sql_merged_column_taken_from_outer_query](sql_merged_column_taken_from_outer_query.md) visits only the outermost
joins. It knows only the columns of the whole `FROM`, so it leaves a name alone that is ambiguous there.

**Open.** Each `ON` needs the columns of its own two sides. That has not been tried.

**Test.** `testing/bugs/repro/sql_name_in_on_taken_from_outer_query.py`, which is expected to fail.
