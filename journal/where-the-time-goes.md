# Where the time goes on the target's cluster

Each big change adds a table here, the newest first. [The fleet's page](../docs/development/fleet.md) says how to make one.

## With files and seals by shard

### The question

The run below collapsed because a query made 45 to 110 requests, and because overload spread to deep storage. Since then tenants' files are cut, sealed and placed by shard, and second tries have a budget.
One machine shows the counts of requests for two dozen small servers, but neither the waits nor the stores' saturation at 600,000 events a second. Does the target's cluster now carry the production mix,
at how many cores and bytes, and what does each fault cost at that load? The smallest cluster for that is the target's own.

## At fa9f09fa, with the production mix

### The question

One machine cannot show what waiting for many others costs. Since the run below, the pin, the live rows and the extra copies have been redesigned on one machine, and the benchmark has
the production mix. Does a refresh on 46 machines still spend nine tenths of its time pinning? What do live shards gain by themselves? And which role gives way first now?
The smallest cluster for that is the one below, for about twenty minutes.

### The answer

**The cluster cannot carry the production mix at the target's rates, with live shards or without.** Queries took about half a second at first. After one to four minutes the stores
were saturated, ingestion fell behind, and a third or more of the queries were refused. The pin no longer matters: it adds 0.05 ms to the median query that asks a node.
What stands in the way now is that **a query makes 45 to 110 requests,** and that an overloaded cluster sends its queries to deep storage, which ingestion also needs.

This mix is far harder than the one below, so the two tables do not compare. 0.4.1 was not run with it, and whether it would do better or worse is not known.

### What ran

One cluster of fa9f09fa for 22 minutes, as `testing/fleet/target.json` has it, with 296 cores and a least round trip of 2 ms. The hosts kept 13 to 17% of the cores.
The history had 500 million events, so **it is not the full size,** and it fitted in memory. Servers had `--live-shards true --live-memory 1GiB` throughout.
There were 600,000 events and 1,500 queries a second, and no faults. Each step ran once.

| Step | Settings | What happened |
|---|---|---|
| Tails | The defaults, on the untuned table | No query failed for 90 s, with a p99 of 1.3 to 1.8 s. From 240 s on it collapsed. In the measured 90 s, 32% failed, and events were up to 144 s late |
| Two attempts with live shards | Begun before the stores had recovered, the second without extra copies | Events were late from the start. Both were ended after a minute |
| Live shards | `--live-shards true --live-shard-rate 40000` on the coordinators, no extra copies. The tuned table had settled, and the servers had been restarted | A quarter were refused at first, and 8% after 50 s. After 60 s it collapsed alike |

Of the first step's 470 sampled answers, 229 of all classes were judged after the cluster was gone, and none was wrong. The judge left the others out, for lack of time.
The last step's drivers were still waiting for answers when the results were copied, so **none of its answers was checked.**

### Before each collapse

The columns are the seconds 55 to 150 of the first step, and 5 to 55 of the last. Both are warm-ups, in which pages still open, so they show where the time goes and no steady rate.

| | Tails | Live shards | The limit |
|---|--:|--:|--:|
| Queries answered, a second | 1,500 | 1,150 | 1,500 |
| Cores of all Baton's nodes | 75 | 109 | 2.4 |
| MB/s into brokers, ingesters, servers and stores | 1,530 | 895 | 105 |
| Requests for scans, a second; for each answer | 66,000; 44 | 129,000; 112 | About one |
| Queries with no request; 1 to 12; more | 21%; 18%; 61% | 1%; 25%; 74% | |
| A request's CPU on its node, ms: median; mean | 0.12; 0.50 | 0.09; 0.43 | |

The limits are counted as in the run below. The mix's wider events would raise that of the bytes by about a half.

| Median; p99 in ms | Tails, 1 to 12 requests | Tails, more | Live shards, 1 to 12 | Live shards, more |
|---|--:|--:|--:|--:|
| In all, on the broker (the limit is 4) | 276; 1,483 | 449; 2,284 | 84; 1,557 | 1,013; 4,749 |
| What the pin adds | 0.04; 515 | 0.05; 564 | 0.05; 686 | 0.05; 660 |
| Planning | 0.08; 14 | 0.08; 74 | 0.08; 1 | 0.08; 4 |
| Half of the requests had been answered | 141; 914 | 135; 1,129 | 53; 1,255 | 40; 1,813 |
| 90% had | 214; 1,041 | 257; 1,482 | 75; 1,414 | 158; 2,601 |
| The last had | 243; 1,286 | **410**; 1,913 | 75; 1,419 | **951**; 4,606 |
| The last one's CPU time | 0.08; 4 | 0.4; 9 | 0.7; 27 | 0.4; 15 |

A query that asked no node took 20 ms at the median in the first step, of which the pin had 1.6, where it had 17.5 below.

| An event's checkpoint; median; p99 in ms | In the log | Gathered | Encoded | Written | Committed | Known to brokers |
|---|--:|--:|--:|--:|--:|--:|
| Tails | 141; 3,206 | 838; 1,263 | 78; 420 | 133; 852 | 78; 655 | 22; 146 |
| Live shards | 156; 2,471 | 836; 1,412 | 76; 442 | 128; 4,140 | 99; 872 | 22; 174 |

| Cores: tails; live shards | Brokers, of 48 | Ingesters, of 48 | Servers, of 120 |
|---|--:|--:|--:|
| Baton computing, with its calls to the kernel | 19; 15 | 30; 26 | 26; 68 |
| Other work, such as the network's tunnels | 3.7; 4.6 | 3.9; 4.1 | 9.1; 7.7 |
| Waiting for disks | 0; 0 | 0; 0 | 0.6; 0.2 |
| Kept by the hosts | 8.8; 9.1 | 3.5; 4.0 | 18; 23 |
| Idle | 16; 19 | 11; 14 | 67; 21 |
| Baton's threads that were queued for a core, on average | 17; 7 | 19; 13 | 27; **212** |
| MB/s received | 344; 144 | 200; 292 | **870**; 387 |

**Why the last ones were last.** They waited, with under a millisecond of work. In the first step a node had the median request for 0.2 ms, and the mean for 4, so most of the wait was outside the nodes' scans.
Servers were then reading 850 MB/s from the stores, of which the tunnels carry little over 1,000. In the last step the servers were short of cores: 212 threads queued for 120.

### What that shows

1. **Fan-out is the limit.** Large tenants ask most, their files are not placed by tenant, and 1% of late events touch a week of them. So most queries ask dozens of nodes. Sealing and placing by shard comes first.
2. **Live shards work at this size, and are not enough.** They took 1,030 reads a second, and the brokers' mirrors of 193 MB/s were gone. But 980 windows a second were partly read again from files, against 179 with tails,
   and 9% of live reads fell back. The cause was not found. Restarted servers, refused queries and windows that had aged during the pause may each have a part.
3. **Slow holders send queries to deep storage, and that spreads.** Brokers made 3,600 to 8,000 second tries a second. Servers then made 2,000 to 2,900 requests for ranges a second, although every file was on two disks,
   and hedged 39 to 58% of them. Once the stores timed out, checkpoints failed, partitions changed leaders, and those fetched their ids and tails from the same stores. Nothing gives ingestion's requests precedence.
4. **Extra copies still cost too much.** In the first step servers made 8 to 18 a second, and wrote 380 to 740 MB/s to their disks. The rule of [extra-copies](extra-copies.md) lets this mix's scans earn them.
   Without them they wrote 150 MB/s, and the cluster collapsed all the same.
5. **A quarter of the pins' guesses missed,** so those queries read twice. With 8 to 11 commits a second, a slow query nearly always meets one. It should read again only if its own tables and time have changed.
6. **Tuning doubled the table from 28 to 56 GiB within four minutes,** beside the load. Its jobs are not paced by the stores' waits.
7. The feeders took 1.3 cores for 600,000 events a second, and were never 0.3 s behind in the first step.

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
