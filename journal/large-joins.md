# Joins and windows that are large on both sides

**The problem.** Attribution, visits and retention sent every row to one broker, where one core ran DataFusion within `--query-memory`. On 50 million events and
8 cores, 4 of 14 such queries were refused, and the others took 7 times as long as DuckDB.

## The design

| Question | Choice | The others |
|---|---|---|
| What moves rows | The runs of partitioned group-bys, with rows in their chunks. They already spill, have checksums and end with their query | `datafusion-distributed` 4.0 needs DataFusion 55, and would bypass quotas and the accounting of pieces |
| How a server learns its plan | It plans the text again, from a recording of what the broker's worker was told, and compares a fingerprint | `datafusion-proto` needs a codec for each of our 14 kinds of function, and for every later one. Not built |
| Where the plan is cut | While the query runs. A join's smaller side is computed first, so its true size decides whether it is repeated or split, and its keys narrow the other side's scans | Cutting beforehand needs statistics that the catalog lacks |
| When | A scan that would give many rows stops the query on the broker. A cached count decides, so small queries keep their path | By tables' sizes, panels of large tables would have lost their caches |
| Too little memory | A task is killed, and gets four times as much. From half of the server's on, DataFusion spills | Splitting a partition again helps only beyond 256 times the memory, which is more than `--spill-disk`. It would not help a hot key |

**Rows that are made again may differ.** `ROW_NUMBER()` breaks ties by arrival, so the second outcome of a stage can put a row into another partition. A stage
that kept some tasks of the first outcome would lose or double it. Only a scan that is split by stored values is sure to repeat itself. Above anything
else, the reading stage starts afresh. Likewise, a side whose keys have narrowed a scan must come out with the same keys, which a checksum tells.

**`NOT IN`** must know whether the subquery has any row, and any null. Each run copies one row of either kind into all partitions, which changes no other answer.

## What each step gained

These are CPU times of all processes, in ms, for `scripts/time-relational`'s tables with 20 million rows on two servers. The machine had twice as much work as cores, so
they are good to about a third, and latencies meant nothing. Each is the median of two runs.

| Query | DataFusion's windows | Our window operator | And whole columns of times | DuckDB |
|---|---|---|---|---|
| `visits` | 15,775 | 5,850 | 4,300 | 6,100 to 6,500 |
| `paths` | 20,940 | 8,115 | 8,870 | 7,450 to 8,200 |
| `running` | 3,085 | 275 | 285 | 370 to 470 |
| `last-touch` | 1,460 | 1,370 | 595 | 700 to 1,020 |
| `any-touch` | 1,180 | 1,955 | 715 | 620 to 900 |

- **Windows.** DataFusion's operator took about 600 ns for each row of small partitions. Ours sorts row numbers by counting, and computes a function for all
  partitions in one pass. It holds a task's rows, so a task that must spill still gets DataFusion's.
- **Our own functions** ran a row at a time. `__time + INTERVAL '1' DAY` in a join's condition took a quarter of the whole query.
- **Hedges.** A scan that splits rows is ten times slower than the pace at which a broker expects scans, so it was repeated elsewhere for nothing. Now only silence or being overdue does that.

**The roofline.** A row of `visits` has 26 bytes, and is written and read about six times: split, sent, piped, decoded, sorted and grouped. At 10 GB/s for a core, that is 30 ns. It takes 270.
Strings are the largest part: a column of 60 countries is spelled out, copied and hashed for every row. Dictionary codes that hold across files would remove that. They were not built.

## Against the aims

At 6321047c, on 8 cores of a quiet EPYC machine whose other cores ran other benchmarks. Each script ran once, and every answer was DuckDB's.

| | Aim | Measured |
|---|---|---|
| `scripts/time-relational --rows 50000000 --runs 2` | None refused; half of DuckDB's time, and none over 1.5 times | None refused; **0.71** of its time, and 0.62 of its CPU time. **`two-stars` 1.68**, `join-funnel` 1.42, `first-touch` 1.20, and the others at most 1.00 |
| A panel beside those queries (`--panel`) | p99 under 100 ms | 17 ms |
| `scripts/time-tpch --scale 10 --runs 1` | All 22 right | All right, in 1.33 times DuckDB's time. Query 12 took 3,040 ms against 99, query 9 1,468, and the others at most 713 |
| 500 million rows | As for 50 million | **Not run** |
| From 2 servers to 8 | 3 times as fast | **Not run** |

A broker keeps look-up tables whatever `cache` says, and the timed runs follow a first one. That flatters `no-order` and TPC-H's query 4.

## Wrong guesses

- **A scan that nodes must partition has many groups.** It may have few groups with many distinct values. Such a star join went to the servers, and took twice as long.
- **Asking how large a scan is costs nothing.** With a `LIKE`, TPC-H's query 13 ran its filter four times. Probes are now remembered, and leave costly conditions out.
- **A small share of memory is enough for idle workers.** Most were started again for each query. They now stay in whatever tasks leave.
- **A sum of counts is a count.** `ROLLUP` over no rows has a total, whose sum of no parts was null. The generator of joins found that in its first 200 queries.
- **Forcing small tables onto the servers tests every choice.** It skipped those for small inputs, and one was wrong: of two small sides, only one became whole, so an outer
  join's rows counted once for each task. Reading found it. Forced queries now have the same choices at lower limits, and an assertion guards the rule.
- **Walking an outline needs little stack.** A generated query of nested subqueries overflowed that of a broker, in an unoptimised build. The walk now has its own.

## Left alone

- Joins are made in the order in which they are written, and a `WITH` query that is used twice is computed twice.
- A hot key's rows are on one core. Spreading them, and repeating their partners, would mend that for joins.
- TPC-H's query 12 runs nearly on one core. The likely cause is the broker's look-up table of all 15 million orders, where stages would drop most of them in the scan.
- A slow server is waited for. Tasks are assigned once, by size.
- The simulation runs no SQL, so stages meet faults only on real processes, in `promise_large_joins.py`. In its first run, 400 answers were right and none failed during 11 kills and 9 pauses, which met 33 stages.
