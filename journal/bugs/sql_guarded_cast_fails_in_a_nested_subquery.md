# A guarded cast fails below two levels of a correlated subquery

**How it showed.** A `MAX` of a window over `u WHERE j = k AND CAST(v AS BIGINT) > 5` failed on rows of `u` that are nobody's partner. The query got
the cast's usual error, and never a wrong answer.

**Found by** the work on [windows and groups](sql_guarded_cast_fails_below_a_correlated_window.md), of which it is the rest.

**Cause.** The last attempt computed only a subquery's uppermost aggregate or window for each outer row. Inside another correlated subquery it computed none so.

**What did not fix it.** After a failure, the outer keys [filter the subquery's scan](../joins.md#keys-as-a-filter). They come from the outer *scan*, so the cast
still failed if that had over 65,536 rows, or if a join dropped the outer row later.

**Fix.** The numbered outer rows go through the subquery from the bottom up, a *level* at a time. After each level, an outer row has its results, or one row of nulls.
Aggregates, windows and joins are levels, and so is any expression that may fail above a condition. An inner subquery has become such operators by the time
that the outer one is planned, so nesting needs nothing more. The outer rows are still read once.

**What the generator found.** The script passed with the first version of the fix. But of 300 generated queries, 51 were **wrong** and 66 failed:

- A level of nothing but a join did not number the outer rows, and grouped by whichever column came next.
- A condition above a derived table went down into its scan, with the cast that it read.
- The bound on an expression's size counted each level as written out into the next, and refused three nested subqueries.

**Test.** The script, and the guarded casts of `scripts/check-queries --families subqueries`.

**Cost.** None for a query that needs no third attempt. That attempt joins two correlated derived tables by pairing all their rows for each outer row.
