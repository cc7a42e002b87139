# A date from a window or a scalar subquery showed as a time

**How it showed.** With Tokyo's zone, `MAX(d) OVER ()` and `(SELECT MAX(d) FROM t)` gave 15:00Z of the day before.

**Found by** a tester of the grammar.

**Cause.** `is_date` in `crates/sql/src/typing/nested/dates.rs` followed a column through aggregates, but not through windows or subqueries.

**Fix.** It follows those too, the outer row of a subquery, and whatever picks among dates and nulls, such as `CASE`, `COALESCE` and `LATEST_BY`.
A pick between a date and a literal stays a time, since the literal need not be a midnight.

**Test.** `testing/bugs/cases/sql_picked_date_shows_as_time.yaml` and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** Clients see another type for those columns.
