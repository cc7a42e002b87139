# How cost grows: slope and density

All of this was measured with [`baton bench`](../../docs/guides/bench.md), once, on a 32-vCPU Xeon. Except for the density run, the machine was shared with other work,
so trust the CPU times more than the latencies.

## Slope: sixteen times the rows

```sh
baton up --dir /tmp/c --servers 1 --ingesters 1 &
baton bench load --rows 40e6 --replicas 1       # and 160e6, 640e6; wait until `baton status` says settled
A="baton bench ask --no-cache --qps 200 --seconds 15 --warmup 5 --check 0 --dir /tmp/c"
$A --classes advertiser,publisher,exchange
$A --classes advertiser,publisher --tenant 1    # the largest of each, with a twelfth of all rows
```

CPU a query in ms, at about `7af956a`, one run each:

| Rows in the year | All dashboards: all nodes | ... the server alone | The largest tenants: all nodes | ... the server alone |
|---|---|---|---|---|
| 40 million | 1.50 | 0.45 | 1.81 | 0.53 |
| 160 million | 2.00 | 0.96 | 2.99 | 1.59 |
| 640 million | 2.53 | 0.83 | 3.52 | 1.42 |
| **Growth; the aim is at most 2** | **1.7** | **1.9** | **1.9** | **2.7** |

The totals meet the aim, but they include 0.9 to 1.7 ms on the broker, which plans every query since `--no-cache` turns off the plan cache too.
**The server's share for the largest tenants misses it.** That share rises up to 160 million rows and then no further.

There is no live stream here. Baton had no priority in these runs, and the two smaller sizes were starved of cores (load average 145, against 50 to 80),
so we give no latencies for them, and their broker took a third less CPU a query, probably because it woke less often. At 640 million rows p50 and p99
were 2.9 and 12 ms, and 5.0 and 38 ms for the largest tenants. No query was refused or failed.

## Density: 600,000 events/s on one machine

```sh
baton up --dir /dev/shm/c --deep-storage /var/tmp/deep --garbage-grace 30s --release-after 2s &
baton bench load --rows 20e6 --partitions 40
baton bench run --events-per-s 600000 --late 0.01 --qps 1500 --seconds 1800 --warmup 20 --check 1 --dir /dev/shm/c
```

One run of 659cd62 on all 32 cores, the driver and the built-in log among them. Deep storage was on a virtual disk, and the rest on a RAM disk.

**It held for 27 minutes of the 30, and so misses the aim.** Each p99 is that of the worst 10 s, in ms:

| Minutes | Live rows at the end | Dashboards' p99 | Analysts' p99 | Visibility | Cores | Refused |
|---|---|---|---|---|---|---|
| 0 to 5 | 190 million | 60 | 127 | 1,419 | 9.3 | 0 |
| 5 to 10 | 370 | 23 | 178 | 1,220 | 12.8 | 0 |
| 10 to 15 | 550 | 26 | 268 | 1,241 | 14.9 | 0 |
| 15 to 20 | 730 | 60 | 525 | 1,248 | 18.4 | 0 |
| 20 to 25 | 910 | 39 | **1,317**, the only one of 30 over 1 s | 1,259 | 22.8 | 0 |
| 25 to 27 | 980 | 61 | **3,142**; 4 of 11 over 1 s | 1,349 | 24.3 | 0 |
| 27 to 30 | 1,090 | **over 1% refused** once, 104 once, else at most 83 | **refusals**, or 1 to 8 s | 1,552 | 29.6 | **1,463** |

Over the whole run, 2.7 million queries, dashboards' p99 was 30 ms and analysts' **5.9 s**. There was no error, and none of 21 checked answers was wrong.
Anonymous memory was 12 to 17 GiB.

Every analyst's window holds all the live rows, and their filters have no summary, so their cost grows by the minute until the cores are full. Dashboards
alone, with ingestion and all jobs, take 5.6 cores ([the journal](../density.md) says how). By the end many analysts read over 20 million rows a core, and
may be refused; but **dashboards were refused beside them for a moment, which should not happen.** The next section has the remedy; this run was not repeated.

[estimates.md](estimates.md#density) has a smaller run in which analysts allow estimates.

## More analysts than cores

```sh
baton up --dir /dev/shm/c --garbage-grace 10s --release-after 2s &
baton bench load --rows 160e6 --days 1 --partitions 16          # wait until `baton status` says settled
baton bench plan --events-per-s 200000 --late 0.01 --late-by 1d --lasting 100s; baton bench feed &
A="baton bench ask --check 0 --connections 4000"
$A --classes advertiser,publisher,exchange --viewers 600 --qps 450 --turnover 0.2 --warmup 0 --seconds 70 --record d.ndjson &
sleep 7; $A --classes analyst --cold --qps 140,280,460,1150,140 --seconds 12 --seed 2 --record a.ndjson
```

The cluster had 8 vCPUs of the Xeon and the drivers two more, while the others were busy. Beside the dashboards, that is enough for about 230 analysts' queries a second.
*Before* is three runs, which alternated with three of f4d85b6. *After* is the range of those and of three more with one later change ([the journal](../overload.md)).

| Analysts ask | | Refreshes' p99, ms | First openings' p99 | Analysts answered a second | Their p99, s | Their longest | p99 of a 429, ms |
|---|---|---|---|---|---|---|---|
| 0.6 times that | Before | 15 to 20 | 15 to 32 | all | 0.14 to 0.23 | 0.7 | |
| | After | 10 to 17 | 8 to 21 | all, but 99% once | 0.16 to 0.30, and 0.97 once | 2.1 | |
| 1.2 times | Before | 24 to 52 | 20 to 29 | 212 to 264 | 3.4 to 4.1 | 7.6 | 2,340 to 3,670 |
| | After | 14 to 19 | 12 to 19 | 174 to 245 | 1.6 to 2.4 | 3.9 | 9 to 13 |
| 2 times | Before | 70 to 125 | 60 to 955 | 248 to 314 | 4.1 | 6.3 | 2,884 to 3,138 |
| | After | 16 to 25 | 18 to 59 | 225 to 288 | 1.8 to 2.5 | 4.5 | 10 to 16 |
| 5 times | Before | **30 to 44% refused** | **11 to 43% refused** | 302 to 362 | 4.7 to 6.7 | 9.1 | 2,535 to 3,838 |
| | After | 24, 46, 87, **108, 158, 213** | 33 to 315 | 395 to 451 | 2.5 to 5.6 | 11.6 | 18 to 119 |

**No dashboard's query was refused in the six runs**, and visibility's p99 was at most 1.3 s, against 2.6 to 4.3 s. In the step after the overload, refreshes' p99 was 14 to 23 ms and at least 99.5% of analysts were answered.

Those rules then refused one query in the first second after a restart, so a class now gets [a grace](../overload.md#a-cold-start-is-not-overload). Three runs of that, **the present code** (9d8b563),
again refused no dashboard. Refreshes' p99 was 13 to 14 ms at 1.2 times, 17 to 19 at 2 times, and **106, 178 and 243** at 5 times; analysts' was 2.3 to 2.5, 3.8 to 3.9 and 5.3 to 6.4 s.
One run of the old code among them had 25 ms, 53 ms and 28% refused.

- At five times, **most runs miss 100 ms**. In the two that we looked into, that came from the step's first two seconds, which followed a second without analysts.
- At 1.2 times, a tenth fewer analysts are answered on average. At five times, the longest scans take about as long as the step.
- **A flood of small queries still slows dashboards.** With 5,000 analysts' queries a second over `--span 1h` for 18 s, and the dashboards' burst of `--on-the-minute 0.1` in it, none of theirs was refused, against 16% of
  refreshes and nearly all openings before. But refreshes' p99 was **752 ms** and openings' 973. That is one run each, and we did not find out where they waited. At 2,000/s without the burst, refreshes' p99 was 26 ms against 41.
- Without overload (`bench run --events-per-s 100000 --late 0.01 --late-by 1d --viewers 600 --turnover 0.2 --qps 2000,3000,3600,4200 --seconds 9`, three alternating runs), both held the highest step, 4,200 queries/s.
  At 3,000/s the median run's analysts had a p50 of 13.6 ms against 10.1 and a p99 of 320 against 149, and a query took 3.9 ms of CPU against 3.4. At 3,600 and 4,200/s the medians of CPU were within 2%, and of analysts' p99 no worse.

## Events for a CPU second

```sh
baton up --dir /tmp/c --garbage-grace 20s --release-after 2s &
baton bench load --rows 0                       # and with --no-summaries
baton bench run --events-per-s 100000 --late 0.01 --qps 1 --classes advertiser --viewers 1 --seconds 265 --warmup 0 --dir /tmp/c
```

The nodes' CPU time from second 65 to 265, which holds five waves of seals with their handoffs, first merges and first summaries. There are two copies
of everything. One run each, side by side, on the shared Xeon and a RAM disk. The driver's 20 small queries a second are in it.

| Cores, at 100,000 events/s | Ingesters | Servers | Coordinator | Events for a CPU second | Log and broker | With those too |
|---|---|---|---|---|---|---|
| No summaries | 0.29 | 0.06 | 0.02 | **265,000** | 0.23 | 166,000 |
| Eleven summaries | 0.29 | 0.12 | 0.02 | **232,000** | 0.23 | 152,000 |

The built-in log, and the broker that takes events for it, do what Kafka does for Druid, whose 52,000 leaves Kafka out. On that footing the ratio is 5.1, against an
aim of 5. But Druid's figure is from another machine, we did not measure what reading from Kafka would add, and the later merges of hours and days are not in so short a run.

## Loading the history

300 million rows of `adx` from Parquet, as in [comparisons.md](comparisons.md), were queryable after **74 s** and summarised after **99 s**, against an aim of 120.
That is one run of e1b0ca2 with the default settings, on 16 cores of the shared Xeon and a RAM disk. The loader took 338 core-seconds, and the summaries 288.
