# Where the time goes on the target's cluster

Each big change adds a table here, the newest first. [The fleet's page](../docs/development/fleet.md) says how to make one.

## At e6a77da0, with cheaper estimates and shared partials

### The question

Since the run below, estimates keep to their budget, servers keep partials, followers fetch nothing, and a tick waits for its holders. [A cell](a-cell.md) has shown those on 15 large servers.
What do they gain on the target's 120 small ones? And does the loss of an ingester collapse this cluster too, where it has a sixth of the stream and not a third? The smallest cluster for that is the target's own.

### The answer

**Dashboards' p99 is now within its limit, and 14 of 16 faults cost at most 42 queries each. The target is still missed.** Without faults that p99 was 65 and 85 ms, where it had been 589, on 45 cores where it had taken 82, against an aim of 14.
The staff's panels missed 100 ms in every step. Two faults each failed over 10,000 queries. Of the sampled answers 341 were judged, and none was wrong. The bounds of all 867 estimated cells held the truth.

### What ran

One cluster as `testing/fleet/target.json` has it, with `--backfill-cpu-percent 30` from the start: 63 machines, 300 cores, a least round trip of 2 ms. The hosts kept about 4% of the cores, and at times 1.8 of one machine's four.
There were 600,000 events and 1,500 queries a second, for 330 s of warm-up and four steps of 345 s. Everything ran once.

- **It is not the full size.** The table grew from 0.5 to 1.5 billion events, in about 10,000 segments, and fitted in memory.
- All changes ran together, and no older build alternated with it. One of them is the fleet's own: a machine's four servers now share a scheduling group, so their niceness counts against each other. **Its share of the gain is not known.**
- So the table shows the gain of no change by itself. Of these changes, only `shop` and `traces` have [three alternating runs on a quiet machine](measurements/reports-by-fingerprints.md), also with the others' changes in them.
- Estimates with many matching rows now read a sparser sample, so a part of the gain was [paid for with wider bounds](analysts-on-a-cluster.md).
- The faults were 16 and not 21. The balancer repeats a query whose broker closed the connection without a reply.

| Step | Refused or failed, of 517,000 | Dashboards' median; p99 in ms | The ten largest tenants' p99 | Publishers'; the staff's | First openings | Analysts | Events' worst delay |
|---|--:|--:|--:|--:|--:|--:|--:|
| Backfill | 0 | 12; 85 | 82 | **117; 238** | 18; 143 | 96; 400 | 2.1 s |
| Tuned, with samples still being built | 26 | 14; 65 | 67 | 85; **161** | 20; 109 | 94; 333 | 1.8 s |
| Faults | 10,668 | 19; over 1% failed | | | | | 16 s |
| Faults | 10,951 | 20; over 1% failed | | | | | **19 s** |

The 26 were connections that broke at the balancer, and their cause was not traced.

### Where the time went

This is the second step's first 270 s.

| | Now | At 520e5873 | The aim | The limit |
|---|--:|--:|--:|--:|
| Cores of all Baton's nodes | 45 | 82 | 14 | 2.4 |
| MB/s into brokers, ingesters, servers and stores | 750 | 1,060 | 300 | 105 |
| Requests for each answer | 12.5 | 17 | | About one |
| A request's CPU on its node, ms: median; mean | 0.3; 0.8 | 0.4; 1.8 | | |

| Median; p99 in ms | 1 to 12 requests | More |
|---|--:|--:|
| In all, on the broker (the limit is 4) | 6.5; 43 | 32; 281 |
| What the pin adds | 0.03; 20 | 0.04; 47 |
| Half of the requests had been answered | 4.6; 28 | 10; 124 |
| 90% had | 5.4; 34 | 17; 190 |
| The last had | 5.4; 37 | 28; 254 |
| The last one's CPU time | 0.4; 9 | 1.0; 27 |

| An event's checkpoint; median; p99 in ms | In the log | Gathered | Encoded | Written | Committed | Known to brokers |
|---|--:|--:|--:|--:|--:|--:|
| | 102; 248 | 850; 997 | 36; 83 | 46; 194 | 88; 186 | 8; 43 |

| Cores | Brokers, of 48 | Ingesters, of 48 | Servers, of 120 |
|---|--:|--:|--:|
| Baton computing, with its calls to the kernel | 6.4 | 3.1 | 34.5 |
| Of that: scans of refreshes; other scans | | | 2.3; **17** |
| The runtime's threads, with requests, slices and transfers | 5.9 | 0.7 | **11** |
| Other work, such as the network's tunnels | 3.7 | 1.7 | 8.5 |
| Waiting for disks | 0 | 0 | 0.1 |
| Kept by the hosts; idle | 2.3; 36 | 1.3; 42 | 6.6; 71 |
| Threads of scans and requests that were queued for a core | 0.5 | 0.1 | 30 |
| MB/s received; the stores had 170 | 142 | 100 | 334 |

**Why the last ones were last.** They had a millisecond of work, and waited for a core or on the way. The queues on the servers are a sixth of what they were.

### What stands in the way

1. **Analysts' top-Ns of many groups still take about 500 ms of CPU each,** and the staff's joined panels 160 to 190. With openings, such scans are 17 of the 45 cores.
2. **The servers' runtime takes 11 cores,** for 19,000 requests, 114 merges of live runs and 350 MB of transfers a second. Fewer nodes for each analyst's query would cut the first.
3. **Brokers receive 142 MB/s,** probably the analysts' partials, since they received 24 without analysts in the run below.
4. Samples were two thirds of the 108 MB/s that servers wrote, and they read 237.

### Faults

A fault hit a whole machine, so four servers or two ingesters, for 15 s unless the row says otherwise. Each row covers the 30 to 90 s until the next. Without a fault, dashboards' p99 in 5 s was over 250 ms in 3 of 141 stretches.

| | Refused or failed | Dashboards' worst p99 in 5 s, ms | Events' worst delay, s |
|---|--:|--:|--:|
| Servers: killed; paused; cut off; destroyed | 0; 0; 0; 0 | 114; 173; 84; 145 | 2; 2; 2; 11 |
| Servers lose 3% of their packets | 0 | 104 | 2 |
| Two brokers restart, 15 s apart | 1 | 133 | 2 |
| A broker: killed; paused; cut off | 26; 0; 42 | 109; 172; 240 | 2; 2; 3 |
| Ingesters: killed; paused; cut off | 0; 0; 0 | 143; 159; 133 | 6; 7; 9 |
| All stores are paused for 12 s | 0 | 128 | 14 |
| A quarter of Kafka is paused for 6 s | 0 | 148 | 9 |
| All three coordinators and all of etcd are paused for 12 s | **10,599** | Over 1% failed | 16 |
| A zone is cut off for 20 s, 85 s after servers were destroyed | **10,951** | **28,800,** and over 1% failed | **19** |

Without any coordinator and without etcd, no version can be pinned, and [the guide](../docs/guides/failures.md#the-catalog-is-down) says that queries then fail. **The zone's cut is worse than below,** where it failed 1,660 queries, and its cause was not traced.
It refused two fifths of the queries for as long as it lasted, and all was well 25 s after its end. The loss of ingesters did not collapse this cluster.

## At 520e5873, with files and seals by shard

### The question

The run below collapsed because a query made 45 to 110 requests, and because overload spread to deep storage. Since then tenants' files are cut, sealed and placed by shard, and second tries have a budget.
One machine shows the counts of requests for two dozen small servers, but neither the waits nor the stores' saturation at 600,000 events a second. Does the target's cluster now carry the production mix,
at how many cores and bytes, and what does each fault cost at that load? The smallest cluster for that is the target's own.

### The answer

**The cluster now carries the production mix for half an hour, through 15 faults, and the target is still missed.** Dashboards' p99 was 460 to 940 ms against 100, between 0.06 and 0.4% of the queries were refused or failed,
and Baton took 82 cores against 14. No judged answer was wrong. **Analysts now stand in the way:** without their 75 queries a second, Baton took 36 cores and dashboards' p99 was 86 ms.

### What ran

One cluster as `testing/fleet/target.json` has it: 63 machines, 300 cores, a least round trip of 2 ms. The hosts kept 2 to 4% of the cores, but at times five of one machine's eight. Some machines lacked AVX-512.
There were 600,000 events and 1,500 queries a second, for 330 s of warm-up and then four steps of 345 s. Everything ran once.
All the changes since fa9f09fa ran together, so this shows the gain of none by itself, and no older build alternated with it.

- **It is not the full size.** The table grew from 0.5 to 1.5 billion events, in 8,000 segments, and fitted in memory. The target asks for 100 billion, 900,000 segments and four times the page cache.
- The settings were the layout's until the ninth minute. Then the coordinators were restarted in turn with `--backfill-cpu-percent 30`, since tuning's backfill had covered only 37% in six minutes.
- The faults were 15 and not the 21 of [the-target](the-target.md). None paused Kafka, a zone or etcd's quorum, and none killed a zone.
- The balancer repeats a query whose broker closed the connection without a reply. So some queries in flight on a killed broker count as slow, and not as failed.
- Of 5,640 sampled answers, 915 of all kinds were judged, and 220 more of the later steps. The judge left the others out for lack of time. The bounds of 2,642 of 2,664 estimated cells held the truth.

| Step | Refused or failed, of 517,000 | Dashboards' median; p99 in ms | First openings | Analysts | Events' worst delay |
|---|--:|--:|--:|--:|--:|
| Backfill; the coordinators' restarts | 758 | 17; 513 | 29; 527 | 179; 1,320 | **24 s** |
| Faults | 321 | 17; 457 | 30; 522 | 169; 1,800 | 11 s |
| Faults, with a zone's | 2,060 | 16; 937 | 29; 1,440 | 143; 3.5% failed | 13 s |
| Tuned, with 116 servers and no fault | 652 | 16; 589 | 30; 618 | 147; 1,900 | 2.5 s |
| Then 60 s without analysts | 0 of 86,000 | 11; **86** | 17; 166 | | 2.9 s |
| Then 60 s of 5,000 a second without analysts | 15% | 90 | 189 | | 3.4 s |

Without analysts, whole pages (133 ms), the ten largest tenants (126) and the staff (137 and 297) still missed 100 ms.

### Where the time went

The columns are the warm-up's seconds 50 to 113, before tuning had built anything, the last step, and the minute without analysts.

| | Untuned | Tuned | No analysts | The limit |
|---|--:|--:|--:|--:|
| Cores of all Baton's nodes | 46 | 82 | 36 | 2.4 |
| MB/s into brokers, ingesters, servers and stores | 950 | 1,060 | 1,130 | 105 |
| Requests for each answer, which were 44 to 112 | 9.5 | 17 | 7.5 | About one |
| Queries with no request; 1 to 12; more | 6%; 86%; 9% | 7%; 75%; 18% | 5%; 79%; 16% | |
| A request's CPU on its node, ms: median; mean | 0.6; 1.6 | 0.4; 1.8 | 0.2; 1.3 | |

The limits are counted as in the oldest run below.

| Median; p99 in ms | Tuned, 1 to 12 requests | Tuned, more | No analysts, 1 to 12 | No analysts, more |
|---|--:|--:|--:|--:|
| In all, on the broker (the limit is 4) | 10; 486 | 39; 1,180 | 6.8; 137 | 16; 533 |
| What the pin adds | 0.03; 22 | 0.04; 27 | 0.03; 13 | 0.03; 3 |
| Half of the requests had been answered | 7.2; 440 | 11; 324 | 4.8; 81 | 7.2; 293 |
| 90% had | 9.1; 475 | 22; 604 | 6.1; 98 | 12; 432 |
| The last had | 9.1; 477 | 36; 1,162 | 6.2; 99 | 15; 521 |
| The last one's CPU time | 0.5; 24 | 0.9; 49 | 0.5; 26 | 0.6; 45 |

| An event's checkpoint, tuned; median; p99 in ms | In the log | Gathered | Encoded | Written | Committed | Known to brokers |
|---|--:|--:|--:|--:|--:|--:|
| | 117; 275 | 850; 997 | 42; 169 | 46; 278 | 84; 192 | 4; 27 |

| Cores: tuned; no analysts | Brokers, of 48 | Ingesters, of 48 | Servers, of 116 |
|---|--:|--:|--:|
| Baton computing, with its calls to the kernel | 7.4; 3.5 | 5.7; 4.3 | 68; 28 |
| Of that, scans other than refreshes | | 1.2; 0.1 | **46**; 8.7 |
| Other work, such as the network's tunnels | 5.1; 2.5 | 2.7; 2.5 | 11; 9.5 |
| Waiting for disks | 0; 0 | 0; 0 | 0.1; 0.2 |
| Kept by the hosts | 1.3; 0.6 | 1.0; 0.6 | 1.9; 1.6 |
| Idle | 34; 42 | 39; 41 | 35; 78 |
| Threads of scans and requests that were queued for a core | 0.8; 0.3 | 0.7; 0.2 | **192**; 34 |
| MB/s received | 223; 24 | 192; 183 | 443; 639 |

**Why the last ones were last.** They waited for a core, with half a millisecond of work. One analyst's query wakes the threads of all four servers of every machine at once, and the threads that receive a refresh queue behind them.
The pools' priorities do not reach from one process to another.

### What that shows

1. **Analysts take over half of the CPU, about 600 ms a query.** Tuning made that worse: an estimate with a budget of 50 million rows read 1.4 billion, since it preferred new weights whose samples were a quarter built.
   c470fc65 limits that, and has not run on many machines. But the step after the backfill was as dear. Queries with `MIN` and `MAX` cannot be estimated, and were seen to read 0.7 to 1 billion rows. Their cost follows the density, so the full size needs another design for them.
2. **A tenth of the queries still ask dozens of nodes.** Those are the analysts' and the staff's, and large openings. The digest has no summaries, and 105 windows a second were read again after a revision, most likely the labels'.
3. **The bytes are far over 300 MB/s.** Ingesters alone receive 190, and push 100 of slices. Servers read every written file twice, and wrote 130 to 210 MB/s of seals, merges, summaries and samples for a stream of 25.
   The 480 MB/s that they read in the first minutes is probably the scrub's head start, by reading and not by a trace.
4. **5,000 queries a second give way on the servers,** at 73 of their cores, while the brokers idle. That step began with a wave of openings and never left it: 2,350 windows a second were still openings. But ingestion went on, and 4,200 were answered a second.
5. **An unplanned fault made events 19 and 24 s late.** One ingester machine's host kept five of its eight cores for 40 s at a time, and its partitions moved too late.

### Faults

A fault hit a whole machine, so four servers or two ingesters, for 15 s unless the row says otherwise. Each row covers the 35 to 70 s until the next fault. **Without any fault, dashboards' p99 in 5 s was over 250 ms half of the time,**
and 1.8 queries a second were refused. So only the counts in bold stand out from that noise, and no row shows that the limit would hold.

| | Refused or failed | Dashboards' worst p99 in 5 s, ms | Events' worst delay, s |
|---|--:|--:|--:|
| Servers: killed; paused; cut off | 40; 0; **195** | 1,040; 604; over 1% failed | 2; 3; 2 |
| Ingesters, likewise | 58; 2; 5 | 1,260; 941; 527 | 10; 5; 6 |
| A broker, likewise | 21; **161**; **230** | 412; over 1% failed in both | 2; 2; 4 |
| The leading coordinator and its etcd member are paused | 0 | 397 | 5 |
| All stores are paused for 12 s | 0 | 522 | 13 |
| Servers lose 3% of their packets | 0 | 242 | 2 |
| A broker shares its 8 cores with 40 busy loops for 20 s | 8 | 721 | 3 |
| Servers are destroyed | 1 | 737 | 3 |
| A zone is cut off for 20 s, a minute after that | **1,660** | 8,000, and over 1% failed | 8 |

### An earlier attempt, at 73e0d9f2

It had shards but none of [the rules against overload](overload-and-sick-nodes.md), and collapsed after 40 s like the run below. The stream had begun with one live shard. Balancing moved 28 GB of a table of 21,
and tuning's jobs alone later made servers read 1.85 GB/s. [Placing](placing-by-shard.md) and [sealing](sealing-by-shard.md) say what was changed. None of its answers was checked.

A wrong guess was that the stores were the limit, and that more of them would help. With Baton stopped, 30 machines read 520 MB/s from one store's machine by plain sockets, and only 460 MB/s from all twelve at once.
That is one trial of 4 s, and Baton's own flows have reached 2.1 GB/s. But it suggests that the network between these machines congests, which would explain why any bulk lengthens every request.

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
