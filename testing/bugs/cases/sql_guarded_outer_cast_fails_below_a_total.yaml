# A guarded cast of an outer column still fails in a correlated subquery with an aggregate, if it is no join key or the subquery has a GROUP BY.
#
# Promise: docs/reference/sql.md, "a condition guards those after it". These are neither of the two forms that it and the README except.
# Cause: inferred from the code. crates/sql/src/optimizer/guards.rs copies a guard that reads the subquery into the outer cast; `Detached::aggregate` in
# detach.rs refuses that tie, so the first error is returned.
# Right: the answers of TRY_CAST.

- for: {table: [t, u]}
  create: <table>
  columns: {k: string, s: string, n: long}
  rows: [{__time: "2024-03-01", k: n, s: "7", n: 7}, {__time: "2024-03-01", k: x, s: z, n: 8}]
- for:
    cast: [TRY_CAST, CAST]
    test:
      - (SELECT COUNT(*) FROM u WHERE u.n = t.n AND <cast>(t.s AS BIGINT) > 1) = 1
      - (SELECT COUNT(*) FROM u WHERE u.n = t.n AND <cast>(t.s AS BIGINT) IS NULL) = 0
      - EXISTS (SELECT 1 FROM u WHERE u.k <> 'x' AND <cast>(t.s AS BIGINT) = u.n GROUP BY u.k HAVING COUNT(*) > 0)
  in_order: true
  right:
    SELECT s FROM t WHERE k = 'x' OR <test> ORDER BY s: [["7"], [z]]
