# A subquery's USING hid a column from the outer `*`

**How it showed.** `SELECT * FROM t a JOIN u b ON ... WHERE EXISTS (SELECT 1 FROM t a JOIN u b USING (id))` had no `b.id`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** To expand `*`, DataFusion collects the `USING` columns of the whole plan, subqueries included, by their names.

**Fix.** `input_names.rs` writes out a `*` over merged columns itself, and no finished `FROM` keeps its `USING` mark. So `*` over a
chain of three such tables need not be refused any more.

**Test.** `crates/sql/tests/sql/cases/plans.txt`.

**Cost.** The query's names are resolved once more for each such `*`. Not measured.
