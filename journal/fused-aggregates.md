# Counts and sums in one pass

**The problem.** BI tools ask for five to twenty counts and sums at once, most of them behind a `CASE` or a `FILTER`. Each made up to three passes over a batch:
for its rows, its nulls and its values. Each filter was computed again for every aggregate, and its rows were listed and gathered again from the packed blocks.
`scripts/time-analysts` has 36 such queries on three new tables. We timed 30 before any change, and added six after a search for slow shapes.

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
- **A function of several coded columns** is computed once for each combination of codes. Rounding, `GREATEST` and `LEAST` work on whole batches.

Widths are taken from the selected values, and never from a file's bounds. So a tenant's scan takes the same path, and its last digits do not depend on hidden rows.

| Not built | Why |
|---|---|
| Summing scaled doubles as longs | The scale follows from all rows of a file, so the last digits would tell of hidden ones |
| Packing narrow values into one word, anew for each batch | Emptying the totals after each batch costs about what the packing saves |
| A masked addition for each group | By estimate it wins only below six groups |

## What it gave

dfc6888 and 6321047 took turns three times on 8 EPYC cores, with 6 million rows a table. Other benchmarks ran on the machine's other cores, and the span includes the work on group tables.

| | dfc6888 | 6321047 |
|---|---|---|
| Geometric mean, ms | 17.2, 15.2, 15.3 | 13.7, 12.5, 12.6 |
| Times as fast as ClickHouse | 1.93, 1.94, 2.00 | 2.37, 2.37, 2.47 |
| The worst query, likewise | 0.2 | 0.6 to 0.9 |

**That misses our aim of 4, with no query slower.** Most of the gain is from three of the six added queries: `labels` went from 132 ms to 11, `outcomes` from 133 to 8 and `overhead` from 33 to 19.
In the last run `by-product` went from 18.1 to 14.1, but `totals` from 15.5 to 18.4 and `contains` from 24 to 30. `adx`'s analysts gained nothing from raw rows:
26.5, 28.9 and 30.9 s of CPU before, and 26.4, 31.8 and 29.2 after.

**The distance left.** On one thread of a busy Xeon the scans' CPU time fell 1.7 times. `totals` went from 11.7 ns a row to 6.2, and `by-product` from 16.8 to 9.3,
where the additions need 0.75 for each four totals. About 4 ms of each query above are its fixed cost, which is unchanged.

**A guided build did not pay.** 79dd7dc built the release with PGO and thin LTO. It saved 1 to 7% of the CPU in `adx`'s mix, and ClickBench's mean on 6 million rows was
17.4, 16.0 and 17.4 ms against 18.9, 17.6 and 16.8. A release took 15 minutes and needed `llvm-profdata`, so ff728c6 removed it. LTO alone was not measured.

## What went wrong

- **The first version made three queries slower.** The compiler did not vectorize a loop that takes a bit of a mask for each row: 570 ns for a batch. With the mask spread
  into bytes first it takes 95.
- Two loops had comments that said they became vector gathers. Neither did. They now have kernels.
- Runs that did not take turns on the busy machine suggested a gain of 2.4 times. Latency on a quiet one fell 1.2 times.
