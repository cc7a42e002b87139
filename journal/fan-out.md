# Making machines add capacity

Mirrors have since been replaced by [live shards](live-shards.md#the-default-and-what-went-with-it).

**A refresh now asks no node, and an analyst about five, on 120 servers as on 8. The aims for the rate were missed all the same.** From 8 servers to 120, the rate that was
answered without a refusal grew ten times, to 90,000 mixed queries/s, though a lower step had some. The rate at which *every* broker kept dashboards within 100 ms grew only from 7,000 to 15,000, where we aimed
at ten times and at 30,000. [docs/concepts/fan-out.md](../docs/concepts/fan-out.md) describes what was built, in fdcc0ca. [dashboard-tails.md](dashboard-tails.md) has the causes, and a later run that met both aims.

## The problem

374 cores held 4,500 queries/s where 16 hold 12,000 ([scale-out.md](scale-out.md)). There were three causes, and each grows with the cluster.

1. A refresh reads a second of events, but asks every ingester for its share.
2. An analyst asks every server that has a file in the window, and for a top-N each sends up to 64 KB of ceilings, twice.
3. Nearly every window ends now, so every analyst reads the newest files, and each of those is on two servers however many there are. We found this one by
   arithmetic: at 4 ms for a file, two servers of two cores allow 1,000 analysts a second.

## Options

Only the two that were chosen were built. The others were weighed on paper.

| For the tail | |
|---|---|
| Gather a table's partitions on a few ingesters | A refresh asks few, but those few get every refresh, so it does not scale |
| Divide the tail by key range | Tenants are advertisers *and* publishers, and analysts filter by neither |
| Skip ingesters whose checkpoints cannot match | Tenants are asked about as often as they occur, so most checkpoints match |
| Many followers, each with the whole tail | One request for a refresh. But the catalog and the balancing of partitions change, and each follower reads deep storage, and so lags behind the head |
| **A mirror on the broker** | No request, and no change to the catalog. Each broker pays for the whole stream, so it is kept only while it saves more than that |

| For the files | |
|---|---|
| Keep a key range together across time | It helps one filter column of four, and a large tenant falls on one server |
| Merge on the nodes before the broker | The bytes move to the servers and do not shrink. It does nothing for cause 3 |
| Groups of replicas in the catalog | Linear by construction. But repair, balancing and draining must all learn of groups, and an operator must choose their number |
| **Extra copies in stripes, as a cache** | The same effect, and placement and repair stay as they are. A stripe's servers all have the same files, so the least busy can be asked |

A copy on demand alone would leave each new file to its two holders until its stripe had fetched it. So the coordinator has the stripe fetch it before the commit.

## Counts, on one machine

48 servers and 20 ingesters as processes, 10 million rows in 34 segments, 20,000 events/s on 40 partitions, and 300 mixed queries/s. One run each.

```sh
baton up --dir DIR --servers 48 --ingesters 20 --memory 256GiB --threads 2 --file-rows 200000 --extra-copies 128MiB &   # off: --extra-copies 0MiB --mirror-memory 0MiB
baton bench load --rows 10e6 --partitions 40
baton bench run --events-per-s 20000 --qps 300 --viewers 300 --warmup 15 --seconds 30 --dir DIR --record FILE           # FILE has each query's stats
```

| | Off | On |
|---|---|---|
| A refresh: nodes; bytes received | 17.7; 3,290 | 0.003; under 1 |
| An analyst: nodes; bytes received | 26.1; 190,000 | 3.1; 60,000 |
| Cores of the broker; of the ingesters | 0.61; 1.29 | 0.41; 0.39 |

The mirror also receives the stream, which was about 1 MB/s here, and 5 MB/s at 100,000 events/s.

## From 8 servers to 120

Virtual machines with 4 GiB a core, whose traffic goes through tunnels on their own cores, and whose processors differ by up to a factor of two. Both clusters had servers of 2 cores, a broker of
8 cores for every 8 servers, 40 ingesters on ten machines, the built-in log, and three coordinators of 2 cores with etcd beside them. Deep storage was the test S3, spread by name over 4 or 8 machines.
Each got the same 500 million rows over a year, and then **100,000 events/s, a sixth of the target's**. Settings were the defaults but for `--garbage-grace 2m`, so tuning added summaries during both runs.
The binary was fdcc0ca as it stood before samples were stored and checkpoints packed.

```sh
baton bench load --rows 500e6 --partitions 40 --end $NOW --shard I/19
baton bench plan --events-per-s 100000 --lasting 12m; baton bench feed &
baton bench ask --url $BROKER --seed $N --qps 1000,2000,3000,4000,5000,6000,7000 --warmup 120 --seconds 20 --record FILE    # one for each broker
```

Each broker had 2,000 viewers of its own, so its cache did no better in the large cluster. One run each, 20 s a step; p99 in ms.

| Queries/s for each broker | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 | 6,000 | 7,000 | 8,000 | 10,000 |
|---|---|---|---|---|---|---|---|---|---|
| **8 servers**: dashboards | 23 | 23 | 33 | 31 | 38 | 48 | 70 | **107** | **167** |
| Analysts | 73 | 86 | 474 | 191 | 120 | 194 | 214 | 244 | **1,042 refused** |
| **120 servers**: in all | 15,000 | 30,000 | 45,000 | 60,000 | 75,000 | 90,000 | 105,000 | | |
| Dashboards, on the median broker | 65 | **104** | 86 | **105** | 98 | **107** | **126** | | |
| On the worst | 96 | **145** | **153** | **288** | **1,733** | **178** | **5,108** | | |
| Analysts, on the worst | 214 | 225 | 217 | 416 | **489 refused** | 332 | **5,374**; 22 refused | | |
| Brokers within all limits, of 15 | 15 | 4 | 10 | 6 | 0 | 3 | 3 | | |

The small cluster answered 9,000 without a refusal. At 60,000 a refresh asked 0.1 to 0.3 nodes, mostly servers when a window's edge moves on the minute, and an analyst 4.8 nodes, for 150 KB. That is
under 8 KB for the average query, where the earlier run had about 120 KB on eight times the rows. A broker took in 39 MB/s, and a server had 0.7 of its 2 cores busy.

- **Dashboards' p99 is high at any rate on the large cluster**: 65 ms where the small one has 23, although a refresh asks no data node. The likely cause is the read of the catalog's head. Each busy broker reads it
  without a pause, and the machine of etcd's leader had 1.4 of its 2 cores busy by its own count, and all by its host's. We did not confirm that with a larger machine.
- **The first extra copies took three minutes**, in which an analyst's nodes fell from 23 to 5. They were about 170 GB, from stores that gave 1.3 GB/s together.
- **The refusals at 75,000 came with a wave of 40 seals.** Analysts asked 15 nodes for those seconds, so the stripes had probably not got the new files within the commit's wait.
- In the seconds in which a broker took over a second, the busiest had over 7 of its 8 cores busy.

## Faults, at 30,000 queries/s

The same cluster. A zone had 40 servers, 12 ingesters and a coordinator, and no broker. **No query of 4 million failed, and 20 sampled answers were right. The limit of 250 ms was missed.**
Dashboards' p99 in ms of the worst 5 s, which before any fault was 98 to 348, on the minute:

| | 14 brokers | The fifteenth |
|---|---|---|
| The zone is cut off for 25 s | 77 to 117 | **575** |
| It is healed | **610 to 648** | **1,769** |
| The zone is cut off from S3 | **259 to 369** | 237 |
| Four ingesters of another zone are paused besides, for 15 s | 54 to 101 | 211 |
| Until that is healed, with a minute's edge | 49 to 223 | **416** |

The healing deposed etcd's leader, and the election took 590 ms. We had started etcd without `--pre-vote`, against [our own advice](../docs/guides/catalog.md), and did not run it again. The fifteenth broker's machine
spent 2.7 cores outside Baton, where the others spent 1.5 at most; we do not know why. **Nor do we know why the cut from S3 cost 300 ms** in its first seconds. Later in that cut, analysts asked 20 nodes,
since the zone's servers could make no extra copies of new files. A broker does not remember such declines. We tried having it pass over a declining server for two seconds. On one machine, with
11 of 48 servers unable to copy and 15 analysts a second, that gave 4.3 nodes against 4.5, which is noise, so it was not kept. It might pay at higher rates.
