# In a correlated subquery, a cast of an outer column can fail on rows that a condition excludes.
#
# Promise: a condition guards what follows it, as users of PostgreSQL and DuckDB expect.
# Cause: crates/sql/src/optimizer/guards.rs copies no guard into a subquery, and an aggregate's subquery needs equalities to become a join.
# Right: the answers below.

- create: t
  columns: {k: string, s: string}
  rows: [{__time: 0, k: n, s: "7"}, {__time: 0, k: x, s: z}]
- create: u
  columns: {j: string, n: long}
  rows: [{__time: 0, j: n, n: 7}]
- in_order: true
  right:
    SELECT s FROM t WHERE k = 'x' OR EXISTS (SELECT 1 FROM u WHERE CAST(s AS BIGINT) = n) ORDER BY s: [["7"], [z]]
    SELECT s, (SELECT MAX(n) FROM u WHERE j = k AND CAST(s AS BIGINT) = n) FROM t ORDER BY s: [["7", 7], [z, null]]
