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
