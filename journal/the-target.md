# The target, with tenants, joins and repeats

## The question

One machine cannot hold 100 billion events beside 120 servers, and its faults share one kernel. So we do not know whether 600,000 events and
1,500 queries a second stay within the limits for 30 minutes over such a history, with each kind of fault, now that a third of the panels join,
advertisers are under a row filter and 1% of the events are repeats. A rehearsal with a quarter of the servers and the full rates comes first.

**It did not pass.** The healthy stretches were within the limits, but 10 of 21 faults took dashboards over 250 ms, and one got 6,266 queries refused.

## What ran

One run, on virtual machines in three zones with 4 GiB a core. Their traffic goes through tunnels, with a least round trip of 2 ms, and their processors differ by up to
a factor of two. Their hosts were busy: in 93 of 538 samples of 10 s, a broker's machine waited for more than one of its cores, and at worst for four.
The build was 37dd8fd with the four changes below: bd665f1, 3ca33c8, 2bdc30c and 23a75a3. It has none of that day's later work on scans, joins or keys, and `sql` and `bench` were only lightly optimised.

| | Machines × cores | Processes |
|---|---|---|
| Servers | 15 × 8 | 120 |
| Ingesters, for 40 partitions | 6 × 8 | 12 |
| Brokers, behind HAProxy, which asks `/ready` every 100 ms | 3 × 8 | 3 |
| Coordinators, each with an etcd member | 3 × 2 | 3 |
| MinIO, as single servers behind `baton-testkit s3-router`; Kafka; the driver | 12 × 4; 3 × 2; 1 × 8 | |

Servers had `--threads 4 --memory 4GiB --job-memory 8GiB --job-slots 1 --extra-copies 768MiB --disk-capacity 3GiB`, and ingesters `--threads 4 --memory 14GiB`. Coordinators had `--expiry-undo 1s`
and `--garbage-grace 3m`, or 20 to 40 s during the load. The table declared `baton bench`'s summaries, and samples that are weighted by cost, of users, and in four orders.

```sh
baton bench load --kafka $KAFKA --partitions 40 --keep-raw 2h --tenants 4095 --dedupe 10m --joins --row-filter ...
baton bench load --backfill --rows 100.32e9 --days 1.92 --end $MIDNIGHT --most-raw-rows 5.2e9 --shard I/1584 ...
baton bench plan --events-per-s 600000 --lasting 35m; baton bench feed &
baton bench ask --sticky --qps 1500 --seconds 1800 --refresh 30s --turnover 0.1 --estimate --check 1 --connections 4000 --record FILE
baton bench ask --sticky --qps 15 --viewers 60 --seconds 1880 --span 1h --seed 2 --estimate --check 4
```

The load took 31 minutes, with 22 more machines of 8 cores. The table then counted exactly 100,320,000,000 events, and the count and spend of each of the first 45 of its 46 whole hours
equalled the generator's. The raw rows of the day grew from 1.3 to 2.3 billion during the test.

## Results

| Median; p99, in ms | Dashboards | First openings | Analysts |
|---|---|---|---|
| The first 114 s, before any fault | 11; 38 | 15; 51 | 44; 178 |
| The last 234 s, after all | 15; 62, and 116 in the worst 10 s | 21; 90 | 67; 249 |
| All 30 minutes, with failures as infinite | 16; **386** | 21; 424 | 61; 490 |

Of 2,827,533 queries, 1,704 failed with a lost broker before the balancer turned away from it, and 6,266 were refused. Events were visible within 13.8 s at worst. Of the analysts' answers, 76% were estimates.
All 88 sampled answers of the second driver, over an hour each, were right: 20 with a join and 24 under a row filter. The bounds of 1,697 of their 1,715 estimated cells held the truth.
**The first driver's sample, which reaches into the history, was not judged:** replaying it had not ended after 40 minutes on 8 cores.

A fault hit a whole machine, so eight servers or two ingesters, and lasted 20 s unless the row says otherwise. These are the answered dashboards' p99 in ms in the worst 10 s, against a limit of 250.

| During the fault; after its end | Killed | Paused | Cut off |
|---|---|---|---|
| Servers | 46; 120. Destroyed: 141 | **287** †; 48 | 29; 53 |
| Ingesters | 59; 76 | 38; 53 | 59; **251** † |
| The leading coordinator | **707** †; 120 | 44; 65 | |
| etcd's leader | 52; 46 | 38; 42 | |
| etcd's quorum, 12 s | | 45; **524** | |
| A broker | 127; 79 | **342; 1,307** | 91; **1,474** |
| All of MinIO, 12 s | | 50; **926** | **300; 854** |
| A third of Kafka, 6 s | | 193; 192 | |
| A zone | 121; 88 | 237; **1,120** | **1,598; 1,785** |

† One broker's machine was waiting for 3.6 to 4.0 cores in just those seconds, and had begun to before the fault. The others may have suffered from that too, but less.

Analysts stayed under their limit of 2 s but for the zone that was cut off, with 3.0 s.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| Cores of all brokers | 4.9 | 5.0 | 5.6 | 5.9 | 5.8 | 5.3 |
| Of all ingesters | 6.3 | 6.7 | 6.8 | 7.0 | 7.4 | 7.1 |
| Of all servers | 15.0 | 15.6 | 17.4 | 17.7 | 19.3 | 18.4 |
| Most anonymous memory of a broker, GiB | 4.7 | 4.8 | 5.5 | 5.3 | 5.2 | 5.2 |
| Of an ingester | 2.0 | 2.1 | 2.1 | 2.2 | 2.8 | 2.3 |
| Of a server | 0.7 | 1.1 | 1.0 | 0.7 | 0.8 | 2.4 |

Brokers and ingesters levelled off. **The servers' CPU rose by a quarter,** and the last peak of their memory is unexplained.

## What is left

None of these causes has been confirmed.

1. **A broker that returns with its old state costs 1.1 to 1.5 s,** where one that was killed costs under 0.1. It says that it is ready at once, and its mirror and families are 20 s behind.
2. **So does ingestion that catches up** after MinIO or etcd has been away: 0.5 to 0.9 s. Every refresh then needs 7 million new events, in checkpoints that are too large to be bundled.
3. **The door refused queries for 50 s** once a zone was cut off, although no broker used more than four of its eight cores. One was waiting for nearly three more. Most were publishers' panels, which all come from one admin.
   Its turns go by how many queries end within 24 ms, so a broker whose queries wait for others may look overloaded.

## What the rehearsal changed

It had 30 servers, half the ingesters' cores and 3 billion events. With 8,550 dashboards, 46% of the queries failed, though its load had only just ended. With 2,000, dashboards' p99 was 70 to 220 ms, and the busiest broker used 4.4 cores.

| Found | Change | Gain |
|---|---|---|
| Each change of the labels made joined panels read their whole windows again, twice, since the list of keys is part of the scan and of its pilot. Those lists also made their families' folds dear | One tenant's facts get no key filter, and a listed key needs no pilot | Publishers' joined panels had 3 to 4 times the p99 of plain ones, and now have the same |
| Analysts' scans of the mirror took 1.2 of a broker's cores | They go to the ingesters, beyond 8 million events | Together with the first, 1.4 to 1.9 cores a broker, on other machines |
| With 900 leaves, choosing a sample took 27% of a broker's CPU, on the threads that serve refreshes | A list of summaries is compared with the scan once | Not measured by itself |
| The rate lay at the mirror's threshold, so a broker dropped its mirror and copied 1.2 GB again | A third of the threshold, and half of that to keep one | Not measured by itself. Without mirrors, the rehearsal's ingesters took 15 cores and p99 was 175 to 1,018 ms |

We weighed learning for each plan whether its key filter pays. That state would be shared by tenants, and a change of it would void all their panels at once. So the rule looks only at the query.

## What went wrong around it

- **A MinIO machine was lost for good,** with a twelfth of deep storage, just as a first attempt began. Queries went on, and ingestion stopped. When it came back empty, all coordinators and brokers exited, as they must
  if a confirmation is gone. `baton catalog take-over --allow-missing-files` and a restart of every node brought the cluster back, 174 files short. Servers had the rows, but most partitions had lost ids of `dedupe`.
  We gave those up, and deleted the eight minutes around the loss from the table and from the ledger. A job that needed a lost original failed, although servers had copies.
- We replaced one broker's machine beforehand, whose host kept 2.6 cores from it. Dashboards' p99 had been 65 to 120 ms.
- Queries during the load were a mistake. Its raw rows were cold and every commit changed their windows, so up to half were refused.
- With under 2 GiB for jobs, leaves of one hour stopped merging at 38 MB. MinIO keeps deleted objects for minutes, which nearly filled its disks.
