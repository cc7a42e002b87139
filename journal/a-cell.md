# A cell: a million events and 10,000 queries a second

## The question

The target's cluster gave way at 5,000 queries a second, with four servers on each small machine. A cell may have any number of servers. With one server for each machine, at what rate does it give way,
in which role, and in which functions? One machine cannot carry the stream, its Kafka and the drivers at once. `testing/fleet/cell.json` is the smallest layout that leaves each role idle cores.

## At 9275d310

**It gives way between 2,500 and 5,000 queries a second, and first in the brokers' cache.** One cluster of 42 machines and 276 cores ran for eight minutes, with a least round trip of 2 ms. Each step ran once, for 75 s.
The table grew from 0.5 to 1 billion events, and tuning was still building summaries, with `--backfill-cpu-percent 30`. Analysts asked only 10 queries a second, so that the dashboards' own costs show. There were no faults.
Of the sampled answers 229 were judged, and none was wrong. The last step's record has two of the three drivers.

| Queries a second | Refused | Dashboards' median; p99 in ms | Cores: brokers; ingesters; servers | Windows that were opened, a second |
|--:|--:|--:|--:|--:|
| 2,500 | None | 11; 64 | 4.0; 5.4; 21 | 330 |
| 5,000 | 1% | 17; 5,000 | | |
| 10,000 | 13% | 320; over 1% refused | 17; 6.5; 69 | **5,800** |

1. **Most refreshes had become openings.** The brokers' memory stopped growing at 2,500 queries a second, with 12,500 windows each in a cache of 1.5 GiB. That they were evicted is an inference, since the cache had no metrics.
2. **A refresh without a tenant read all 30 million new rows.** Publishers and staff ask 3.5% of the queries, and refreshes took 7 cores at the lowest rate.
3. **A stream that is 42 MB/s when sealed moved 1,370 MB/s** into brokers, ingesters, servers and stores. Checkpoints took 107, slices 214, followers 144, and servers wrote 209 and read 508.
4. Linux had put each of a machine's programs into a scheduling group of its own, since the fleet gave each a session. So in the target's earlier runs, one server's niceness did not count against another's.

## At 80f0a4b7, with the first changes to windows

The same layout ran with 75 analysts a second, `--cache-memory 8GiB` and the same steps, once. **It was far worse: half to nine tenths of the queries were refused from 5,000 a second on, and up to 70% at 2,500.**
Events were up to 42 s late. Of the sampled answers 230 were judged, and none was wrong.

The hosts differed too. One kept 2 to 3.5 of an ingester's 8 cores throughout, and another 5 of a Kafka machine's. So the two runs do not say whether the changes made it worse. They do show a loop that feeds itself:

| Each second | In a calm half minute | In the loop |
|---|--:|--:|
| Slices that holders fetched from ingesters | 1 | 20 to 80 |
| Live pieces that holders declined | 1 | 1,600 to 3,700 |
| Scans that fell back on the ingesters | 0 | 600 to 1,600 |
| MB that servers read from deep storage | 740 | 1,100 to 1,500 |
| Busy cores of the ingesters' 24 | 8 | 15 to 20 |

A commit waited only 30 ms for its slices, so a slow ingester's arrived late at both holders. Those declined after 50 ms, and every refresh went to the ingesters. They declined too, and servers read whole checkpoints from deep storage.
That filled the network, and the slices came later still. Ten seals were left to the ingesters. Our first guess, from the counters alone, was that the holders fetched from deep storage, which they never do.

So slowness must cost freshness, and no work for queries: a tick now waits for one holder of each shard, a broker asks the holders again, and only eight of its scans fall back at a time.

## At fa8b2660

Does the loop stay away at the same load, also when an ingester is starved on purpose? And what do faults cost? The same layout ran for 18 minutes, with the settings of the last run. Everything ran once.

**The loop is gone, and 5,000 queries a second hold. But a cell is missed, and the loss of an ingester collapsed the cluster.**
The table grew from 0.5 to 1.5 billion events and fitted in memory. The hosts again kept up to half of single machines' cores.

| Queries a second, beside 75 analysts' | Refused or failed | Dashboards' median; p99 in ms | Staff's p99 | Openings' | Analysts' | Cores: brokers; ingesters; servers |
|--:|--:|--:|--:|--:|--:|--:|
| 2,500, in the stream's second minute | 5% | 23; over 1% refused | | | | |
| 2,500 | None | 12; 83 | **148** | 134 | 308 | 6.2; 5.7; 34 |
| 5,000 | None | 12; 73 | **132** | 117 | 334 | 9.1; 5.7; 47 |
| 10,000 | 3% | 59; over 1% refused | | | | 19; 6.7; 80 |

The aim is 10,000 on 35 cores and 600 MB/s. **5,000 took 63 cores and 1,180 MB/s,** so 12 ms a query with ingestion and tuning, and a further query took 3 to 8.
No step was within all limits, since the staff's panels missed 100 ms. Of these steps' sampled answers 340 were judged, and none was wrong. The bounds of 2,022 of 2,031 estimated cells held the truth.

### Where the time went at 5,000

| Cores | Brokers, of 48 | Ingesters, of 24 | Servers, of 120 |
|---|--:|--:|--:|
| Baton computing | 9.1 | 5.7 | 47 |
| Of that: dear scans; cheap ones; refreshes | | | 13.5; 4.8; 9.0 |
| The runtime's threads, with requests, slices and transfers | 8.6 | 1.0 | 10.3 |
| The rest, mostly jobs | | | 10 |
| Other work, such as the network's tunnels | 4.5 | 1.9 | 7.7 |
| Kept by the hosts; idle | 2.4; 32 | 1.5; 15 | 2.7; 62 |
| MB/s received; the stores had 305 | 78 | 154 | 641 |

| Median; p99 in ms | 1 to 12 requests | More |
|---|--:|--:|
| In all, on the broker (the limit is 4) | 8.3; 68 | 31; 275 |
| Half of the requests had been answered | 5.6; 47 | 11; 123 |
| 90% had | 6.9; 62 | 22; 194 |
| The last had | 7.0; 64 | 29; 259 |
| The last one's CPU time | 0.6; 12 | 1.7; 85 |

A query made 3.7 requests. The last ones waited on the way, and not in the servers' queues, whose median was 0.1 ms. At 10,000 the busiest servers had 7 of their 8 cores in use, while the mean was 5.3.

**The stream's first minute is a cliff.** The number of shards changed three times, and so ingesters sealed for a minute, in which three quarters of the queries were refused.
4778ea17 shortens that, and has not run on many machines.

### Faults at 5,000

Each hit one machine for 15 s, unless the row says otherwise. Without a fault, dashboards' p99 in 10 s was 80 to 120 ms by then.

| Fault | Refused or failed | Dashboards' worst p99 in 10 s, ms | Events' worst delay, s |
|---|--:|--:|--:|
| An ingester shares its 8 cores with 24 busy loops for 30 s | 0 | 107 | 2.7 |
| A server is killed | **1,391** | Over 1% failed | 2.4 |
| A server is paused | 0 | 113 | 2.5 |
| A server is cut off | 0 | 191 | 2.3 |
| One of the three ingesters is killed | **About two thirds, for the four minutes that were left** | | **75** |

The later faults, which hit brokers and a zone, fell into that collapse. They show nothing by themselves, and may have prolonged it. Of the sampled answers under all these faults 230 were judged, and none was wrong.

Six seconds after the kill, the tails no longer began at a border. All queries then went to the ingesters, which declined 20,000 pieces a second, since new leaders and followers had no tails.
Servers read whole checkpoints from deep storage at 1.2 to 1.4 GB/s, the ingesters' heartbeats failed, their partitions moved again, and no border came back.
That ingester had a third of the stream and 4 GB of ids. On [the target's cluster](where-the-time-goes.md#faults), the loss of a sixth failed no query. Whether 9275d310, whose followers held tails, would have survived it was not tried.

What is left to try, in order:

1. Keep the border when memory is short. [The gauges suggest](bytes-of-an-event.md) that the ids no longer fitted, and that the new leaders then sealed early. Two kills on one machine did not show it.
2. Let queries read the live shards while ingesters seal. Every collapse so far began with queries that turned to the tails.
3. Bound the servers' reads of whole checkpoints, as their reads of ranges are.
