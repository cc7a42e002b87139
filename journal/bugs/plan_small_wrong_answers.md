# Rarer joins and subqueries

**How it showed.** A correlated `COUNT` that was tied by a cast repeated outer rows. `LATERAL` moved an inequality above `DISTINCT`. A `NATURAL LEFT
JOIN` without a common column lost rows. `*` did not put the columns of `USING` first. A date under `ROLLUP` was shown as a time. A sorted union
failed DataFusion's own check. `CONNECT BY` was ignored.

**Found by** the search for bugs at 665e1bf.

**Cause.** DataFusion's rules for subqueries, its planning of joins and its inferred orders; and a case that `is_date` left out.

**Fix.** Subqueries become joins by rules of our own (`optimizer/decorrelate.rs`), in place of four of DataFusion's. They group by the value that is
compared, and refuse the inequality. `from_clause.rs` orders the merged columns, and refuses that natural join. `CONNECT BY` is refused with all other
unknown syntax.

**Test.** The script, and `plans.txt`, `subqueries.txt` and `nested.txt` in `crates/sql/tests/sql/cases`.

**Cost.** New refusals: those two; a join with `USING` or `NATURAL` that has an alias, or is under both `*` and `t.*`; and `*` over a chain of such
joins of which DataFusion would show a column twice.
