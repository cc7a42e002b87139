# Another schema, turnover and cold data

These figures are of older code, from before strings were compressed and tables tuned themselves, and have not been measured again.
The newest, for `traces`, `shop` and ClickBench, are in [comparisons.md](comparisons.md#beside-clickhouse).

The first two were measured on 12 cores of a 32-vCPU Xeon that was **shared with other work** (load average 50 to 200; the measured
system had priority, but so had some of the other work). Steps were short, and each figure is of one run: the same load on the same
table once took twice the CPU of the next run. Data was on a RAM disk unless said otherwise. [comparisons.md](comparisons.md)
explains the *yardstick*, and what *passing* and *within the limits* mean.

## Another schema

[examples/telemetry](../../examples/telemetry) has 58 columns, mostly sparse doubles, and no tenant. It had 20 million rows over a year
and 10,000 events/s from Kafka. The table was created with its columns alone, and tuned by `advise` alone, after 40 s of queries.

```sh
W=examples/telemetry
yardstick history $W --rows 20e6 --days 365 --seed 1 --out $H --ndjson zstd && yardstick topic $W
taskset -c 0-11 baton up --dir /tmp/c &
jq '.source = {kafka: "127.0.0.1:9092"}' $W/table.json > t.json && baton table create t.json
baton load readings $H/parquet/*.parquet
ask() { taskset -c 12-19 yardstick run $W --history $H --url http://127.0.0.1:8888 --events-per-s 10000 --seed 1 "$@"; }
ask --qps 500 --seconds 40
baton advise readings > t.json && baton table update t.json     # then wait until `baton status` says settled
ask --qps 9000,13000,18000 --seconds 25 --warmup 5 --prime 12
```

| On a shared machine | Druid 33.0.0 | Baton, untuned | Baton, advised |
|---|---|---|---|
| Highest passing rate, queries/s | 200 | 9,000 (45 times) | 13,000 (65 times) |
| Its p50 / p99, ms | 30 / 293 | 5.6 / 52 | 7.4 / 65 |
| The next rate tried, which failed | 300 | 13,000 | 18,000 |
| Highest rate within the limits | none; 100 was the lowest tried | 9,000 | 13,000, but see below |
| CPU a query, ingestion included (Baton at 9,000/s) | 38 ms | 0.51 ms | 0.33 ms |
| Bytes a row, one copy | 415 | 42 | 43, and 10 of summaries |
| Checked answers, wrong | 46, 0 | 77, 0 | 93, 0 |

That table is of older code. **6f35075, advised, was within the limits at 18,000 queries/s (90 times Druid's 200)**, on the same 12 cores of a nearly idle machine and new
data: p99 was 9.7 ms, on 5.1 cores, and none of 31 checked answers was wrong. That is one run, in steps of 60 s. Nothing higher was tried, and Druid was not run again.

- **The advised rate was not steady.** Of three runs, two passed 13,000/s within the limits. The other, right after the table settled,
  failed 9,000/s: 5% of analysts' queries got 429, and CPU a query was double. We suspect the neighbours, but have not shown it.
  One of the two passes, and the step at 18,000, used an earlier advice ([journal](../advise.md)).
- The steps are coarse. Against the rate at which Druid *failed*, the ratios are 30 and 43.
- This table is small: a scan of all of it takes 10 to 40 ms, and most dashboards are refreshes from the cache. So tuning gains little here.
- `advise` took 4 s, and the table settled 18 s after the update. Summaries took 24% of the raw bytes, of a budget of 50%.
- Druid had `--memory-gb 24` and one copy, was split by site, and kept the launcher's settings for `adx`. Those turn block compression
  off, which is why its sparse doubles are so large. It was not tuned further.

## Turnover

Each minute a tenth of the 2,000 viewers are new, and another tenth refresh all their panels, all exactly on the minute: 2,000 queries
at one instant, half of them never seen before.

```sh
taskset -c 0-11 baton up --dir /tmp/c --garbage-grace 30s &
baton bench load --rows 50e6
baton bench run --events-per-s 100000 --qps 1100,2250 --seconds 120 --turnover 0.1 --together --on-the-minute 0.1 --connections 4000 --dir /tmp/c
```

| p50 / p99 in ms, on a shared machine, at e1b0ca2 | 1,100 queries/s | 2,250 queries/s |
|---|---|---|
| First openings (2,000) | 139 / 262 | 131 / 353 |
| Refreshes | 1.9 / **116** | 2.0 / 17 |
| Their p99 in the 10 s of each burst | **189**, **130** | **120**, **154** |
| Their p99 in each 10 s without one | 8 to 13 | 8 to 13 |
| Analysts | 4.0 / 54 | 5.2 / 50 |
| Visibility | 662 / 1,154 | 668 / 1,154 |
| Errors and refusals | 0 | 0 |

First openings stay well within their second. **Refreshes in a burst still take over 100 ms.** The higher rate is within the limits only because they are then
under 1% of all. Another run at 1,100 had 104 ms. Only the final count of the table was checked in these runs. Before
[two changes](../density.md) refreshes had 323 and 328 ms, over twice the history and with the driver's default of 900 connections, too few for the burst.
On 16 cores of a nearly idle machine, 6f35075 was **within the limits** at 1,100 queries/s over three bursts: p99 was 77 ms for refreshes (87, 114 and 107 in the bursts' 10 s) and
178 ms for first openings, and none of 21 checked answers was wrong. The nine errors seen before at 2,250 did not recur, and remain unexplained.

## Cold data

This had a virtual machine of 8 cores to itself. One server held 300 million rows, 7.6 to 8.1 GiB with summaries, and was allowed **1,900 MiB, page cache
included**, by a cgroup. The other nodes and the driver were outside that limit; the broker's cache was 380 MiB. The page cache was dropped before each run.
The host caches the virtual disk (4 KiB reads took 45 µs), so it was capped at an SSD's 500 MiB/s and 20,000 reads a second. Read-ahead was 128 KiB.

```sh
baton up --dir /tmp/c --servers 1 --ingesters 1 --memory 1900MiB --no-restart &
baton bench load --rows 300e6 --days 365 --replicas 1
# Once it has settled, start server-0 again, by its argv in cluster.json, under `systemd-run --scope -p MemoryMax=1900M`.
baton bench run --events-per-s 20000 --qps 1500 --seconds 120 --turnover 0.1 --classes advertiser,publisher,exchange
```

| p99 in ms | Refreshes | Their worst 10 s | First openings | Failed |
|---|---|---|---|---|
| Dashboards, 1,500/s, two runs | 2.1, 1.5 | 2.8, 1.9 | 7.6, 12 | none |
| Dashboards, 500/s, `--no-cache` | 14 | 23 | | none |
| With 5% analysts, 300/s, two runs | 84, **121** | **141, 389** | 849, **over 1% refused** | 40% of analysts' queries; 0.1% of dashboards' |

**Dashboards alone are far within their limit.** They read summaries and a tenant's own rows, which is about as much as fits. No checked answer was wrong.

- **Analysts beside them fill the disk**, since they read raw rows of the whole year. The server then refuses long scans, which keeps refreshes near their limit
  but not within it. Before it did, a quarter of all queries failed ([journal](../scheduling.md#when-the-disk-is-the-limit)). The first run of the first row, and the second row, are from before that too.
- **A start from an empty page cache takes about 5 s of reading**, because a column's first use checks all of it: 2.6 GB here. With all 1,500 queries/s
  arriving at once (`--cold`), 2,899 failed in the first 10 s, nearly all refused, and none after. Opened eight at a time, as before the runs above, up to 35 of 10,000 panels were refused.
