# Pushdown

**The problem.** A query must reach the nodes as one `Scan`, with its time window apart, or no summary or cached partial
can serve it. And whatever cannot be pushed must still be right, and had better not pull a year of rows to the broker.

## Decisions

**A rewrite of the finished logical plan, not a `TableProvider`.** A provider is offered filters and a limit, but no
aggregate and no order. We flatten each chain of operators over a table into one scan (`pushdown/mod.rs`). Only 16 of
DataFusion's 25 rules run. Two of those left out would hide work from us: one splits `COUNT(DISTINCT)` into two
aggregates, and one moves common expressions into a projection.

**Scans run first, and their results become in-memory tables.** So the broker's errors never pass through DataFusion,
and `Missing` comes out as it went in. The price is that one side of a join, or a subquery, cannot prune the other.

**Conditions are translated for a wanted truth value.** A scan's filter has two values and SQL's has three. Asking
"where is this true?" or "where is this false?" pushes `NOT` to the leaves, where the test for null is added once.

**Time is taken out after binding,** on the `Filter`, so literals, parameters and `NOW()` share one path. A comparison on
a floor is one interval only if floors never decrease. The first `Grain` broke that: with 90-minute buckets in New York,
01:45 before the clocks go back had the floor 01:30, and 01:10 after it had 00:00. Buckets now tile time in every zone.

**Two steps instead of rows** (`regroup.rs`). For `UPPER(country)` the scan groups by `country` and the broker groups
again. Distinct counts make their argument a key, sums of what a scan cannot compute are weighted by the row count, and
`LATEST(x)` is `x` with `MAX(__time)`. Time functions say how coarse a floor will do, so `EXTRACT(HOUR ...)` and
Superset's shifted weeks use summaries. Scalar functions have since [moved into the scan](functions.md), and the two steps remain
for grouping sets, subqueries and the aggregates that a scan lacks.

**`SUM(CASE WHEN c THEN x ELSE 0 END)` becomes filtered aggregates of plain columns,** because summaries serve those. In
exchange an `ORDER BY` on it may be left to the broker. Neither side of that was measured.

**Overflow.** DataFusion wraps. Arithmetic on longs becomes checked functions before constants are folded, and sums above
the scan go through 128-bit decimals, which gave us `DISTINCT` and sliding windows without an accumulator of our own.

## What went wrong

- A finer group's sum can overflow although the total fits: `SUM(x), SUM(DISTINCT x)` over the largest and the smallest
  long. Splitting each sum into halves would be exact, but no summary could serve it. Such a query is run again from rows.
- We expected to need care only over types. But DataFusion also leaves casts and brackets out of an expression's name, so
  `SUM((a + 1) * 2)` beside `SUM(a + 1 * 2)` was an error. A marker function keeps the names apart until they are fixed.
- The two zeros: equal to DataFusion's comparisons and groups, but not to its sort, nor to a scan's filter. Found by the
  generated queries, on `ORDER BY x * -0.0`.
- We bounded the plan's size after building it. Forty `WITH` queries that each use the one before twice took 16 GB while
  it was being built. Tables are now counted in the syntax tree.

## How we know it is right

`tests/sql/generated.rs` runs random queries on real segments through the real scan, and on the same rows as a system
table, into which nothing is pushed. 20,000 further seeds, of three queries each, found no difference. Both sides share the parser and the functions, so those are checked by the files in
`tests/sql/cases`, by SQLite in the end-to-end tests, and by Druid's recorded answers ([clients.md](clients.md)).
