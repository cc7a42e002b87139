# Selective scans: a few rows from each of many blocks

**The problem.** One tenant's raw year was only 1.5 to 3.8 times faster than in Druid, and most analysts' queries take the same path. A
publisher with 10,000 of 300 million rows cost 7 to 18 ms of CPU, which is a microsecond for each row. And we had tuned the kernels with
AVX-512, which the machines that we are compared on lack.

All figures are CPU times in ms, with `BATON_SIMD=avx2`, on one thread of a Xeon VM **at a load of 20 to 90 on 32 threads**, over the 43 raw
files of `adx` (sorted by country, ad size and advertiser) on a RAM disk, so with 4 KiB pages. The builds ran at the same time, and each figure is
the least of a few runs; they still vary by a quarter. The harness was a throwaway; `scan/examples/shapes` times the same shapes on its own data.
Nothing here was timed on a processor that really lacks AVX-512.

| Before → after (bdc1e1b) | Rows | Five totals | By country | By device and os | MIN, MAX by os |
|---|---|---|---|---|---|
| A small publisher, by index | 10,000 | 18 → 2.3 | 6.9 → 0.9 | 13 → 1.1 | 11 → 1.2 |
| A small advertiser | 38,000 | 32 → 3.8 | 11 → 2.1 | 15 → 5.1 | 18 → 4.1 |
| A large publisher | 920,000 | 217 → 33 | 58 → 30 | 88 → 48 | 122 → 41 |
| ... and a latency | 200,000 | 179 → 36 | 93 → 33 | 95 → 37 | 114 → 32 |
| A large advertiser | 3,300,000 | 252 → 56 | 81 → 50 | 110 → 57 | 133 → 54 |
| A rare ad size and two systems | 420,000 | 116 → 43 | 66 → 44 | 72 → 48 | 88 → 43 |
| The largest publisher and a system, no index | 5,500,000 | 455 → 156 | 219 → 159 | 255 → 184 | 376 → 174 |
| Everything | 300,000,000 | 534 → 225 | 427 → 241 | 791 → 700 | 769 → 335 |

Through a cluster, the servers' CPU for the yardstick's 20 raw queries fell from 99 to 48 ms by geometric mean, with byte-identical answers.

## What it was

We took it for cache misses. For small tenants it was our own fixed costs.

- **An index was searched and its list walked from the start for every 64 blocks**: 4,600 times a query, and quadratic for a long list. A
  `Listing` now remembers its place, and a step takes as many blocks as hold 4,096 listed rows.
- **Listed rows were turned into masks**, and every further condition, an aggregate's `FILTER` too, compared whole blocks to learn about one
  row. A batch now has at most 1,024 rows, so a mask can name its *positions*, and the same `Test` runs on gathered keys.
- **Loading ahead began anew with each batch**, and stalled on the block's directory entry. A batch now knows the ones after it, and entries are
  loaded twice as far ahead as values. A value is read as eight bytes, so one in nine lies in two cache lines; we had loaded one.
- **With fewer than 8 rows a block,** each loop over a block's rows is mispredicted. `Column::gather_spread` has no such loop: it works out every
  address, then reads. That, with the second cache line, about halved the small advertiser again; the large publisher hardly moved.
- **Values that cannot matter were read.** A sum takes only what a sparse column has packed, a tenth of `cost_micros`. MIN and MAX skip the
  blocks, and soon the files, whose bounds do not pass the worst group's best.
- **AVX2 had only two kernels.** It now lists rows by table, gathers, unpacks widths over 25 (times, ids), and compares 32 values in a step,
  each shifted to the top of its lane so that nothing needs masking.
- **One new key in a batch made every row be looked up three times.** Only the unknown ones are now: 867 to 709 ms for all rows by campaign.

A lane now gets 0.3 ms of work, not 1 ms, so that a scan of 3 ms spreads. That is by reasoning: the machine was too busy to time it.

## What failed, and what is left

- **Comparing only between a mask's first and last row**, for conditions after a sorted one: 43 to 45 ms, and 44 to 46. In a small country's
  blocks the rows of one ad size come in several runs, so the stretch stays wide, we think. Not kept.
- **Unpacking an index's list without a check for each row** took its share of a large advertiser from 20% to 10% of the profile, though on
  other shapes, and the totals did not show it.
- **Two small keys** still take 2.3 ns a row, spread over three lookups, two unpackings and two additions. A permute for tables of 16 gained a
  tenth. One table for both keys would save about a fifth more, by the profile; not built.
- A large tenant costs 10 to 50 ns a row, much of it in prefetches, probably waiting for page tables. Files on a disk get larger pages.
