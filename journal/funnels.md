# Funnels, and the first row of each key

## The problem

There was no funnel, and `ROW_NUMBER() = 1` sent every row to one broker. On a million rows, the latest row of each order took 10 times as long as in
DuckDB. The aim for both was half of DuckDB's time.

## A funnel's state

Files and partitions arrive in any order, so the state must merge whatever their times.

| State | Verdict |
|---|---|
| The latest start of a chain for each step | Needs the rows in order of time, so it is only the last pass |
| The same for each stretch of time, with its edges | Not built. Partitions overlap in time, and an edge is as long as the interval |
| A list of events for each group | Not built. Most users have one or two rows in a table, so it would allocate for nearly every row |
| **One log of a time, a group and bits of steps, sorted when it is needed** | Chosen. 16 bytes a row, and about 11 between nodes |

No exact state can be bounded: with three steps, any first step may be the only one that two rows yet to come can follow. What bounds memory is that
the log counts towards the limit at which a scan is partitioned, and that a group which has taken all steps keeps one chain. That removes most robots.
A funnel of all 16 million rows as one group took 0.4 s of CPU if it was completed, and 3.7 s if not.

The conditions become one long with a bit for each, so the scan sees a function of two arguments. Above a join, the same state runs in DataFusion.

## The first row's state

`LATEST_BY` of each column is not the same, since at a tie the columns can come from different rows. So the other columns settle ties, and one state has the whole row.
It is also twice as fast as two such calls.

These are CPU times of all nodes in ms, from `scripts/time-relational --rows 20000000`. `latest` has 4 million rows of 1.3 million orders, and `exit-page` 16 million
of 2 million users. **The machine had a load of 60 to 70 on 32 cores,** which more than doubled every time, so only alternating runs compare.

| State | Groups are found by | `latest` | `exit-page` |
|---|---|---|---|
| Batches are appended, and each group points at its best row (a1907b14) | A cache of 256 KiB | 700–1,160 | 3,790–4,660 |
| Each group's row in place, with strings of up to 15 bytes in it | The same | 790–1,390 | 3,480–4,280 |
| Batches are appended | A dense table, or a cache of 8 MiB | 600–1,110 | 3,390–5,140 |
| **In place** | **The same** | 490–810 | 1,770–2,980 |

The first profile had a quarter of the time in `memmove`, so the guess was that copying strings was the cost. Keeping them in place gained nothing by itself.
The cost was that nearly every row was written to a partition: 346 MB, against 112 MB with the larger tables. Those pay only if a group's row is in place.
A dense table made funnels slower, at 3,900–4,510 against 2,600–3,950 ms, since it removes no event and their sort leaves the processor's cache.

Computing a funnel's bits once for each value of a column, together with prefetching, gave 2,400–4,190 against 3,430–4,380 ms. That is within the noise.

## The roofline

Reading three packed columns takes about 3 ns a row, and a row's one cache miss about 5 ns if misses overlap. `latest` took about 150 ns a row on that machine, where two
`MAX` by the same key took 45. What is left is spread thin: a fifth for the comparison's miss, and another for spelling each row's string and packing it.
Not tried: keeping dictionary codes until a table is written, and skipping the other columns of rows that lose.

## Measured

`scripts/time-relational --rows 20000000` on 8 cores of a quiet machine, in ms, three times:

| Query | Baton | DuckDB | Before |
|---|---|---|---|
| `funnel` | 256 to 317 | 2,386 to 2,479 | Refused |
| `exit-page` | 281 to 304 | 776 to 845 | Refused |
| `latest` | 100 to 105 | 98 to 107 | 3,445 to 4,109 |

So `latest` misses the aim. In one run of 50 million rows, the three took 0.13, 0.37 and 0.73 of DuckDB's time.
