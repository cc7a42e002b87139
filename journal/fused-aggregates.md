# Counts and sums in one pass

**The problem.** BI tools ask for five to twenty counts and sums at once, most of them behind a `CASE` or a `FILTER`. Each made up to three passes over a batch:
for its rows, its nulls and its values. Each filter was computed again for every aggregate, and its rows were listed and gathered again from the packed blocks.
`scripts/time-analysts` has 30 such queries on three new tables, which we timed before any change.

## The roofline

A pass that adds to totals in memory takes a load, an addition and a store for each row. These are ns a row on a Xeon core, from its cache, with 60 uneven groups:

| Totals for each row | 1 | 2 | 4 |
|---|---|---|---|
| A pass for each | 0.5 | 1.0 | 2.1 |
| Side by side, scalar | 0.5 | 0.65 | 1.05 |
| **Side by side, four rows transposed into vectors** | | 0.65 | 0.75 |

With two groups and a single copy of the totals, each took 1.6 to 2.2 ns, since an addition waits for the one before. Four copies are enough.

## The design

- **Every total is a double** (`scan/src/fold/sums`), so that one instruction adds any four. Longs of up to 36 bits are exact there for a step's rows, and wider ones take the old way. One double holds three counts.
- **Filters and nulls are masks,** which zero a value. Equal filters and operands are computed once, and `NOT c` is the complement of `c`.
- **The table is emptied after each step,** so nothing else knows of it. With under four rows for each group that would not pay, and rows go straight to the states.
- **Arithmetic and `CASE`** work on plain doubles and masks (`select/numbers.rs`). A cheap branch is computed in all rows and blended. If that fails, it is computed again in its own rows alone.
- **A scaled double is multiplied and corrected,** not divided. The bits are the same.
- **A long `IN`** tests a bitmap with permutes or gathers. Scattered keys are confirmed in a hash table, and no longer by a binary search.

Widths are taken from the selected values, and never from a file's bounds. So a tenant's scan takes the same path, and its last digits do not depend on hidden rows.

| Not built | Why |
|---|---|
| Summing scaled doubles as longs | The scale follows from all rows of a file, so the last digits would tell of hidden ones |
| Packing narrow values into one word, anew for each batch | Emptying the totals after each batch costs about what the packing saves |
| A masked addition for each group | By estimate it wins only below six groups |

## What went wrong

- **The first version made three queries slower.** The compiler did not vectorize a loop that takes a bit of a mask for each row: 570 ns for a batch. With the mask spread
  into bytes first it takes 95.
- Two loops had comments that said they became vector gathers. Neither did. They now have kernels.
