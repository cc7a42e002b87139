# Coming back: a broker with old state, and ingestion that catches up

In [the target's run](the-target.md), the ends of faults cost more than the faults: 1.1 to 1.5 s for a broker that had been paused or cut off, and 0.5 to 0.9 s when S3 or etcd's quorum came back.

## The causes

One machine shows the same at a sixth of the events. With `--dir`, the script keeps each node's metrics for each second, which gave the causes.

```sh
scripts/measure-faults BINARY broker-pause broker-cut s3-pause --portal --qps 600 --events-per-s 100000 --partitions 6 \
    --rows 3e6 --days 2 --threads 3 --memory 8GiB --cores SIX --seconds 20 --return-seconds 15 --warmup 10 --dir DIR
```

| What we saw | Change |
|---|---|
| In its first second back, a broker copied 83 MB and made 475 folds, against the usual 4 and 24. It was ready, and every refresh waited for all of that | It fails `/ready` until its mirrors, folds and overdue windows are level, for at most 10 s. Meanwhile it forgets which nodes seemed slow, and connects to all |
| The same, for a client that does not go by `/ready` | No query waits for a backlog: it reads those rows by itself. The backlog is folded three at a time, and copied from its oldest end in steps of 1 MiB |
| After a cut, queries waited up to a second for their versions. TCP repeats a lost SYN only after that long | A second connection is dialled every 50 ms |
| While a broker was paused, first openings on the others took 440 to 460 ms, once every 10 s | They were borrowing windows from it, with a timeout of 400 ms and a rest of 10 s. Lenders are now judged by pings, as data nodes are |
| After S3's return, 20 s of events were committed within 3 s | A partition catches up in three checkpoints a second, of its usual size or of what ends it within 8 s. A backlog of over a minute is not paced |
| By reading: whether a family folds went by the last 5 s. So all did after an outage, and few while it was made up for | It goes by the median of a minute |

**The roofline.** At the target, 15 families take about half a core-second to fold a second of events. So 20 s of them take 1.3 s of eight cores, and 12 s take 0.8, which is just what the run showed.
No order of that work gets under 250 ms. It must be done out of the clients' sight, or be spread out.

## Measured

Dashboards' p99 in ms in the worst 10 s, during the fault and after it. The machine had a load of 20 to 60 from other work, below these nodes' priority. The changes were not measured apart.

| One run each | 6321047c | 9b7618e8 |
|---|---|---|
| No fault | 30 | 19 |
| A broker is paused | 171; **936** | 45; 27 |
| A broker is cut off | 45; **983** | 30; 28 |
| S3 is paused | 19; 157 | 14; 40 |

The broker stood back for 3.0 and 2.8 s. The script's balancer now wants two good checks 100 ms apart, as HAProxy does, where it took one in the left column.

**With twice the events and partitions on the same six cores, the limit was missed:** a zone's cut cost 400 and 374 ms, the return of etcd's quorum 233, and that of a cut-off S3 427.
The nodes need 2.6 cores there without a fault, so a stream at three times its rate does not fit, and all nodes pay for each other's catching up. That took 12 s.

## A broker that stops

At 80% of the peak load, a rolling restart of brokers gave a p99 of 18 s. A broker that had just started could borrow, but the windows of the one that stopped were gone, and its clients opened them all again on the others.
It now gives them to its peers on SIGTERM (`reuse/handover.rs`), in the reverse of the order of eviction, and all brokers borrow for five minutes.

| Option | Against it |
|---|---|
| Write them to the broker's disk | They would come back only with that broker, after its clients have moved, and erased values would lie on one more disk |
| Stay up, and only lend | Dashboards come back once in 30 s or more, which is all that Kubernetes allows |
| Give each to all peers | It takes as many times the memory. Borrowing costs one round of small requests for each opening, for five minutes |

In `broker_restart_loses_windows`, none of twelve panels is a miss after three restarts, and each answer lacks the rows that were erased meanwhile. **We did not measure the p99 under load,** nor how much of a full cache 7 s can move.
Margins and the windows of sieved top-Ns are not handed over, as they are not lent. A killed broker's windows are still lost.

## Not built

| | Against it |
|---|---|
| Fail `/ready` whenever no version can be pinned | Without etcd and one coordinator, all brokers would, and `allow_stale` would reach none |
| Fail it in a minority | A zone that is cut off cannot tell that from the loss of the two others. So a broker stands back only once another says that it serves, and finds that out within 50 ms of the healing |
| Serve the version before a large commit until that is folded | Another broker may have answered from the newer one, so all would have to agree, and one slow broker would hold up the others |
| Drop the old state, as a restart does | The whole tail is copied again, and every window borrowed or computed |

## What is left

- A fetch of up to 2 MiB is not cut, so the backlog of thin partitions still comes in one commit. Nor is a backlog paced that the log itself held back.
- After S3 was cut off, one ingester began to save only 5 s after the healing. We take that for TCP's back-off.
- The target's 300 ms *during* a cut of S3 did not show here: it was 41.
