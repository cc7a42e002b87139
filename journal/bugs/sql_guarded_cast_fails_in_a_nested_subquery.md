# A guarded cast fails below two levels of a correlated subquery (open)

**How it showed.** A `MAX` of a window over `u WHERE j = k AND CAST(v AS BIGINT) > 5` fails on rows of `u` that are nobody's partner. The query gets
the cast's usual error, and never a wrong answer.

**Found by** the work on [windows and groups](sql_guarded_cast_fails_below_a_correlated_window.md), of which it is the rest.

**Cause.** Only a subquery's uppermost aggregate or window is computed for each outer row. Inside another correlated subquery none is, since its rows
cannot be numbered.

**What no longer fails.** After a failure, the outer keys [filter the subquery's scan](../joins.md#keys-as-a-filter), ahead of the cast. That made the
first script pass, but it is no fix. The keys come from the outer *scan*, so the cast still fails if that has over 65,536 rows, if a join drops the outer row later, if the
outer rows are `VALUES`, or if the tie is not `=`.

**Why it stays.** It was not tried. Each level would have to be kept apart, with the conditions between the levels. `TRY_CAST` gives the answer.

**Test.** The script, which is expected to fail.

**Cost.** None.
