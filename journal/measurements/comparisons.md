# Measurements beside ClickHouse, Druid and Pinot

[The first part](#beside-clickhouse) has the newest figures, mostly against ClickHouse 26.9.2. [The second](#adx-at-9d8b563) has those against Druid and Pinot,
which are of older code and **have not been reproduced with the newest**.

## Beside ClickHouse

Each system had 16 of the 32 virtual cores of an AMD EPYC, and the driver and Kafka had the others. The data was new, and in memory.
`traces` and `shop` are the yardstick's untidy workloads ([the driver and the limits](#how-it-was-measured)). Baton began from a table file with columns only, and
[tuned itself](../../docs/guides/tuning.md); ClickHouse had the yardstick's hand-made tables. None of the 354 answers checked on these two workloads was wrong.

| Aim | `traces` | `shop` | |
|---|---|---|---|
| The whole mix: 500 queries/s, p99 under 1 s, no error | 250 | 250 | **Missed** |
| Without reports: 4,000 queries/s within the limits | 4,000 | 2,000 | **Missed on `shop`** |
| Analysts' queries from raw rows: half of ClickHouse's time | 0.45, at 20 million rows | 0.47 | Met |
| Reports from raw rows: likewise | 1.05, at 20 million rows | 0.92 | **Missed** |
| No such query over 1.25 times ClickHouse's time | 1.39, at 20 million rows | 1.73 | **Missed** |
| Raw bytes a row: ClickHouse's 34.5 | 37.5 | 30.5 | **Missed on `traces`** |
| Bytes a row in all (ClickHouse has 69) | 42.0 | 44.6 | |
| Anonymous memory under 12 GiB, at its peak in overload | 10.7 | 12.0 (12,285 MiB) | Met, with nothing to spare |

Unless stated, these are of `53b9001` with 100 million rows, after 300 s of 50 queries/s to learn from. ClickHouse's rates were not measured.

### Rates

One run of each, with 50,000 events/s. Steps took only 20 s, so not all of them hold the moment at which the dashboards' windows move. Times are p99 in ms.

| | Queries/s | All | Worst dashboards | Analysts | Reports | Errors | Cores |
|---|---|---|---|---|---|---|---|
| `traces`, the whole mix | 125 | 66 | 16 | 48 | 1,099 | 0 | 3.8 |
| | 250 | 138 | 16 | 270 | 1,813 | 0 | 8.2 |
| | **500** | 639 | 48 | 1,976 | | **11** | 15.7 |
| ... without reports | 2,000 | 17 | 12 | 104 | | 0 | 8.3 |
| | 4,000 | 19 | 15 | 79 | | 0 | 10.0 |
| `shop`, the whole mix | 125 | 98 | 21 | 209 | 1,803 | 0 | 6.1 |
| | 250 | 532 | 20 | 1,215 | 6,614 | 0 | 14.9 |
| | **500** | 6,508 | 20 | | | **86** | 15.9 |
| | **1,000** | | 21 | | | **454** | 16.0 |
| ... without reports | 2,000 | 66 | 13 | 947 | | 0 | 14.0 |
| | **4,000** | 108 | 17 | | | **202** | 16.0 |

Every error was an analyst's query or a report that was refused or timed out. **No dashboard's query failed.** No step of the whole mix was within all the class limits.

### One query at a time, from raw rows

Medians (ranges) of three rounds in ms, with caches and summaries off. The systems took turns, and each round had other parameters.
The columns for 20 million rows are of `f3a83c7`, after 110 s of learning, and of `465df4a` with the output of `baton advise`. There the two workloads ran at once,
each on its own half of the machine.

| | 100 million: Baton | ClickHouse | 20 million: Baton | `465df4a` | ClickHouse |
|---|---|---|---|---|---|
| `traces`: error-search | 18 (10-20) | 24 † | 13 (7.8-15) | 8.1 (5.5-16) | 18 (18-30) |
| what-is-slow | 11 (10-20) | 26 † | 8.1 (7.6-10) | 9.4 (7.6-12) | 20 (15-31) |
| status-by-host | 14 (14-17) | 60 † | 13 (10-14) | 17 (14-27) | 29 (21-76) |
| log-histogram | 13 (10-21) | 20 † | 11 (9.4-12) | 15 (11-24) | 20 (17-43) |
| one-trace | 5.4 (4.3-6.2) | 25 † | 5.1 (4.5-6.6) | 4.2 (4.1-4.9) | 19 (18-31) |
| largest-traces | 491 (453-639) | 401 † | 158 (152-176) | 529 (495-534) | 114 (108-139) |
| errors-per-user | 173 (152-189) | 233 † | 50 (48-57) | 249 (233-261) | 77 (76-91) |
| traces-by-tenant | 409 (378-418) | 244 † | 90 (87-91) | 5,153 (4,735-5,254) | 71 (68-74) |
| url-pages | 431 (163-971) | 520 † | 162 (57-367) | 121 (70-392) | 151 (145-161) |
| `shop`: term-search | 195 (185-220) | 119 (89-175) | 46 (41-54) | 117 (94-133) | 75 (44-94) |
| hours-by-device | 55 (27-66) | 126 (95-126) | 22 (18-24) | 33 (30-54) | 62 (51-63) |
| price-bands | 39 (29-58) | 152 (114-238) | 20 (18-25) | 84 (45-178) | 82 (58-83) |
| experiments | 39 (24-40) | 148 (112-149) | 17 (17-19) | 21 (15-28) | 55 (50-81) |
| longest-visits | 353 (306-376) | 508 (461-519) | 215 (202-230) | 259 (217-463) | 112 (104-116) |
| repeat-buyers | 381 (351-414) | 557 (541-575) | 94 (89-103) | 484 (473-486) | 135 (133-150) |
| customers-by-category | 571 (570-625) | 665 (658-693) | 133 (129-148) | 839 (832-843) | 146 (141-153) |
| unsold-listing-pages | 1,267 (1,010-1,309) | 732 (722-739) | 221 (212-313) | 1,968 (1,786-1,974) | 233 (219-243) |

† One earlier run, on another machine of the same kind and other data: ClickHouse failed to load `traces` here, when it was given only 30 GB of memory.

The last four of each workload are its reports. In the geometric mean they take 0.19 (`traces`) and 0.23 (`shop`) of `465df4a`'s time, and the analysts' queries 0.98 and 0.48.

### ClickBench

`f3a83c7` answered [ClickBench's 43 queries on 100 million generated rows](../../scripts/clickbench/README.md) in a geometric mean of **71.8 ms, where ClickHouse took 119.4**.
The ratio is 0.60, or 0.72 with ClickBench's 10 ms added, and the aim was 1. No answer was wrong. Baton stored 89.5 bytes a row, and ClickHouse 119.4.
This is one run, with the best of three tries of each query. **Queries 18, 28 and 29 are three to six times slower than in ClickHouse**, and the sum of all times is larger too.

| Queries | Baton / ClickHouse, ms |
|---|---|
| 1-10 | 2.9 / 2.5; 6.6 / 2.7; 20 / 30; 19 / 37; 200 / 175; 257 / 278; 3.4 / 24; 8.4 / 25; 442 / 467; 444 / 455 |
| 11-20 | 85 / 117; 93 / 115; 125 / 263; 266 / 416; 143 / 369; 207 / 185; 828 / 826; 889 / 279; 1,509 / 1,202; 4.5 / 31 |
| 21-30 | 223 / 348; 189 / 442; 207 / 602; 71 / 142; 4.3 / 38; 22 / 120; 4.2 / 34; 516 / 84; 8,379 / 1,761; 47 / 44 |
| 31-40 | 192 / 170; 397 / 221; 2,440 / 1,276; 137 / 1,292; 182 / 1,181; 161 / 149; 10 / 44; 7.9 / 48; 9.9 / 26; 117 / 110 |
| 41-43 | 5.5 / 21; 13 / 24; 3.4 / 12 |

### `adx` with the newest code

**The aim of 20,000 mixed queries/s is missed. That of losing at most 5% of `465df4a`'s rate is met only in the median, and narrowly.** These runs had 300 million rows,
100,000 events/s and [the hand-made table](../../examples/adx/table.json). The two commits took turns on one machine, with steps of 12 s that rose by 5%. None of 1,326 checked answers was wrong.

| | `465df4a` | `2d62dad` |
|---|---|---|
| The highest rate within the limits, in three runs | 12,700; 12,700; 12,100 | 12,100; 11,000; 12,100 |
| Cores at 6,000 queries/s | 10.2; 9.4; 9.6 | 10.9; 9.7; 10.1 |
| Cores at 9,000 | 13.2; 13.2; 12.9 | 14.1; 13.6; 13.8 |
| Seconds until a load is queryable, and until it has settled | 57; 81 | 60; 128 |
| Bytes a row: raw, and in all | 22.6; 32.9 | 21.1; 27.3 |

The median rate is 4.7% lower, but 12,700 was the highest step, so the old code may have had more to give. The new one takes 3 to 7% more CPU. In its third run each commit failed 11,500, and the old one once refused a query at 6,000.
Two earlier sets of three runs, on other machines and with coarser steps, were worse for the new code:

| The highest rate within the limits | `465df4a` | The new code |
|---|---|---|
| `8af72dd`, before rechecks and freed pages were made cheaper | none (its host was busy); 14,000; 12,000 | 12,000; 9,000; 9,000 |
| After that, on a busy host, with no step between 6,000 and 9,000 | 9,000 three times | 6,000; 9,000; 6,000 (21 and 31 refusals at 9,000) |

[The journal](../adx-regression.md) says where the time went.

### Repeating these

```sh
export YARDSTICK=/path/to/yardstick WORKLOAD=shop REPEATS=3 STEP_S=20 WARMUP_S=10    # or traces
scripts/compare history 100e6 7102              # traces: 7101
scripts/compare load . && scripts/compare load clickhouse
for seed in 1 2 3; do for system in . clickhouse; do SEED=$seed scripts/compare round $system single-raw; done; done
scripts/compare ratios . clickhouse
SEED=4 STEPS=all scripts/compare round . mixed:125,250,500,1000
SEED=5 scripts/compare round . no-reports:1000,2000,4000
export WORKLOAD=adx STEP_S=12 WARMUP_S=4 STEPS=all
scripts/compare history 300e6 7413 && scripts/compare load .
scripts/compare round . mixed:6000,8150,8550,9000,9450,9950,10450,11000,11500,12100,12700
```

## `adx` at `9d8b563`

The rest of this page is about that commit.

On 16 cores, Baton answered **12,000 mixed queries/s** where Pinot 0.11.0 answered at best 250 and Druid 33.0.0 answered 75, and
**20,000 dashboard queries/s** where they answered at best 400 and 200. It met its limits at those rates in three runs of three, and nothing higher
was tried. The mixed rate fills the cores: [on another machine](#all-three-on-one-machine) the peers did better, and one run of two failed it. No checked answer was wrong.
One query at a time Baton is only 3 to 5 times faster, and there it misses its aims.
**This Pinot is from 2022**, the newest whose server could be had from Maven, so take its figures as a floor.

## How it was measured

- **The driver** is the *yardstick*, an external black-box tool that is not part of this repository. It writes events to
  Kafka, sends SQL open-loop, times each query from when it was due, and checks a sample of answers against DuckDB.
- **The workload**, `adx`: 300 million rows over a year, and 100,000 events/s on 8 partitions. 95% of the queries are
  the panels of 2,000 dashboards; 5% are analysts', each with new filters. Baton's table is
  [examples/adx](../../examples/adx/table.json), tuned by hand, as the peers' tables are.
- **The code** is `9d8b563`, and the tag `baseline`, each with its own table file.
- **Three machines** of one kind: 32 virtual cores of an AMD EPYC. One ran Pinot, one Druid, and one, later, `baseline` and `9d8b563`
  alternately, on data of another seed. `baseline` ran on all three, [to compare them](#the-three-machines).
- The system had 16 cores, and the driver and Kafka the others. Baton kept two copies, the peers one. Data was on the disk, and fitted in
  the page cache; Kafka's files were on tmpfs.
- **Every run** began from a copy of the freshly loaded system and an empty topic. Every step took 60 s, so it holds the moment in each
  minute when the start of every dashboard's window moves.
- A rate *passes* with an overall p99 under 1 s, no error, no wrong answer and no event later than 15 s. It is *within the
  limits* if p99 is also at most 100 ms for each class of dashboards and 1 s for analysts. A query timed out after 10 s for Baton, and 60 s for the peers.

## Beside Druid and Pinot

Medians (ranges) of three runs, unless stated. A ratio is that of `9d8b563` to the better peer, and credits a peer with the highest rate that it ever passed.

| | Druid | Pinot | `baseline` | `9d8b563` | Ratio | Aim |
|---|---|---|---|---|---|---|
| Mixed: passes, queries/s | 75 | 250, in 1 of 3 | 2,500; not 5,000 | 12,000 | 48 | 20 |
| Mixed: within the limits | no step | no step | 2,500, in 2 of 3 | 12,000 | | 3,000/s |
| Dashboards alone, queries/s | 200 | 400, in 1 of 2 | 20,000, in 2 of 3 | 20,000 | 50 | 50 |
| ... p99, ms | 385 | 239 | 31 (25-97) | 21 (17-49) | | 100 ms |
| Just restarted, at 2,500/s: p99, ms | | | 103 (94-194) | 44 (31-119) | 10, by rate | 10 |
| A year-long query, raw rows, ms | 77 (70-88) | | 31 (30-34) | 16.3 (16.2-25.6) | 4.7; **one of 20 is slower** | 4, none slower |
| With star-trees or summaries, ms | | 22 (20-26) | 10.4 (7.8-11.6) | 6.9 (5.7-9.7) | **3.2**; none slower | 4, none slower |
| A backlog: thousand events per CPU second | 50 (one run) | | | 581 (545-621) | 12, [but see below](#ingestion) | 5 |
| Visibility, p99, s | 0.3-0.8, unsaved | 9 to over 15, unsaved | 1.3-1.8, saved | 1.29-1.37, saved | | 2 s |
| Bytes a row, raw | 46.4 | 45.7 | | 22.6 | 2.0 | 23 bytes |
| Bytes a row, in all | 46.4 | 54.7 | 30.2 | 32.8 | 1.4 | 35 bytes |
| Loading, until queryable, s (once) | 750 | 696 | 53 | 59 | 12 | 6 |
| ... until summarised | | 696 | 152 | 80 | 8.7 | 6 |
| Anonymous memory at that mixed rate, GiB | 52 | 30-35 | 4.6 (4.5-4.9) | 6.0 (6.0-6.0) | | 12 GiB |
| ... RSS, with mapped files | 61 | 41-47 | 18 | 22 | | |
| Answers wrong, of those checked | 0 of 173 | 4 of 245 | 0 of 336 | 0 of 396 | | |

The peers' memory is mostly heaps of a configured size. Baton's raw bytes are from a load without summaries by 659cd62, whose format is the same, and include two indexes.
A restart empties Baton's own caches, but not the page cache.

## Under load

Runs 1, 2 and 3, in ms unless stated; bold misses a limit. The mixed steps follow one another, from a restart with no warm-up, and the dashboards follow them.

| | Queries/s | p50 | p99 | p99, worst dashboards | p99, analysts | Errors | Cores |
|---|---|---|---|---|---|---|---|
| `9d8b563` | 2,500, restarted | 1.2, 1.5, 1.3 | 31, 119, 44 | 13, **116**, 28 | 108, 157, 114 | 0 | 5.0, 5.4, 4.8 |
| | 9,000 | 2.0, 2.0, 1.9 | 25, 26, 21 | 18, 19, 15 | 136, 163, 149 | 0 | 13.1, 12.9, 12.9 |
| | 12,000 | 3.0, 2.2, 2.8 | 43, 31, 40 | 33, 23, 29 | 442, 174, 350 | 0 | 15.1, 14.4, 15.1 |
| | 20,000, dashboards | 2.8, 5.0, 2.6 | 21, 49, 17 | 22, 49, 17 | | 0 | 3.9, 4.5, 3.7 |
| `baseline` | 2,500, restarted | 2.2, 2.7, 2.0 | 94, 194, 103 | 28, **110**, 24 | 747, **1,042**, 625 | 0 | 10.4, 11.5, 9.3 |
| | **5,000** | 6.3, 10.6, 5.9 | 4,820, 9,106, 2,574 | 56, 4,426, 40 | 9,210, timeout, 6,907 | 118, 1,659, 49 | 16, 16, 16 |
| | 20,000, dashboards | 2.4, 7.1, 3.0 | 25, 97, 31 | 25, 99, 32 | | 0, **271**, 0 | 3.8, 4.9, 4.1 |

The gain since `baseline` is in the mix, which takes half the CPU. For dashboards alone the latencies' ranges overlap. The second runs of both were the slowest; in `baseline`'s,
the machine waited 31 core-seconds for its host. Before [dashboards were shielded from analysts](../overload.md), 659cd62 had a p99 of 24 to 41 ms just after a restart, and analysts' was 106 to 158 ms at 9,000/s.

Every step of the peers, each after one pass over all dashboards and 20 s of warm-up. Dashboards alone had runs of their own, so no overload came before them.

| | Queries/s: p99 in ms, for each run that tried it |
|---|---|
| Druid, mixed | 75: 464, 427. 100: **2,022**, **3,402** |
| Druid, dashboards | 200: 385. 300: **5,667** |
| Pinot, mixed | 150: 160. 200: 243. 250: 432, **243**, **259**. 300: **20,933** |
| Pinot, dashboards | 300: 162. 400: 239, **213**. 500: **508** |

All of Pinot's failed steps had events more than 15 s late; but for that, it would have passed 500 for dashboards, and Baton's ratio there would be 40.
Its wrong answers came in runs with such a step.

## One query at a time

![Median latency of each of the 20 queries over a year](single-queries.svg)

Each query alone over a year of history, with Druid's and Baton's caches off, after one pass over all dashboards to warm each system. The figures above are
geometric means of the 20 medians. Runs of one number ask with the same parameters for every system. Baton's runs differ widely, and its worst is only 3.0 times faster than Druid's median, and 2.3 times faster than Pinot's.
In ms, in the order of the plot, each the median of three runs:

| | Druid | Baton, raw rows | Pinot, star-trees | Baton, summaries |
|---|---|---|---|---|
| advertiser | 24, 25, 28, 29, 28 | 14, 10, 16, 12, 13 | 10, 22, 17, 13, 14 | 7.4, 5, 5.9, 6.6, 4.3 |
| publisher | 35, 30, 23, 24, 22 | 12, 10, **33**, 11, 16 | 9.9, 12, 12, 11, 9.4 | 5.8, 5.2, 4.5, 5.3, 4.3 |
| exchange | 441, 310, 382, 547, 631 | 25, 18, 31, 92, 56 | 23, 21, 17, 102, 17 | 4.9, 3.5, 4.5, 11, 5.1 |
| analyst | 375, 72, 623, 95, 43 | 52, 13, 53, 10, 10 | 142, 40, 107, 60, 51 | 23, 10, 33, 15, 8.8 |

## Ingestion

An empty system with no queries ate 18 million events from Kafka, with all its processes counted, **until all were visible**. Druid, with 8 tasks, took
30 s and 359 CPU seconds. Baton took 7.1, 7.2 and 6.6 s, and 31, 33 and 29 CPU seconds.
Baton had handed nothing off by then, so compaction and summaries are not in these figures, and neither is Druid's publishing. With handoffs, first merges and summaries,
on another machine, Baton took in [232,000 events for a CPU second, or 265,000 without summaries](growth.md#events-for-a-cpu-second).

## Where Baton loses

- **Freshness.** Druid and Pinot show an event after 60 to 80 ms at the median; Baton after 1.2 s, since it shows only what is saved.
- **A publisher's top domains, from raw rows,** take 33 ms (22-38) where Druid takes 23 (22-34). One tenant's other queries are only 1.4 to 3 times faster than in Druid.
- **Small queries have a floor** of about 4 ms when they come alone with caches off, so one tenant's are only 1.4 to 4.4 times faster than in Pinot.
  Without its summaries Baton is slower than Pinot with its star-trees in 8 of 20.
- **Analysts set the mixed rate.** Dashboards alone take 3.9 cores at 20,000/s; the mix takes 15 at 12,000/s.
- **Short runs.** Each had about four minutes of load and 25 million live events, so they say little about handoff and compaction under load.

## All three on one machine

The same procedure on one 32-vCPU Xeon, one system after the other, on the same 16 cores and the same new history (seed 88117). Two runs each, but one of Druid's mixed load.

| | Druid | Pinot | `9d8b563` | Ratio |
|---|---|---|---|---|
| Mixed: passes, queries/s | 100; not 150 | 300 in both, on 13 and 14 cores; nothing higher was tried | 2,500 in both. 12,000 in one; **in the other 83 analysts' queries were refused** | At most 40 |
| A year-long query, raw rows, ms | 76, 69 | | 18.1, 22.9; **one and three of 20 slower** | 4.2, **3.0** |
| With star-trees or summaries, ms | | 30, 31 | 6.0, 7.3; none slower | 5.0, 4.2 |
| Answers wrong, of those checked | 0 of 81 | 0 of 162 | 0 of 162 | |

So the two ratios for single queries fall on either side of the aim of 4, depending on the machine and the run.

## The three machines

| `baseline` on the machine of | Loading; until summarised, s | A year-long query: raw; with summaries, ms | Waiting for the host, core-seconds a run |
|---|---|---|---|
| Pinot | 59; 161 | 29.2; 9.1 | under 1, but **107** and **18** in the two runs of dashboards |
| Druid | 53; 150 | 32.1; 9.3 | under 1 |
| `9d8b563` | 53; 152 | 30.6; 10.4 | 1 to 5, but **31** in one |

The run that waited 107 core-seconds also gave Pinot's slowest single queries, 26 ms. On Pinot's machine `baseline` also ran 3,000 mixed queries/s once, within the limits.

## The commands

[`baton bench`](../../docs/guides/bench.md) makes a load of the same shape with nothing but the binary. With the yardstick, [scripts/compare](../../scripts/compare) is the whole procedure:

```sh
export YARDSTICK=/path/to/yardstick
scripts/compare history 300e6 93407             # for the peers: 77031 --ndjson zstd
scripts/compare backlog 30
scripts/compare load .                          # a checkout with a release build; or druid, or pinot
for seed in 1 2 3; do
  SEED=$seed WARMUP_S=10 scripts/compare round . warm single restarted:2500,9000,12000 dashboards:20000    # baseline: 2500,5000
  scripts/compare ingest .
done
SEED=1 WARMUP_S=20 scripts/compare round pinot warm single mixed:150,200,250,300
SEED=2 WARMUP_S=20 scripts/compare round druid warm single dashboards:200,300,400    # and so on
scripts/compare report
```

`WORKLOAD` chooses the yardstick's untidy workloads, `traces` and `shop`. Baton then starts from the bare table, and `TUNING` says whether it tunes itself
or takes the output of `baton advise`. ClickHouse has the yardstick's hand-made tables. Run the script bare for all its settings.

```sh
export WORKLOAD=shop
scripts/compare history 100e6 1
TUNING=advised scripts/compare load .
scripts/compare load clickhouse
scripts/compare round . single no-reports:500,1000,2000 mixed:125,250,500
scripts/compare round clickhouse single no-reports:250,375 mixed:100,150
scripts/compare ratios . clickhouse
```

[scripts/clickbench](../../scripts/clickbench/README.md) compares the two on ClickBench's queries.

## Slope, density, turnover, cold data, another schema

See [growth.md](growth.md) for slope and density, and
[other-schemas.md](other-schemas.md) for the rest.
