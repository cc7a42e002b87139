# Aggregates on untidy data: nulls, sketches and strings

## The problem

The first [kernels](kernels.md) were tuned on `adx`, which has no nulls, no quantiles and no aggregate of a string. Profiles of `traces`,
`shop` and ClickBench's queries showed loops over single rows wherever the data was less tidy.

| Query | What took the time |
|---|---|
| Approximate distinct counts of trace and user ids | Copying each row's string, 60%. Hashing it was under 3%. |
| A sum and a maximum of sparse columns | Listing, counting and copying the rows that are not null, with three allocations a batch |
| Three quantiles of one column | Three sketches, and a binary search in each for every row |
| `MIN` and `MAX` of a string | Copying and comparing each row's string |
| An average of 64-bit ids | A mispredicted branch for each overflow |

## What we built

- **Nulls are a mask.** A block's mask of nulls is narrowed to the selected rows by bit extraction. Values and groups are then compressed by it,
  and doubles are decoded only afterwards. Comparisons of computed numbers give masks too.
- **Strings are hashed once for each code.** A table keeps the 32 bits that a sketch needs of each string's hash. It is filled as rows meet the
  codes, and later scans share it within the budget of the other tables of codes. Hashing a whole dictionary at once, as the sieve does, would
  make one small tenant's first query pay for every tenant's ids. That option was not built.
- **`MIN`, `MAX` and `ORDER BY` of strings compare codes**, which sort as their strings do. Only a code that beats the best so far is spelled.
- **A quantile sketch counts in an array** where its buckets are dense, and in a list elsewhere. One array from the least bucket to the greatest
  would not do, because 0 and 1 are 65,000 buckets apart. The stored bytes are as before. Neighbouring quantiles of one column share a sketch.
- **Whole files answer `COUNT`, `MIN` and `MAX` from their bounds**, if nothing is filtered and the column has no nulls.
- **Sums in one group** add the upper and lower halves apart, which cannot overflow. A sum of a column plus a constant reuses the column's sum.

## Figures

CPU of all nodes for one query, in ms, with caches off. Each includes about 3 ms of planning and waking threads. `traces` and `shop` had 20 million
rows, sorted by tenant or seller, and ClickBench's table 10 million generated ones. Two clusters on copies of the same files were asked in turn.
A figure is the least of three runs, averaged over 12 sets of parameters (the least of seven, for ClickBench). **The machine had a load of 70 to 110
on 32 threads**, so ratios between 0.85 and 1.2 mean nothing. The answers were equal. `yardstick single --print-sql` gives the statements.

| | Before | After |
|---|---|---|
| ClickBench 7: `MIN` and `MAX` of a string | 180 | 1.8 |
| ClickBench 26: the first rows by a string | 133 | 18 |
| ClickBench 30: 90 sums of a column plus a constant | 180 | 32 |
| ClickBench 4: an average of ids | 26 | 9.9 |
| ClickBench 1: `COUNT(*)` | 3.4 | 2.0 |
| ClickBench 25: the first rows by time | 5.9 | 9.1, unexplained |
| `traces`: users-affected (the first time that each was asked) | 31 (51) | 8.4 (28) |
| `traces`: usage-by-day | 13 | 6.3 |
| `traces`: what-is-slow | 11 | 13 |
| `shop`: page-speed; series; funnel | 8.2; 10; 7.4 | 5.2; 7.3; 5.8 |
| `shop`: slow-pages; hours-by-device; experiments | 35; 96; 66 | 28; 92; 61 |
| `adx`: the five analysts' queries, 50 million rows | 13 to 31 | 13 to 31 |

## What did not help, and what went wrong

**We took AVX-512's gathers for the cost of `adx`,** since 55% of the samples in one reading loop fell on that instruction. From the cache, on this EPYC,
picking rows out of a packed block takes these nanoseconds:

| Rows of 1,024 | Vector gathers | Scalar loads | Unpacking all, then compressing |
|---|---|---|---|
| 60 | 28 | 67 | 128 |
| 252 | 112 | 326 | 130 |
| 502 | 249 | 629 | 129 |

So blocks with three eighths of their rows selected are now unpacked whole. But `adx` did not move: its gathers mostly wait for memory.

**Shared sketches broke partitioned distinct counts.** Their counting steps use placeholders for the other aggregates. Two placeholders looked
alike and shared a sketch where the originals did not, so their partials could not be read. The generated tests caught it.

## The analysts of `adx` need another layout, not other kernels

Half of their CPU goes to filters on an advertiser or a publisher, whose rows lie in nearly every cache line of every column. Finding the rows
is about a fifth of the profile, which is all that remembering a repeated filter's rows could save. Starting a year from a cached month would save
a twelfth. A pass shared by concurrent scans shares little, since they select different rows. We built none of the three.

[Second copies](tuning-mechanisms.md) sorted by those two columns remove the scattered reads. These are 500 analysts' queries over 50 million rows
in 61 days, measured as above but with summaries on, and the least of two runs:

| The first condition is on | Queries | ms without copies | With both |
|---|---|---|---|
| One of the 3 largest advertisers; the next 27; the rest | 35; 35; 45 | 51; 35; 7.5 | 18; 9.0; 3.6 |
| Publishers, likewise | 35; 35; 55 | 53; 30; 9.2 | 15; 7.2; 3.5 |
| A country or an ad size | 260 | 18.5 | 18.9 |
| **All** | 500 | **23.2** | **14.0** |
| Bytes a row, in all | | 27 | 60 |

That more than doubles the bytes, so the example table does without them. What they do for the highest rate has not been measured. To add them:

```sh
jq '([.columns[].name] - ["__time", "advertiser", "publisher"]) as $columns
  | .summaries += [{sort_by: ["advertiser"], $columns}, {sort_by: ["publisher"], $columns}]' examples/adx/table.json
```

## What the bounds on memory and time cost

465df4a and this code ran side by side on those 50 million rows, with 2,000 mixed queries/s and 30,000 events/s for 20 s. With two seeds they took
38.9 and 40.2 CPU seconds, against 39.4 and 41.3: **1% to 3% more**, with compressed files and all the bounds. An earlier pair, on a far busier machine and
before compression and these kernels, differed by 18% and 11% with the two seeds. Profiles of the second differed by under 2% in all, so we put most of that
down to the machine. The one new cost that stood out was the servers' check of the columns that scans have used, at under 2%.

## What is left

- A distinct sketch with up to 512 values still inserts each into a sorted list. With many small groups that is 5% of a query or more.
- Planning is most of a small query's CPU when its plan is not cached.
- ARM runs the portable code. No kernels were written for it.
