# What each role used, and the bill

The rules of thumb for sizing come from these runs. *The target* is 600,000 events/s and 1,500 queries/s, kept for 18 months.

## Measured

The events have 14 columns and eleven summaries. Unless another source is named, this is from
[one run on 183 small machines](../scale-out.md), at 600,000 events/s and 1,500 queries/s, 75 of them analysts'.

| | Cores in all | Most memory of one | Network in, for one |
|---|---|---|---|
| 40 ingesters | 10 | 0.6 GiB | 3.3 MB/s |
| 120 servers | 11, and 17 after 25 minutes | 2.0 GiB | 5 MB/s, nearly all of it the scrub |
| 6 brokers | 3 | 2.7 GiB | 27 to 34 MB/s |
| 3 coordinators | 0.15 | 56 MiB | 0.5 MB/s |

- The highest rate within the limits on those machines was 4,500 queries/s, and 6,000 was not. That was before
  mirrors and stripes.
- A row took 23 bytes with its summaries in the half hour of stream, and 30 in the sparse history.
  A raw row with two indexes takes 22.6.
- Kafka received 45 MB/s, compressed with LZ4.
- Deep storage received 65 MB/s, and sent 620 to 690 MB/s. Most of that was for the scrub, which has since been made 16 times slower.

Other runs add these figures:

- [With mirrors and stripes](../dashboard-tails.md), on 500 million rows and 100,000 events/s, 8 servers on 12 cores and
  one broker took 5,000 queries/s. 120 servers on 160 cores and 15 brokers took 60,000.
- The target's rates over [the samples of 28 trillion rows](../sampled-history.md) took 15 cores on servers, 6 on brokers
  and 4 on ingesters.
- [A catalog of 900,000 segments](../placement.md) takes 0.6 GiB on a broker and 0.7 GiB on a coordinator, and is ready
  within 1 s.
- [An exact top 100 or `COUNT(DISTINCT)`](../top-n.md) of 100 million groups takes under 0.9 GiB on a server.
- With [four times as much data as memory](other-schemas.md#cold-data), dashboards alone are unaffected,
  but analysts saturate a disk of 500 MiB/s.
- With `--file-rows 50000000`, 200 million loaded rows that span six minutes became seven segments of up to 32 million rows. A
  server took 3.3 GiB while it compacted them.

### With 100 billion events

These are from [one run](../large-history.md) on 14 servers of 8 cores, in which old days were rolled up as
they were loaded. Tuning chose 18 summaries, and samples of rows and of users in four orders.

| | |
|---|---|
| A backfill, with its roll-ups | 38 million rows a second, on about 165 cores in all, with the loaders and the S3 servers |
| Cores at 600,000 events/s and 1,500 queries/s | 11 on servers and 6 on ingesters. The broker's were not recorded |
| Most memory of a server; of one of 3 ingesters; of a coordinator | 2.7 GiB; 4.2 GiB; 60 MiB |
| The catalog | 1,700 segments, in a snapshot of 1.4 MB |
| Bytes a streamed event | 19.4 raw, 11.6 in samples and 0.6 in summaries |
| Bytes a rolled-up event | 0.42 in samples and 0.044 in summaries |

## Whether the target fits on 120 servers

On 120 servers of 2 TB each, two copies of 28 trillion events leave 4.3 bytes for each event. **Baton takes 23, which is over five
times as much,** or 20.4 without summaries and indexes. These events have a random user id and several random amounts, which no
encoding shrinks much. With such events the history fits those servers only if most raw rows are cold.

## Local bytes with 8 days raw

Fifteen minutes at the target's density, 540 million rows, were loaded and left to settle. That is a quarter of the hour that we had
aimed to measure, and they were loaded, not streamed.

```sh
baton bench load --rows 540e6 --days 0.010416666 --replicas 1
baton sql "SELECT origin, SUM(size) FROM sys.segments GROUP BY 1"
```

| With `"keep": {"local": "8d"}` | Measured, in bytes an event | Local for | Extrapolated: GB on each of 120 servers, with two copies |
|---|---|---|---|
| Raw rows, with two indexes | 19.3 | 8 days | 133 |
| Eleven summaries, by the minute and the hour | 0.94 | 540 days | 440 |
| Their days and months | Not measured, but modelled | 540 days | 11 |
| The default sample of 1 in 64 | 0.33 | 64 days | 18 |
| The sparser ones | 0.05 | 540 days | 23 |
| **In all** | | | **625** |

By the same model, weighted samples in three orders, samples of users, and summaries for analysts would take about 610 GB in the
place of the default samples' 41. That makes **1.2 TB, against the 2 TB that a server has**. The measured summaries were in five
segments that each had their own hourly cells, so a whole hour probably takes less than this.

## Extrapolated

At 23 bytes a row, and with all rows local:

| | |
|---|---|
| Deep storage | 650 TB |
| On each of 120 servers, with two copies | 11 TB |
| Or, the number of servers of 2 TB | 650 |
| Repairing one of the 120, at the default 2 GiB/s | 85 minutes |

- **With raw rows rolled up after 8 days,** the bytes of the run of 100 billion events come to 26 TB in deep storage, and 440 GB on
  each of 120 servers with two copies.
- **Segments.** Segments grow with the density, with no setting, if servers have 24 GiB. We
  ran the policy of compaction on its own for eight hours of this stream. It then leaves 1.2 million segments for 18 months: 1.04
  million of raw rows, 80,000 of summaries and 70,000 of the default samples. That is about 1 GiB of catalog on each broker and
  coordinator. Real servers have written segments of that size after a load, and of half that size under a stream. Servers of 12 GiB
  keep segments of 8 million rows, about six million of them.

## The monthly bill

This is for deep storage alone, at S3 Standard's list prices as we remember them: $0.005 for a thousand PUTs or LISTs, $0.0004 for a
thousand GETs, and $21 to $23 for a TB. So one PUT a second costs $13 a month, and one GET a second $1. Check today's prices.

### Measured: a small user

There are 300 tables of 4 Kafka partitions, with 1,000 events/s in all, on two ingesters and two servers, with S3 behind 50 ms. Each
column is one run of `scripts/many-tables target/release/baton target/release/baton-testkit DIR --kafka [--etcd] -- --threads 4
--memory 4GiB` on a machine of 6 cores.

| | With etcd | With etcd, and 1% bad events | With the catalog in S3 |
|---|---|---|---|
| Length of the run | 22 minutes | 11 minutes | 22 minutes |
| Objects written a second, on average | 4.4 | 6.3 | 6.0 |
| The same, in the one minute of ten in which all partitions seal | 22.5 | 24.5 | 24.1 |
| GETs and LISTs a second | 36 and 0.8 | 33 and 0.8 | 37 and 11.5 |
| **Requests, a month** | **$104** | **$127** | **$264** |
| From Kafka's acknowledgement to an answer: p50, and the worst | 0.84 s, 1.45 s | 0.85 s, 1.45 s | 1.12 s, 1.75 s |
| An ingester's most memory, and its cores | 532 MiB, 0.55 | 449 MiB, 0.53 | 494 MiB, 0.50 |
| An ingester's most threads | (266) | 89 | (236) |

The threads in brackets are from before ingesters had a bounded pool. Threads and memory were not measured with more Kafka brokers
than one, or in a takeover. No run was long enough for a compaction. With one for every ten seals, they would add about 0.2 objects
a second.

Without packs, there would be an object for each checkpoint, which is about 680 a second here,
or $8,800 a month. Each partition still writes one seal for each `chunk`, so a longer `chunk` saves most of the remaining requests.
Without etcd, brokers and coordinators list the bucket to read the catalog's head, so queries add to the bill.

### Counted: the production mix

This is 40 s of one run of `baton bench feed` at 100,000 events/s, with seven partitions, two ingesters, two servers, live shards and no queries. The test S3 counted the requests, and the nodes' metrics the bytes.

| | |
|---|--:|
| PUTs of files, a second | 6.4 |
| GETs of files, a second | 14.3 |
| GETs of the owner's record, a second for each node | 1.0 |
| Bytes an event in Kafka, with LZ4 | 145 |
| Bytes an event pushed to the two holders of a live shard | 131 |
| Bytes an event that ingesters write to deep storage; read from it | 151; 182 |
| Bytes an event that servers write; read | 30; 234 |

The guide scales these to 12 and 200 ingesters of 50,000 events/s each, among 150 and 480 nodes. Two thirds of the slices cross a zone, and so do two thirds of Kafka's bytes without a replica in each zone.
The reads come to 650 TB a month at 600,000 events/s, beside the scrubs' below. The run was too short for the later merges, so servers' PUTs are too few. The mix's rows are wider than those of 23 bytes.

### Extrapolated

| A month | The small user, after a year | The target, after 18 months |
|---|---|---|
| Storage, at 23 bytes a row | 0.7 TB: $17 | 650 TB: $14,000 |
| PUTs | As measured: $57 | 44 a second, of which 40 are one for each ingester: $570 |
| LISTs | As measured: $10 | 5 a second: $65 |
| GETs, without queries of cold rows | As measured: $37 | 400 to 620 a second: $420 to $640 |
| **In all** | **About $120** | **About $15,000** |
| Read by the scrubs | Up to 4 TB | About 410 TB: 80 by servers, 215 of cold files and 115 of tails |

The target's GETs are 170 for the owner's record, 130 for the tails' scrub, 80 by followers and probes, and 30 to 240 for the copies
of new files. Reading is free within a region only through a gateway endpoint. Through a NAT gateway, the target's scrubs would cost
about $18,000 a month more.
