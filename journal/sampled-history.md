# The samples of 28 trillion rows, with faults at peak

**Analysts' queries over a month had a p99 of 178 ms, and those over a year 245 ms, faults included. Their bounds held the true value in 99.1% of cells.** No fault failed a query,
but for those on a killed broker, and dashboards stayed within 124 ms. Before the faults, dashboards' p99 was 106 ms, which misses their limit of 100.

## What ran

One run of f35e87d, as it stood before some names were changed. The history was 18 months of the target, generated directly as a sample of one event in 32,768, and
[loaded as one](../docs/guides/sampled-loads.md). That is 854 million rows, and took 52 s. On top of it, Kafka carried the target's 600,000 events/s for nine minutes.

```sh
baton bench load --kafka $KAFKA --partitions 40 --rows 28e12 --days 540 --sampled-one-in 32768 --end $NOW --shard I/12
baton bench plan --events-per-s 600000 --lasting 9m; baton bench feed &
baton bench ask --sticky --qps 1500 --connections 4000 --warmup 100 --seconds 330 --check 5 --record FILE
```

There were 35 virtual machines in three zones, with 4 GiB a core. Their traffic goes through tunnels on their own cores, and their processors differ by up to a factor of two.
Settings were the defaults, but for `--garbage-grace 2m` and `--extra-copies 1GiB`, which the small disks needed. Tuning chose the samples' orders during the run.

| | Machines × cores | Baton's cores in all | Most anonymous memory of one |
|---|---|---|---|
| 120 servers | 12 × 8, and one of 1 | 15 | 360 MiB |
| 40 ingesters | 3 × 7 | 4 | 330 MiB |
| 6 brokers | 6 × 8 | 6 | 3.3 GiB, of which 1.7 are the mirror |
| 3 coordinators, each beside an etcd member | 3 × 2 | 0.4 | 60 MiB |
| Kafka with the feed; the test S3; the driver | 1 × 8; 8 × 2; 1 × 4 | | |

## Analysts

Every answer was an estimate. Of 100 answers that were checked, dashboards' among them, none was wrong. The bounds of 5,813 of their 5,864 estimated cells held what the generator's distributions give.

| Window | Queries | p99, ms | Rows read, on average | Nodes asked | KB received |
|---|---|---|---|---|---|
| A month | 4,951 | 178 | 13 million | 28 | 300 |
| A year | 6,320 | 245 | 7.5 million | 74 | 1,230 |

## Faults

p99 in ms of the worst 10 s, from each fault to the next. The limits in a fault are 250 and 2,000. There were 496,000 queries, and none was refused. Events were visible within 7 s throughout.

| Second | | Dashboards | Analysts | Failed |
|---|---|---|---|---|
| 0 | Healthy | 124 (**106** in all) | 226 (167) | 0 |
| 97 | A server is destroyed | 81 | 226 | 0 |
| 122 | An ingester is paused for 15 s | 83 | 154 | 0 |
| 157 | A zone is cut off for 25 s: 40 servers, 13 ingesters, the leading coordinator and etcd's leader | 122 | 503 | 0 |
| 182 | It is healed | 81 | 164 | 0 |
| 212 | A broker is killed | 81 | 181 | 15, on their connections to it |
| 238 | The leading coordinator is killed | 77 | 178 | 0 |
| 262 | The same zone is cut off from S3 | 99 | 213 | 0 |
| 277 | Four ingesters of another zone are paused besides, for 15 s | 99 | 192 | 0 |
| 317 | It is healed | 85 | 192 | 0 |

In the [run before](scale-out.md#faults), the zone cost 261 ms, and the double fault failed 467 queries. [dashboard-tails.md](dashboard-tails.md) has what changed for the first, and [cut-off.md](cut-off.md) for the second.

**The healthy seconds were the slowest.** The servers were then fetching their first extra copies and tuning's new samples, at 1.5 GB/s from the stores. The dashboards also turned four minutes
old, at which age the cache reads each window once more. We did not tell the two causes apart. Over all 330 s, dashboards' p99 was 87 ms.

## What it does not show

- **It is not 28 trillion rows, and not all of their samples either.** We had planned one event in 4,096, which would have taken eight times as long to load. Where a query's budget
  of rows would have allowed a denser level, as for a small tenant or a short window, it read fewer rows here than it would have, and got wider bounds.
- Dashboards are exact, so their windows reached back only to where the history ended, ten minutes at most. They did not slide, and read no long summaries.
- Analysts asked for totals in the place of counts of users and minima, which a sample of rows cannot give.
- The table's 33 GiB fitted in memory. The generator's columns are independent, which is kind to estimates.
- Each fault happened once. Most machines held ten nodes or more, and only single processes, or whole zones, were hit.
