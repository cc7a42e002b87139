# Literals, parameters and names that could be read in two ways

**The problem.** Six wrong answers were open in 0.4.1, and all had one of two causes. Either a check knew only the plainest way to write a value, or
the planner chose between two readings by a hint that did not always hold. Each had been refined at least once.

| Wrong answer | The rule now | What else was considered |
|---|---|---|
| `\1` in a replacement, and `CEIL(EXTRACT(MONTH FROM t) / n)`, escaped their checks as parameters or with a cast | Parameters are written into the syntax tree before anything checks it. The plan cache keeps no slot inside such a call | Checking the typed plan would also see a divisor that is a column. But by then the views are part of the plan, and they must not be checked again |
| `$1 AT TIME ZONE z` took a `timestamp` for an instant | In a query that converts zones, such a parameter is its text, as one with microseconds already was | A new kind of parameter would have to be gated for older servers. The text needs nothing new |
| A subquery's `'2.5'` lost its fraction beside a long, and its `GREATEST('2', '10')` was 2 | A number in quotes that a subquery or `VALUES` names is a string. If using it as a number would give another result than the literal, the query is refused | To give the right answer, the subquery's type would have to follow from its later uses. That is how the guesses about `JSON_VALUE` began |
| A `NATURAL JOIN` went by the constant `__time` that `CREATE TABLE AS` adds | It is refused if only one side's `__time` is declared as a constant | The column cannot be left out of the keys, since an `INSERT` may have given it real times. This refusal was once undone for such a table. It is back, because `USING` loses nothing, and an empty answer does |
| `d + interval - 1` subtracted a second, beside a column called `interval` | Beside such a column, `INTERVAL -1` without a unit is always refused | The exception for `x + INTERVAL -1` assumed that only one reading suits the type of `x`. Both suit a date |

A stored view is not checked again. One from before 0.5 also keeps its numbers in quotes as plain strings, for which `ViewSpec::dialect` records when it was made.

**Still missed.** `CEIL(EXTRACT(MONTH FROM t) / n)` is not refused if `n` is a column of longs. That is the documented division of longs, and over PostgreSQL's protocol it has
[PostgreSQL's answer](postgres-numbers.md).

## The wrong answers for which no rule exists

- **`APPROX_QUANTILE` bounds the value, and not the rank.** A bound on the rank needs a sketch that splits its buckets by their counts, whose answer depends on the order of merges.
  Then summaries and caches would change answers. [The bug's page](bugs/sql_quantile_of_a_peak_is_far_from_its_rank.md) has the argument, and the three attempts.
  To refuse an answer whose bucket has many values is no rule either: the sketch cannot tell a narrow peak from one frequent value, for which the answer is exact.
  And the latencies that are rounded to milliseconds would fail first. The manual promises only the bound on the value, which holds.
- **A summary of 0.3.1 by local time differs from its rows after 2099.** An expression that 0.3.1 stored has the same bytes as one of 0.4.0, and the two releases have
  different summer times after 2099. So nothing says which rules a rolled-up day was made with, and its rows are gone. A refusal would need to know that a day has
  a time after 2099, which its summary of `DAY` or `HOUR` does not show. [The bug's page](bugs/known_upgrade_changes_times_after_2099.md) has the rest.
- **`sys.queries` does not list an `INSERT` whose broker has died, until an upgrade from 0.4.0 or earlier is finished.** Format 9 has no place for a load's statement, and to list every open
  load would show other users' work. The only rule is to refuse all such `INSERT`s during the upgrade, which would stop programs whose brokers never die. A cluster of 0.4.1 has
  format 10, so its upgrade does not have the fault.

A restore that [routes the ids of a table from 0.4.0 anew](bugs/upgrade_restore_routes_inherited_table_anew.md) is not among these. Its page names a fix, which has not been tried.
