# Subqueries that test for a partner

**The problem.** `SELECT COUNT(*) FROM t WHERE country IN (SELECT country FROM t)`, with three countries, took 1.2 s on 10,000 rows and
over 30 s on 80,000. DataFusion makes a semi join of it, builds a hash table of the outer rows, and walks the whole chain of equal keys
for each row of the subquery. `NOT IN` and `EXISTS` did the same. `ANY` and `ALL` become joins with no key at all, and so were quadratic even without duplicates.

**The options.**

1. Put `DISTINCT` into the subquery's text. By hand that gave 0.06 s for 300,000 rows. But it does nothing for `EXISTS`, whose keys are in
   its `WHERE`, or for `ANY` and `ALL`.
2. Swap the join's sides, so that the hash table is of the subquery. Not built: every row of the subquery would still travel to the broker,
   and DataFusion has no swapped form of the join that gives `IN` its three values.
3. **Chosen:** once all these forms have become semi, anti or mark joins, group the join's right input by its keys (`sql/src/optimizer/subqueries.rs`).
   One rule covers them all. Null is a group like any other, so DataFusion's handling of nulls is untouched, and the group-by is pushed
   down like any other, so it can be answered from summaries. One further comparison, as in `i.cost > o.cost` or `> ALL`, is made with the
   group's `MIN` or `MAX`.

**The numbers** are wall times of one run each, on a machine that was busy with compilers, from `scripts/check-queries BINARY --families subqueries --time ROWS`.
`s` has three values, `id` is unique, and a fifth of `s` and `a` is null.

| Condition | Before, 20,000 rows | After, 200,000 | After, 800,000 |
|---|---|---|---|
| `s IN (SELECT s ...)` | 0.87 s | 0.05 s | 0.05 s |
| `s NOT IN (SELECT s ...)` | 0.54 | 0.02 | 0.04 |
| `EXISTS (... i.s = o.s)` | 0.59 | 0.01 | 0.02 |
| `NOT EXISTS (... i.s = o.s AND i.id > o.id)` | 0.75 | 0.13 | 0.06 |
| `id = ANY (SELECT id + 1 ...)` | 0.88 | 0.03 | 0.13 |
| `id >= ALL (... i.s = o.s)` | 0.94 | 0.02 | 0.04 |
| `a NOT IN (SELECT id ... i.s = o.s)` | 0.01 | 0.17 | 0.23 |
| `id IN (... EXCEPT ...)` | 0.01 | 0.05 | 0.08 |

The last two were linear already. We had expected a correlated `NOT IN` to stay quadratic in the outer nulls, and it is not.

**The check.** Without `--time`, the script compares generated queries with DuckDB. All 8,000 of the seeds 1 to 4, with `--queries 2000`, agree.
Its first run found that 13 of 1,500 were refused, before this change as well: when DataFusion casts a subquery's column to compare it, the cast
takes the column's name, and hides that column from a correlation. We now give the cast a name of its own.

**What is left.** A subquery that is tied to the outer row by two comparisons other than equality, or by an `OR` or a function of both
sides, is grouped by the columns that those read. Each outer row then visits each such group of its key. The outer table is always read row by row.
