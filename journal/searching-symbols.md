# Thin selections, searches of symbols, ties and runs

The analysts' queries and reports of `adx` (20 million rows), `traces`, `shop` and `portal` (10 million each) were profiled from raw rows, beside `scripts/time-analysts`
and ClickBench (6 million). One server had four threads of a Xeon with **a load of 40 to 60 on 32**, where a query whose code had not changed varied by 10 to 15%.

| Where | What took the server's CPU |
|---|---|
| `adx`'s analysts | The [check for rot](rot.md), 27%. It was 3 to 8% on the other schemas |
| `shop`'s analysts | Searching symbols for a `LIKE`, 29% |
| `many-skus` | Finding 2,000 strings in a dictionary, one probe at a time, over half |
| ClickBench's 33 | Sorting groups that tie, 24% |
| Reports | Nothing over a quarter: spelling, interning, finding groups, and cache misses in their totals |

## What changed

1. **A checksum for each line of the cache** (`segment/src/rot`). Where a block has few selected rows, only its masks, those rows' numbers and what follows the numbers are checked.
   A line's CRC-32C is learned from a copy that has passed the check of its chunks. The tables take a sixteenth of a column's size, within the budget of the tables of codes.
   Checksums of 16 bits would halve that, but would weaken the guarantee. Scans under a row filter check whole blocks, since the known lines follow from others' queries.
2. **Shift-and over 64 symbols at once** (`segment/src/pack/automaton.rs`), with AVX-512. `ILIKE` and `LOWER(x) LIKE` now use the search too, if their literal is ASCII.
   Other processors run the same automaton a symbol at a time, which was not timed against the former one.
3. **The binary searches of a long `IN` keep in step,** so that each round decodes a batch.
4. **Ties in a top-N of rows** are broken by the other columns a batch at a time, before any row is copied.
5. **A run of equal packed keys is looked up once,** and totals beyond 512 KiB are prefetched 128 rows ahead.

## What each gave

The old and the new build took turns three times, and gave the same answers. The figures say how many times less CPU the server took. No change was built alone,
so each row has the queries that mainly one change reaches. ClickHouse was not run.

| Change | Queries | Gain in each turn |
|---|---|---|
| 1 | `adx`'s analysts, geometric mean | 1.17, 1.04, 1.05 |
| 2 | ClickBench's 21 | 1.44, 1.42, 1.51 |
| 2 | `contains`; `term-search` of `shop` | 2.64, 2.57, 2.73; 1.91, 1.92, 1.85 |
| 3 | `many-skus`, which also gains from a cheaper estimate | 1.88, 1.60, 1.85 |
| 4 | ClickBench's 33 | 1.31, 1.35, 1.26 |
| 5 | The reports of `traces`; of `shop` | 1.12, 1.09, 1.09; 1.11, 1.01, 1.04 |

The first and the last are within the noise, and the aim of 4 times ClickHouse is still far off.

## The distance left

- **Rot.** The CRC of chunks fell from 27% to 10% of `adx`'s analysts, but listing and checking lines took 9% in the first version. A line's CRC needs 8 cycles.
- **The search** needs about 30 cycles for 64 symbols. A value takes several times that, since it is located and searched by itself, and its rounds end on a branch. Filling vectors with several values is the next step.
- **Reports** take 30 to 100 ns a row here, against 10 to 14 for a bare loop on a quiet core. Every key is still spelled. Ranking hashes first and then sifting would
  spell only winners, but reads the rows twice and fails where many groups tie. It was not built.
- A query's fixed cost and ClickBench's 29 are unchanged. In the latter no function has over a fifth.

## Wrong guesses

- **That prefetching would remove most of the time in large totals.** `Counts::add_rows` went from 13% of `longest-visits` to 12%.
- **That counting a mask's bits stalls on recent stores.** Counting by words changed nothing, and was dropped.
- **That the search would be five times as fast.**
