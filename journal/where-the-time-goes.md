# Where the time goes on the target's cluster

Each big change adds a table here, the newest first. [The fleet's page](../docs/development/fleet.md) says how to make one.

## The first run of 0.5.0

### The question

One machine cannot show what waiting for many others costs. Since the run below, the pin, the live rows and the extra copies have been redesigned on one machine, and the benchmark has
the production mix. Does a refresh on 46 machines still spend nine tenths of its time pinning? What do live shards gain by themselves? And which role gives way first now?
The smallest cluster for that is the one below, for about twenty minutes.

## At 51b8b753, which is 0.4.1

### The question

One machine of 32 cores cannot run the target's 120 servers beside its stream, let alone several times that stream. So we do not know, for today's code:
where a query's time goes at the target's rates; which role gives way first as queries, and then events, rise towards the harder target; and whether the
faults that failed the target are mended, since the record of their second run was lost. The smallest cluster for that is the target's own, for under an hour.

### The answer

**The target's rates miss the limit of 100 ms even without a fault, and four times as many queries bring the cluster down with most of its cores unused.**
The machines mostly wait, and where they work, they do work that grows with the cluster and the stream, and not with the answer.

### What ran

One run of 30 minutes on 46 virtual machines with a least round trip of 2 ms: 120 servers on 15 × 8 cores, 12 ingesters on 6 × 8, six brokers of 8, three
coordinators with etcd, four Kafka brokers, ten test stores and two drivers behind HAProxy. `testing/fleet/target.json` has the same machines and nodes' flags.

```sh
baton bench load --rows 1e9 --days 365 --partitions 40 --tenants 100000 --dedupe 10m --joins --row-filter
baton bench ask --qps RATE --cold --sticky --refresh 30s --turnover 0.1 --estimate
```

- **It is not the full size.** The history had 1 to 2 billion events in under 2,000 segments, and fitted in memory. The target has 28 trillion in 900,000.
- **The hosts were busy.** They kept about an eighth of the cores from the machines, and at times over half of one machine's. That lengthens every tail below. A cloud does it too, though less.
- One driver's 23 sampled answers at the target's rates were checked, and were right. No answer of the other steps was checked.

### At the target's rates: 600,000 events and 1,570 queries a second, for 105 s

| | Measured | The limit | How the limit is counted |
|---|--:|--:|---|
| Cores of all Baton's nodes | 41 | 2.4 | 0.9 µs an event and 50 µs a refresh, and 80 analysts' queries of 22 ms |
| MB/s into brokers, ingesters, servers and stores | 1,240 | 105 | The stream's 44 from Kafka, 20 into the store, and two copies of that |
| A refresh at the client, ms: median; p99 | 26; about 200 | 4 | Two round trips |
| An analyst's query at the client, ms | about 100; 320 to 570 | 7 | Two round trips, and its rows on eight cores |
| Its CPU on the data nodes, ms | 249 | 22 | An estimate's 50 million rows at 0.44 ns, as a one-core model in C reads them |

These are the phases inside the broker, from traces of 2% of the queries. The third kind has the analysts' queries, and large first openings.

| Median; p99, in ms | Asks no node (86%) | 1 to 12 requests (9%) | More, 73 on average (5%) |
|---|--:|--:|--:|
| In all | 19.5; 112 | 34; 223 | 87; 449 |
| **Pinning a version** | **17.5; 78** | 21; 95 | 15; 81 |
| Scans | 1.3; 73 | 11; 174 | 39; 299 |
| The rest, with an estimate's pilot | 0.2; 3 | 0.3; 7 | 26; 137 |
| Half of the requests had been answered | | 5.8; 50 | 6.7; 40 |
| 90% had | | 6.9; 66 | 16; 72 |
| The last had | | 6.9; 70 | **41; 174** |
| The last one's CPU time | | 0.1; 2.6 | 2.8; 56 |

| Cores | Brokers | Ingesters | Servers |
|---|--:|--:|--:|
| In all | 48 | 48 | 120 |
| Baton computing, with its calls to the kernel | 8.7 | 9.7 | 22.4 |
| Other work, such as the network's tunnels | 3.8 | 2.8 | 7.4 |
| Waiting for disks | 0 | 0 | 0.3 |
| Kept by the hosts | 5.7 | 2.9 | 14.3 |
| Idle | 30 | 33 | 76 |
| Baton's threads that were queued for a core, on average | 2.5 | 2.3 | 19.6 |
| MB/s received | 257 | 144 | 737 |

**Why the last ones were last.** They waited, and had little more work: the last request took 41 ms for 2.8 ms of CPU. The servers' threads queued nearly as long as they ran, beside 76 idle cores.
That fits one query waking dozens of threads on each machine at once, and the hosts' own queues. The two were not told apart.

### What that shows

1. **Pinning is nine tenths of a usual refresh.** By the code, a query lingers, waits for the round under way, and then for the slowest of all brokers and coordinators, or for etcd.
2. **Analysts take 45% of the CPU.** A query that allowed an estimate read 140 million rows on 56 nodes. Scans took 5.6 of the ingesters' 9.7 cores.
3. **Every broker copies the stream,** 29 MB/s each. One of them also failed 84 folds a second.
4. **The servers wrote 690 MB/s to their disks, for a stream of 20.** They fetched 35 extra copies a second, and as many bytes without analysts. `--extra-copies` was only 512 MiB, but every real server has more files than room.

### Beyond the target

| Events/s | Queries/s | Cores: brokers; ingesters; servers | Dashboards' median; p99 in ms, in windows of 10 or 15 s | Failed |
|--:|---|---|---|---|
| 600,000 | 1,570 | 8.7; 9.7; 22 | 18 to 36; 58 to 262 | None |
| 600,000 | 3,140 | 14; 17; 42 | 30 to 43; 690 to 1,540 | None |
| 600,000 | 6,270 | 22; 15; 47 | 1,000 to 4,000 | **7 to 27%,** and events were 26 s late |
| 600,000 | 3,140, dashboards alone | 11; 4.4; 8.9 | 27; 130 to 190 | None |
| 600,000 | 6,300, likewise | 18; 4.6; 21 | 27 to 55; 250 and more | Up to 5% |
| 600,000 | 12,600, likewise | 29; 9.3; 36 | 42 to 2,250 | 3 to 16% |
| 1,760,000 | 1,570 | 21; 30; 52 | From 38 to **600**; up to 1,270 | None |

So a further query of the mix costs **21 ms of CPU,** and a further panel 5 to 6. On one machine, the smaller `adx` costs 2 ms. With three times the events, a refresh that asks no node
spent 200 ms in its scans. The feeders could not send more than that, since their hosts kept a third of their cores, and in the end the servers' disks were full.

### Faults at the target's rates

**An unplanned fault spoiled these, and is the result.** From the second fault on, one broker's host kept 4 to 5 of its 8 cores. For nearly four minutes that broker took about 500 ms
at the median, went in and out of the balancer, and kept its sixth of the tenants. So dashboards' p99 was 0.3 to 1.4 s throughout, and over 4,000 queries failed, mostly as the balancer cut their connections.

On the healthy brokers, the traced queries of at most 12 requests had these p99s in ms. Each rests on 275 to 1,172 queries, and leaves out the way to the broker.

| During; after | |
|---|---|
| No fault | 113 |
| Eight servers are paused | 102; 83 |
| A broker is paused | **264**; 106 |
| All stores are paused | 55; **354** |
| An ingester's machine loses 3% of its packets | 78; 82 |
| A broker is delayed by 60 ms | 127; 145 |
| A zone is cut off | 150; 215 |
