# A name that two tables of a subquery share was read from the outer query

**How it showed.** `WHERE id IN (SELECT id FROM u JOIN w USING (id))` kept every row that has an `id`. An ambiguous name in a subquery was
read in the same way, and not refused. Releases refused most such queries, but the new joins for correlated subqueries ran them.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** DataFusion looks for a name in the outer query unless exactly one of the subquery's tables has it.

**Fix.** The columns after each `FROM` with a join are noted while the query is planned. `input_names.rs` then qualifies the names that
`USING` or `NATURAL` merged and refuses ambiguous ones, and the query is planned again. It also qualifies the input of an aggregate in
`ORDER BY`, so `SUM(cost) AS cost ... ORDER BY SUM(cost) / COUNT(*)` is no longer refused.

**Test.** `crates/sql/tests/sql/cases/plans.txt`.

**Cost.** The names of a query that needs this are resolved at least twice. Not measured.
