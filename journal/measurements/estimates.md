# How good estimates are, and what they cost

[Estimates](../../docs/reference/estimates.md) were measured on virtual machines of **8 vCPUs** (AMD EPYC) and 32 GiB, each with one server, one replica and the driver. That is half of the cores of
[the other figures](comparisons.md). A billion rows did not fit. Each figure is from one run, and CPU times vary by a fifth and more between runs.

| Aim | Measured | |
|---|---|---|
| Bounds hold 95% of the true values | At least 99.3% of all cells in each run; for totals alone, 97.5% and more on `adx` and `shop`, and 94.6% to 97.3% of the few on `traces` | Met |
| A total's median error is under 0.5% at the default budget | 0.39% on `adx`, 0.22% on `traces`, 0.44% on `shop` | Met |
| 95 of a top 100 are right in the median | 97 on a tuned `adx` and 93 without its summaries, 96 on `traces`, 64 on `shop` | **Partly** |
| Sixteen times the rows take under 1.5 times the CPU | 1.7 times; exact answers take 3.7 times | **Missed** |
| The density run stays within the limits for an hour | At half the load, for 21 minutes: p99 within them and CPU about level, but 33 analysts' queries were refused | **Missed** |
| Samples add at most 20% to ingestion's CPU | Nothing measurable by default; 13% for a full ladder | Met |
| From the third level down they add at most 2% to the bytes | About 0.3% by default; 2.1% for the ladder that tuning chose | Nearly |
| Exact queries are no slower | 8.1 and 8.3 ms of CPU time; 7.9 and 8.9 before samples | Met |

## Errors, margins and coverage

```sh
baton up --dir /tmp/c --servers 1 --ingesters 1 --garbage-grace 10s \
  --backfill-cpu-percent 100 --tuning-cpu-percent 100 --tuning-patience 15s --tuning-interval 5s &    # so that it tunes itself sooner
M="scripts/measure-estimates target/release/baton /tmp/c $YARDSTICK/workloads/adx"
$M load --rows 400e6 --days 365 --declare '{"replicas": 1}'    # traces: 200e6 in 35 days; shop: 200e6 in 365
$M tune --seconds 60 --estimate-rows 1e6 4.6e6 && $M tune --seconds 35 --estimate-rows 1e6 4.6e6
$M accuracy --estimate-rows 1e6 2e7
$M cost --estimate-rows exact 1e6 2e7 exact                    # the first pass warms the cluster up
```

The tables declared nothing, and tuned themselves on other queries than the 1,000 analysts' queries that were then asked. The true values are the cluster's own exact answers.
Each query's filter was also asked as a *total*: its count and sums without groups. This was 1a74335 a few commits before it landed, when an estimate did not yet
take summarised time exactly. A budget of 20 million rows is now the default for one server.

Errors and margins are in percent of the true value, and count only answers that were estimated. Pairs are the median query and the worst twentieth.

| | Budget | Exact; estimated; not estimable | Cells covered | A total's error | Its margin | A group's error | Its margin | Right of a top 100 |
|---|---|---|---|---|---|---|---|---|
| `adx`, 400 million | 20 million | 786; 206; 8 | 99.4% of 70,240 | 0.39 / 4.4 | 1.2 / 7.8 | 2.4 / 41 | 9.5 / 1,230 | 97 / 58 |
| | 1 million | 509; 461; 30 | 99.8% of 103,377 | 1.8 / 23 | 6.3 / 91 | 7.4 / 288 | 74 / 14,400 | 80 / 21 |
| ... with that ladder, but no summaries or sort key (d244815) | 20 million | 560; 351; 89 | 99.4% of 120,036 | 0.37 / 6.5 | 1.3 / 19 | 3.4 / 39 | 18 / 2,050 | 93 / 53 |
| `traces`, 200 million | 20 million | 946; 44; 10 | 99.3% of 5,460 | 0.22 / 25 | 0.78 / 27 | 1.2 / 26 | 18 / 1,370 | 96 / 74 |
| | 1 million | 824; 135; 41 | 99.6% of 14,773 | 0.76 / 16 | 3.3 / 56 | 4.4 / 138 | 58 / 14,500 | 88 / 32 |
| `shop`, 200 million | 20 million | 780; 220; 0 | 99.4% of 44,390 | 0.44 / 4.5 | 1.4 / 19 | 4.1 / 28 | 34 / 15,100 | 64 / 29 |
| | 1 million | 410; 590; 0 | 99.5% of 92,865 | 0.90 / 13 | 3.3 / 36 | 6.7 / 51 | 57 / 17,100 | 41 / 11 |

- **No answer had a group that does not exist, or a wrong cell that was not marked as estimated.**
- **At these sizes most answers are still exact,** since summaries and pruning bring them within the budget. So few of `traces` were estimated that its figures are rough:
  35 of its 37 totals were covered at 20 million, and 73 of 77 at 4.6 million.
- **What cannot be estimated** is the one template in five that asks for `MIN` or `MAX`, in `adx` and `traces`. Tuning gave it summaries, and the rest ran exactly.
- **Totals are good, and small groups are not.** In the worst twentieth of the queries the typical group has a row or two in the sample. Its bounds say so.
  The top 100 of `shop` ranks search terms behind a `LIKE` that no order prunes, and so has few sampled rows.
- Tuning chose weights on `cost_micros` and `bid_micros`, a sample of users and three orders for `adx`; a weight on `duration_ms` and two orders for `traces`;
  and weights on `price` and `revenue_cents`, a sample of visitors and three orders for `shop`. [The journal](../choosing-samples.md) compares other ladders.

## CPU time a query

Of all nodes, in ms, over the same 1,000 queries, without caches. Those that cannot be estimated ran exactly, and are counted.

| | Exact | 20 million | 1 million | Rows read at 1 million |
|---|---|---|---|---|
| `adx`, 25 million | 6.2 | 7.7 | 4.7 | 172,000 |
| `adx`, 400 million | 22.8 | 17.3 | 8.2 | 651,000 |
| **Growth; the aim is under 1.5** | 3.7 | 2.2 | **1.7** | 3.8 |
| `traces`, 200 million | 32.9 | 16.3 | 11.0 | 1,461,000 |
| `shop`, 200 million | 156 | 26.6 | 16.7 | 575,000 |

The aim is missed. In the small table most queries read far less than the budget, and so have room to grow; in the large one the estimable templates read 420,000 to 630,000 rows.
That they grow no further beyond this size follows from the design, and has not been measured.

## Density

```sh
baton up --dir /dev/shm/c --deep-storage /var/tmp/deep --servers 1 --ingesters 1 --garbage-grace 10s --release-after 2s --seal-threads 1 &
baton bench load --rows 20e6 --partitions 20 --replicas 1
baton bench run --events-per-s 300000 --late 0.01 --qps 750 --seconds 1290 --warmup 20 --check 1 --dir /dev/shm/c --estimate
```

This is **half the load of [the density run](growth.md#density-600000-eventss-on-one-machine), on a quarter of its cores, for 21 minutes** and not an hour.
The run without `--estimate` was on another machine of the same kind. Both were d244815, and tuned themselves as they ran.

| Minutes | With estimates: cores | Analysts' p99 in the median 10 s, ms | Refused | Exact: cores | Analysts' p99 | Refused |
|---|---|---|---|---|---|---|
| 0 to 5.5 | 4.3 | 100 | 3 | 4.6 | 177 | 0 |
| 5.5 to 11 | 5.3 | 323 | 0 | 5.7 | 564 | 21 |
| 11 to 16.5 | 5.5 | 368 | 11 | 6.1 | 589 | 379 |
| 16.5 to 22 | 5.4 | 298 | 19 | 6.7 | 1,362 | 738 |

With estimates, p99 over the whole run was 58 ms for dashboards, 685 ms for analysts and 1.3 s for visibility, and none of 21 checked answers was wrong. Nearly half of the analysts'
answers were estimates. **The run is outside the limits all the same, since 33 of their 48,239 queries were refused.** In 8 of its 131 stretches of 10 s, dashboards' p99 was between 100 and 121 ms.
The CPU was level over the second half, which is too short to show that it stays so. The exact run's answers were not checked.

Two earlier runs with estimates were worse. They had a budget of 4.6 million rows and the default of four `--seal-threads`. Once a minute all partitions sealed at once, the ingester took
4.5 of the 8 cores for about four seconds, and dashboards waited up to a second. One run refused 207 queries in 10 minutes. The other, which also had a since-fixed bug in ingestion, refused 1,122 in 25, and
its dashboards' p99 was 349 ms.

## The cost to ingestion and to bytes

Three clusters ran side by side on one machine for ten minutes, each with `baton bench run --events-per-s 150000 --late 0.01 --qps 1`, and so with its eleven summaries.

| | The ingester's cores | The server's | Together | Samples, in % of the raw bytes |
|---|---|---|---|---|
| Before samples (5f6b608) | 0.38 | 0.20 | 0.575 | |
| The default ladder | 0.39 | 0.19 | 0.574 | 1.9 |
| Two weights, a sample of users, four orders, three indexes | 0.39 | 0.26 | 0.652 | 61 |

The draws add 1% to the raw bytes. **The dense levels of a tuned ladder are costly.** For 400 million rows of `adx`, `sys.tuning` shows:

| Level | 3 | 6 | 9 | 12 | All |
|---|---|---|---|---|---|
| In % of the raw bytes | 52 | 17 | 1.9 | 0.3 | 70 |

Tuning had reckoned 49%, by their shares of the rows. It now counts a sampled row as 1.4 raw ones, and `--tuning-sample-bytes-percent` is 70 rather than 50, which gives the same choices. With `keep.local`, levels 3 and 6 age out.
