# 120 servers and 40 ingesters at the target's rates

**When healthy, the mixed load is within all limits, up to three times the target's rate. Two of the faults are not.** No checked answer was wrong.
A paused ingester failed 467 queries while a third of the cluster could not reach part of deep storage, and cutting off a zone cost 261 ms against 250.
An earlier attempt missed every latency limit; it is [below](#the-first-run-which-failed).

## What ran

One run of 25 minutes, at commit 659cd62, on 183 virtual machines in three zones with 4 GiB a core. Their traffic goes through tunnels that take more CPU than
Baton does, the least round trip is 2 ms, and their processors differ by up to a factor of two.

| | Machines × cores |
|---|---|
| Servers; ingesters (40 partitions); brokers, in two of the zones | 120 × 2; 40 × 2; 6 × 8 |
| Coordinators, each with an etcd member | 3 × 2 |
| Kafka; S3 (the test server, with files spread over them by name); drivers | 4 × 2; 8 × 4; 2 × 8 |

Settings were the defaults, but for `--garbage-grace 5m`. The history was 3 billion rows over 540 days, 90 GB with summaries, which is about what the stores' disks
allowed beside the stream. It was queryable within 2.5 minutes; 14 jobs were still due when the stream began. By the end there were 4.06 billion rows in 799 segments.
**That is a seven-thousandth of the target's history**, at its full rate of events and queries.

```sh
baton bench load --kafka $KAFKA --partitions 40 --rows 3e9 --days 540 --end $NOW --shard I/122
baton bench plan --events-per-s 600000 --lasting 33m; baton bench feed &
baton bench ask --sticky --qps 1500 --seconds 1500 --check 2 --connections 4000 --record FILE
baton-testkit proxy 127.0.0.1:7700 --listen 0.0.0.0:7701 --illnesses slow,none,mute,none,halting,none    # before one ingester and one server
```

Of 2,250,576 queries none was refused and 472 failed. All 40 sampled answers were right, and so were 1,768 counts of the whole table, one a second, held against
their own offsets. Over the whole run, faults included, p99 was 48 ms for dashboards and 205 ms for analysts. The 10,000 first openings before it, eight at a time, had 40 ms.

No query was a *larger scan*. Analysts read 110 million rows on average and 5.5 billion at most, and 20 million for each of Baton's 374 cores are 7.5 billion.
Those that read over a billion had a p99 of 110 to 350 ms, by panel. [top-n.md](top-n.md) has queries that are refused.

## Faults

p99 in ms of the worst 10 s, from each fault to the next. The limits are 100 and 1,000 when healthy, and 250 and 2,000 in a fault.

| Second | | Dashboards | Analysts | Failed | Worst visibility | |
|---|---|---|---|---|---|---|
| 0 | Healthy | 69 (48 in all) | 315 (202) | 0 | 2.3 s | Nothing moved |
| 266 | A server destroyed | 72 | 272 | 0 | 1.8 s | Two copies again after 74 s, 60 of them grace; 1.7 GB moved |
| 386 | An ingester loses 5% of its packets | 69 | 279 | 0 | 2.6 s | |
| 446 | A server does | 86 | 219 | 0 | 1.7 s | |
| 511 | A zone cut off for 25 s | **261** | 455 | 0 | 3.3 s | |
| 536 | † Healed | 52 | 184 | 0 | 8.8 s | |
| 630 | † An ingester paused for 15 s | **failing** | **failing** | **467** | 9.0 s | Slow for 35 s |
| 690 | † The leading coordinator killed | 66 | 188 | 0 | 8.9 s | Another led after 2 s |
| 750 | † etcd's leader killed | 265 | 326 | 0 | 9.4 s | Within the second that an election may take |
| 810 | A broker killed | 221 | 451 | **5** | 1.5 s | Those that it was running; the driver sends nothing twice |
| 850 | It is back | 53 | 225 | 0 | 1.9 s | |
| 890 | A server down 20 s and up 20 s, four times | 52 | 269 | 0 | 2.1 s | Nothing moved |
| 1080 | An ingester's scans take ten times as long | 48 | 237 | 0 | 1.5 s | Its pings are fine in these three |
| 1130 | It answers no scan | 74 | 209 | 0 | 1.6 s | |
| 1180 | It stops halfway through replies | 71 | 304 | 0 | 1.4 s | |
| 1230 | The same three for a server | 44 | 268 | 0 | 1.5 s | |
| 1380 | An ingester gets a tenth of its cores | 71 | 206 | 0 | 1.5 s | |
| 1405 | Healthy | 71 (43) | 286 (220) | 0 | 1.4 s | |

Second tries of all kinds were 0.04% of requests when healthy, and at most 0.24% in any fault but the pause's aftermath (1.4%). The limit is 5%.
Repair moved 2.3 GB in all. Balancing moved nothing.

**† The partition did not heal wholly.** For about four and a half more minutes, the machines of that zone could not reach one of the eight stores, and a few other links
were down too. We had not planned that. Their ingesters could not write or fetch an eighth of their files, which is the likely cause of the 9 s of visibility.

The paused ingester's partition went to a follower in that zone. As far as the logs tell, queries then fell back on reading its tail from deep storage, and those
that were sent to a server in the same zone waited, 10 s for each such file, until their deadline. So this was two faults at once, but the cost is ours: **a node that cannot reach
deep storage was still given partitions and read-throughs.** That was [reproduced and fixed later](cut-off.md), at a small size only.

## Raising the rate

After the 25 minutes, with the stream going on; 25 s a step.

| Mixed queries/s | 2,250 | 3,000 | 4,500 | 6,000 | 9,000 | 12,000 |
|---|---|---|---|---|---|---|
| Dashboards' p99, ms | 54 | 66 | 86 | **134** | **983** | **1,460** |
| Analysts' p99, ms | 246 | 271 | 313 | 398 | over 1% refused | over 1% refused |
| Into the busiest broker, MB/s | 70 | 95 | 120 | 170 | 270 | 320 |
| Busy cores of a broker's 8; Baton's share | 1.7; 0.7 | 2.0; 0.9 | 2.3; 1.0 | 2.6; 1.2 | 3.4; 1.8 | 4.1; 2.5 |
| Busy cores of a server's 2, on average | 0.3 | 0.4 | 0.5 | 0.6 | 1.0 | 1.3 |

**The dashboards' limit breaks first, and the bottleneck appears to be the way into the brokers.** No role's cores were full. A query asks about 30 nodes and waits for the
slowest, and the bytes into a broker stop following the rate at about 300 MB/s, through tunnels that already take more CPU than the broker. We infer that from these
figures, and did not confirm it by adding brokers.

| For each node, at 1,500 queries/s | Server | Ingester | Broker | Coordinator |
|---|---|---|---|---|
| Baton's cores, early; late | 0.09; 0.14 | 0.24; 0.24 | 0.49; 0.52 | 0.05; 0.05 |
| MB/s in; out, late | 5.2; 1.3 | 3.3; 2.9 | 34; 4.1 | 0.5; 0.7 |
| Most anonymous memory of any, higher rates included, MiB | 1,997 | 570 | 2,734 | 56 |

All of Baton took 29 cores at the end. A handoff took 0.8 s. Nearly all that servers take in is the scrub, which reads deep storage at its set rate however little they hold.

## The rehearsal

A tenth of the size for 14 minutes: 12 servers, 4 ingesters, two brokers, 200 million rows and 60,000 events/s, with the same 1,500 queries/s, before the [sieve](sieve.md).
Healthy, p99 was 19 ms for dashboards and 243 ms for analysts, rising to about 500 as the stream grew. Its partition healed, so it has the faults apart:
dashboards' worst 10 s were 57 ms for the paused ingester, 26 for the coordinator, 271 for etcd and 73 for the zone, with no failure.

A broker's *return* cost 471 ms there, probably since it takes connections before it has read the catalog. The driver does not ask `/ready`, as a load balancer would.
The rehearsal also showed that the driver could pass over a dead broker to the same one again.

## A node that is ill but answers pings

Only a hedge helps against that. A request is repeated elsewhere after 60 ms, plus 10 ms for each million rows, and a node that is overtaken is asked last for a while.

- **Every request can be hedged.** At first large ones, and those to a last holder, never were, and waited for their deadline. The last holder now gets three times as long.
- **A large one is hedged only when no other node still works on its scan.** If all are slow, the query is slow, and repeating it doubles its memory.
- **Each size of request earns its own hedges**, one for 25. With one budget, 4% of requests could be far more than 4% of the work, and analysts could spend what dashboards need.

## The first run, which failed

60 servers of one core, 20 ingesters and 4 brokers, 440 million rows, and the same rates for 8 minutes; more machines could not be had. Of 720,313 queries 6,581 were
refused and 934 failed. **Dashboards' p99 was 0.3 to 1.5 s before the first fault**, and still 951 ms at 300 queries/s. Alone, they held up to 10,000/s.

Every node sent all its groups for an analyst's top-100. Each broker took in 166 to 226 MB/s, a request for `/health` waited 50 to 70 ms, and the servers' single cores filled up.
Balancing moved 9 GB. A rehearsal of 20 s had given no warning, since it was too short for the stream to matter.

Since then nodes [make only the groups that can win](sieve.md), large replies [are pulled](wire.md), tails are [bundled](density.md), and balancing
[leaves small differences alone](placement.md). The servers also have four times the cores in all. One run cannot say how much each gave.

## Trade-off 5: which replica, and when to hedge

This was part of the first run. Commit 287cfa4 has the variants, and 2a563d6 removes them. Four brokers ran one each, side by side, each with the same 375 dashboard queries/s.
p99 in ms, over 5 s. The variants ran on different machines, once, so small differences mean nothing.

| | **Affinity, hedge at 60 ms** | Least loaded, hedge at 60 ms | Affinity, hedge at 20 ms | Affinity, no hedge |
|---|---|---|---|---|
| Healthy, five windows | 35–61 | 79–131 | 70–122 | 50–74 |
| Second tries for each 1,000 queries, healthy | 4 | 55 | 249 | 0 |
| An ingester delayed by 100 ms, worst window | 236 | 220 | 220 | 224 |
| An ingester loses 5% of its packets | 77 | 98 | 122 | 68 |
| An ingester paused | 73 | 88 | 74 | 74 |
| etcd's leader killed | 425 | 434 | 434 | 446 |

No query failed. A query makes about 20 requests, so our hedges add 0.02% to a healthy cluster. The least loaded replica is worse, probably because it
is often a follower that has not got the newest checkpoint yet. Early hedges only add load. **Hedging showed no gain at all here**: in these faults the
unanswered ping, which all four variants have, gets there first. It stays for the node that answers pings and not scans, which the second run has.

## CPU for a dashboard as servers are added

On one machine: 10 million rows in 35 segments, 10,000 events/s, two ingesters, tenants' dashboards at 1,000 queries/s (`baton bench run --qps 1,1000
--viewers 300 --classes advertiser,publisher --dir DIR`). The machine was so busy that queries waited for seconds; only CPU time is of use.

| Servers | 1 | 8 | 32 | 120 |
|---|---|---|---|---|
| All nodes' CPU over all queries, ms | 0.38 | 0.59 | 0.87 | 1.51 |
| Cores of the broker and the ingesters | 0.30 | 0.26 | 0.27 | 0.28 |
| Cores of all servers, without and with the queries | 0.01, 0.02 | 0.09, 0.09 | 0.30, 0.35 | 0.72, 0.85 |

A refresh reads only tails, so it costs about the same. What grows is the 0.6 to 1% of a core that an idle server takes. A refresh does grow with
the number of *ingesters*, all of which it asks.

## Bugs of the first run

- Jobs failed with "its copy is damaged". Balancing had probably moved an input away, and the server was told to delete it while the job read it.
  A test has that case now, and such releases wait.
- A standby in the zone that was cut off deposed a working leader at the moment of healing: to it, the catalog had stood still. The head must now
  confirm that. In the second run the healing deposed nobody.
