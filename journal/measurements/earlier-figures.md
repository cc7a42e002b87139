# The figures up to 0.3.1

These were the published figures before they were measured again for 0.4. Each names its commit.

## How to read the figures

- **`adx`** is an ad exchange: 300 million rows over a year, with 100,000 events/s arriving. The panels of 2,000 dashboards send 95%
  of the queries, and analysts send the rest, each time with new filters. We call that a *mixed* load. Baton's
  [table](../../examples/adx/table.json) was tuned by hand, as the other systems' tables were.
- **`traces`** and **`shop`** have untidy schemas, 100 million rows, and also *reports*, which are queries with millions of groups.
  Baton began with only their columns, and tuned itself.
- Queries are sent open-loop, and timed from the moment they were due. A sample of the answers is checked.
- A rate **passes** if the overall p99 is under 1 s, no query fails, and no event is more than 15 s late. It is **within the
  limits** if p99 is also at most 100 ms for each class of dashboards, and 1 s for analysts.
- Unless a section says otherwise, the system had 16 of the 32 virtual cores of an AMD EPYC, and the data fitted in memory.

The comparisons with other systems used an external load generator that is not in this repository. `baton bench`
makes a load of the same shape as `adx`, and needs only the binary. These commands
measure Baton's own figures with it.

## Beside Druid and Pinot

![Baton passed 12,000 mixed queries a second, Pinot 250 and Druid 75](../../docs/charts/rates.svg)

These figures are for `adx` at commit `9d8b563`, and most are medians of three runs. Pinot 0.11.0 is from 2022 and was the newest
that we could get, so take its figures as a lower bound.

| | Druid 33 | Pinot 0.11 | Baton |
|---|--:|--:|--:|
| Mixed queries/s | 75 | 250 | 12,000 |
| Dashboard queries/s | 200 | 400 | 20,000 |
| One query over a year of raw rows, ms | 77 | | 16.3 |
| The same with star-trees or summaries, ms | | 22 | 6.9 |
| Seconds until an event is visible, p99 | 0.3 to 0.8 | 9 to over 15 | 1.3 to 1.4 |
| Bytes a row: raw, and in all | 46.4, 46.4 | 45.7, 54.7 | 22.6, 32.8 |
| Seconds until a load is queryable | 750 | 696 | 59 |
| Wrong answers, of those checked | 0 of 173 | 4 of 245 | 0 of 396 |

- **Later code is a little slower.** At `2d62dad`, the highest mixed rate within the limits was 12,100, 11,000 and 12,100 in three
  runs. That is about 5% below the older code on the same machine, and it misses our target of 20,000. A load took three times as
  long to be summarised, and rows took 27.3 bytes in all. Dashboards alone have not been measured again.
- **The ratios depend on the machine.** On a Xeon, Druid passed 100 mixed queries/s and Pinot 300, and one of Baton's two runs
  failed at 12,000.
- **A single query is only 3 to 5 times faster,** where our target is 4. From raw rows, one to three queries of twenty are slower
  than in Druid. Without its summaries, Baton is slower than Pinot with its star-trees in 8 of 20.
- **Events appear later.** At the median, Druid and Pinot show an event after 60 to 80 ms. Baton takes 1.2 s, because it shows only
  what has been saved.
- **The runs were short,** about four minutes each, so they say little about compaction under load.

[All runs and commands](comparisons.md#adx-at-9d8b563).

## Beside ClickHouse

These figures are of `53b9001` and ClickHouse 26.9.2, whose tables were made by hand. None of 354 checked answers was wrong.

![The time of 17 queries over raw rows, in Baton and in ClickHouse](../../docs/charts/raw-queries.svg)

The chart shows one query at a time, with caches and summaries off. ClickHouse's times for `traces` are from one earlier run on
another machine of the same kind. The ratios for `traces` below were therefore measured separately, at 20 million rows.

| | Target | `traces` | `shop` | |
|---|--:|--:|--:|---|
| Queries/s that pass, with reports | 500 | 250 | 250 | **Missed** |
| Queries/s within the limits, without reports | 4,000 | 4,000 | 2,000 | **Missed on `shop`** |
| Analysts' queries, as a share of ClickHouse's time | 0.5 | 0.45 | 0.47 | Met |
| Reports, as a share of ClickHouse's time | 0.5 | 1.05 | 0.92 | **Missed** |
| The slowest query, as a share of ClickHouse's time | 1.25 | 1.39 | 1.73 | **Missed** |
| Raw bytes a row (the target is ClickHouse's) | 34.5 | 37.5 | 30.5 | **Missed on `traces`** |
| Peak memory in overload, GiB | 12 | 10.7 | 12.0 | Just met |

The rates are from one run each, in steps of 20 s, and ClickHouse's rates were not measured. No step with reports was within all the
limits, but no dashboard's query failed at any rate.

### ClickBench

![Baton's time for each of ClickBench's queries, divided by ClickHouse's](../../docs/charts/clickbench.svg)

On [100 million generated rows](../../scripts/clickbench/README.md), `f3a83c7` answered ClickBench's 43 queries in a geometric mean of
71.8 ms, where ClickHouse took 119.4 ms. That is a ratio of 0.60, or 0.72 with the 10 ms that ClickBench adds to each time.
**Queries 18, 28 and 29 are three to six times slower than in ClickHouse,** and the sum of all times is larger too. This was one
run, with the best of three tries of each query, and no answer was wrong. On 10 million rows, `6321047` has since
[overtaken ClickHouse in queries 18 and 28](../string-functions.md), but takes 5.5 times as long for 29.

[All runs and commands](comparisons.md#beside-clickhouse).

## As the data grows

**Dashboards grow slowly.** From 40 million rows to 640 million, an uncached dashboard query took 1.7 times the CPU time
(`7af956a`). For the largest tenants, the servers' share grew 2.7 times, which misses our target of 2.

**Analysts' exact scans of raw rows are the bottleneck.** One machine of 32 cores took 600,000 events/s with 1,500 mixed queries/s
(`659cd62`). Every analyst's window held all the new rows, so their cost grew by the minute. The run held for 27 of its 30 minutes,
until a billion rows filled the cores and queries were refused.

![The cores in use rose from 9 to 30 as 1.1 billion rows arrived](../../docs/charts/growth.svg)

**Ingestion** handles about 232,000 events for each CPU second, with two copies, handoffs, first merges and eleven summaries.

**In overload, dashboards are slowed but not refused** (`9d8b563`, on 8 cores). When analysts asked for twice what the cores could
answer, dashboards' p99 was under 20 ms. At five times it was 106 to 243 ms. A flood of small queries took it to 752 ms in one run.

**With four times as much data as memory,** dashboards alone had a p99 of about 2 ms. Analysts beside them saturated the disk, 40%
of their queries failed, and dashboards' p99 rose to between 84 and 121 ms. This figure is of older code.

All runs and commands: [growth and overload](growth.md), and
[cold data, bursts and a wide schema](other-schemas.md).

## Estimates

These figures are from one run each on 8 cores, with tables of 200 to 400 million rows, and a budget of 20 million rows.

| | Target | `adx` | `traces` | `shop` | |
|---|--:|--:|--:|--:|---|
| Cells whose bounds held the true value | 95% | 99.4% | 99.3% | 99.4% | Met |
| Median error of a total | 0.5% | 0.39% | 0.22% | 0.44% | Met |
| Median error of a group | | 2.4% | 1.2% | 4.1% | |
| Right members of a top 100, in the median | 95 | 97 | 96 | 64 | **Missed on `shop`** |
| CPU ms a query: exact, and with estimates | | 22.8, 17.3 | 32.9, 16.3 | 156, 26.6 | |

- **Totals are good, but small groups have wide bounds.** At these sizes most answers were still exact.
- **Estimates slowed the growth of cost, but did not end it.** Sixteen times the rows took 1.7 times the CPU time with a budget of a
  million rows, where our target is 1.5. Exact answers took 3.7 times.
- At 300,000 events/s and 750 queries/s for 21 minutes, p99 stayed within the limits, but 33 of 48,239 analysts' queries were refused.
- **Samples can be large.** The default ones add 2% to the raw bytes, and no measurable CPU time. Those that tuning chose for `adx`
  added 70% to the bytes, and a full set added 13% to ingestion's CPU time.

[All runs and commands](estimates.md).

## On many machines

- From 8 servers to 120, at 100,000 events/s and with a broker for every 8 servers, the rate within the limits on every broker grew
  from 5,000 to 60,000 mixed queries/s ([the run](../dashboard-tails.md)).
- **Faults at 30,000 queries/s missed their limit.** No query failed, but dashboards' p99 was 473 ms in the worst 10 s, against
  250. We fixed the cause and checked that on one machine, but have not repeated the run.
- On 120 servers and 40 ingesters, with the samples of 28 trillion rows, 600,000 events/s and 1,500 queries/s, analysts' estimates
  over a year had a p99 of 245 ms. Their bounds held the true value in 99.1% of cells. The sample had one event in 32,768
  ([the run, and what it does not show](../sampled-history.md)).
- In that run a server was destroyed, ingesters were paused, a broker and a coordinator were killed, and a zone was cut off from the
  others and then from S3. Only the 15 queries on the killed broker failed, and dashboards' p99 was at most 122 ms in any 10 s of a
  fault. Before the faults it was 106 ms, **over the limit of 100**.
- A table without declared summaries took 100 billion real events. They were loaded and rolled up at 38 million a second, and the last
  billion came from Kafka at 600,000 a second. Each hour's totals equal the generator's ([the run](../large-history.md)).
- **Thirty minutes of the target over such a history did not pass.** 120 servers took 600,000 events/s and 1,500 queries/s, with tenants, joins and
  repeats. When healthy, p99 was 38 to 62 ms for dashboards and 178 to 249 for analysts. But 10 of 21 faults took dashboards over 250 ms, at worst
  to 1.8 s, and cutting off a zone got 6,266 queries refused. The machines' hosts were busy ([the run](../the-target.md)).

Size a cluster has what each role used in those runs.

## What the correctness fixes of 0.3.1 cost

This compares 665e1bf, before the fixes, with 0083f1a, which has most of them. Release builds ran in turn, three times each,
on all 32 cores, which they shared with the clients. The table has 30 million of `baton bench`'s events over a week. Queries read raw
rows, without caches or summaries. Each figure is the median of the three runs, with their range. A ratio is given only where the
ranges do not overlap.

| | Before | After | Ratio |
|---|---|---|---|
| **Loading, in seconds** | | | |
| Parquet, 30 million rows | 2.15 (1.95–4.73) | 1.96 (1.86–2.66) | |
| NDJSON, 1.9 million rows | 0.96 (0.86–1.11) | 1.07 (0.91–1.32) | |
| CSV, the same rows | 3.86 (3.85–4.38) | 4.50 (4.17–5.36) | |
| The built-in log, 7.5 million events from four producers, until all are counted | 7.32 (6.20–10.11) | 6.74 (6.07–7.26) | |
| A backlog of as many in Kafka, in zstd | 7.13 (6.91–7.36) | 7.90 (7.23–8.17) | |
| The same in gzip | 9.98 (9.02–10.03) | 9.03 (8.92–9.05) | |
| **One request at a time, in ms** | | | |
| One advertiser's campaigns, by an index | 5.5 (3.7–6.6) | 5.8 (5.7–6.4) | |
| Daily totals of all rows | 6.6 (5.1–6.6) | 7.7 (7.7–7.9) | 1.2 |
| An analyst's top domains | 43 (40–45) | 46 (40–47) | |
| A join | 78 (54–79) | 64 (55–83) | |
| A correlated subquery | 54 (53–56) | 34 (31–34) | 0.6 |
| A window function | 96 (94–113) | 100 (89–116) | |
| `baton user grant`, with the start of its process | 22 (22–27) | 23 (22–26) | |
| **200 queries from eight clients, in ms** | | | |
| One advertiser's campaigns | 305 (220–379) | 423 (420–466) | 1.4 |
| Daily totals | 381 (302–414) | 423 (422–510) | 1.1 |
| Top domains | 3,577 (3,171–4,655) | 3,854 (3,121–4,575) | |
| **Under a row filter that hides one value of `os`, in ms** | | | |
| One advertiser's campaigns | 4.5 (3.2–6.0) | 115 (98–117) | **26** |
| Daily totals | 10.4 (9.0–14.6) | 113 (93–119) | **11** |
| Top domains | 90 (89–110) | 285 (210–300) | 3.2 |
| The join | 63 (60–63) | 379 (333–414) | 6.0 |
| The correlated subquery | 73 (67–73) | 193 (166–242) | 2.7 |
| The window function | 84 (80–104) | 211 (161–218) | 2.5 |

- Scans under a row filter then ran on a copy of the user's rows. They now [run in place](../tenants.md).
- Short scans take up to 2 ms longer. Every scan now [checks the bytes that it has read](../rot.md), which is the likely
  cause, but the fixes were not timed one by one.
- The table's queries without a row filter are an admin's. For an ordinary user without one, the advertiser's campaigns took 1.4 times
  as long as before, daily totals 1.3 times, and top domains and the join 1.2 times. Those ranges do not overlap either.
- The host had other tenants, which held up the last run of 665e1bf and the last two of 0083f1a. The first run of 665e1bf also made
  the input files, and was slow to load Parquet and to ingest. So the ranges are wide, and may hide small costs.
- Three earlier runs against 8545908 found the advertiser's campaigns 1.9 times slower, alone and from eight clients, and daily totals
  and grants 1.4 times. Four against 99ef9ae found CSV 1.14 times slower, and daily totals and top domains from eight clients 1.2 and
  1.1 times.
- Answers from caches and summaries, object storage and several machines were not measured, and the script does not check
  answers. The figures in the sections above are from before the fixes.

To repeat this, build each commit with `cargo build --release --workspace`, and keep the binaries as `before` and `after`:

```sh
for round in 1 2 3; do
  for binary in ./before ./after; do scripts/python scripts/time-basics $binary /tmp/inputs --testkit target/release/baton-testkit; done
done
```
