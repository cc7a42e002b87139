# A guarded cast still fails on the rows that its guard excludes, beside a subquery that is not correlated.
#
# Promise: docs/reference/sql.md: "In `WHERE`, `HAVING` and `ON`, a condition guards those after it"; it excepts only correlated subqueries.
# Cause, suspected: crates/sql/src/optimizer/guards.rs, `copy_into_operands`: a guard that has a subquery is lost in an outer join's ON, and the
# optimizer may compute a cast that occurs twice before its guards.
# Right: the answer of TRY_CAST.

- create: a
  columns: {k: string, s: string, n: long}
  rows: [{__time: 0, k: n, s: "1", n: 1}, {__time: 0, k: n, s: "2", n: 1}, {__time: 0, k: x, s: z, n: 1}]
- create: d
  columns: {k: string, s: string, n: long}
  rows: [{__time: 0, s: z, n: 1}]
- for: {number: [TRY_CAST(a.s AS BIGINT), CAST(a.s AS BIGINT)]}
  in_order: true
  control:
    SELECT a.s FROM a WHERE a.k = 'n' AND <number> IN (SELECT n FROM d) ORDER BY 1: [["1"]]
  right:
    SELECT a.s FROM d LEFT JOIN a ON a.n = d.n AND a.s NOT IN (SELECT s FROM d) AND <number> = a.n ORDER BY 1: [["1"]]
    SELECT a.s FROM a WHERE a.k = 'x' OR <number> NOT IN (SELECT n FROM d) OR CASE WHEN a.k = 'n' THEN <number> > 1 END ORDER BY 1: [["2"], [z]]
