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

## The question after that

Does the loop stay away at the same load, also when an ingester is starved on purpose? And what do the target's cluster and its faults cost with all these changes? Each needs its own layout, for about twenty minutes.
