# A hundred machines at the target's rates

**Dashboards hold; the mixed load does not.** At 600,000 events/s, dashboards alone stayed within their limit up to 10,000
queries/s. With 5% of analysts' queries, 1,500 queries/s missed every latency limit, and so did 300. No checked answer was wrong.

## What ran

We meant to run 120 servers and 40 ingesters for 25 minutes. That many machines could not be had, and the time then left allowed
8 minutes of the mixed load. It was one run, on virtual machines in three zones, whose traffic goes through tunnels that use
about as much CPU as Baton does, and whose processors differ by up to a factor of two. The binary had the variants of trade-off 5 below.

| | Machines × cores |
|---|---|
| Servers; ingesters (40 partitions); brokers, in two of the zones | 60 × 1; 20 × 2; 4 × 4 |
| Coordinators, each with an etcd member | 3 × 2 |
| Kafka; S3 (the test server, with files spread over them by name); the driver | 4 × 2; 6 × 4; 1 × 8 |

Settings: `--seal-lag 90s --file-rows 2000000 --job-slots 1 --garbage-grace 5m`. The history was 440 million rows over 540 days, loaded
in under a minute by 22 loaders: a small history, in 113 segments, which the stream had doubled by the end.

```sh
baton bench load --kafka $KAFKA --partitions 40 --rows 440e6 --days 540 --end $NOW --shard I/22
baton bench plan --events-per-s 600000 --lasting 18m; baton bench feed &
baton bench ask --sticky --qps 1500 --seconds 480 --check 1
```

A rehearsal with 12 servers, 4 ingesters, 60 million rows and 60,000 events/s was within all limits at 600 mixed queries/s for 20 s
(p99 19 ms for dashboards, 170 ms for analysts). It gave no warning, since it was too short for the stream to matter.

## The mixed load

Of 720,313 queries, 6,581 were refused and 934 failed. All 20 sampled answers were right, and so were 867 counts of the whole table, one
a second, held against their own offsets (one more failed). Visibility had a p99 of 2.3 s, and was 4.8 s at worst.

| Seconds | What happened | Dashboards' p99, worst 10 s | Visibility | Errors, refusals aside |
|---|---|---|---|---|
| 50–140 | Nothing | **0.3 to 1.5 s**; analysts 1.0 s to over 1% refused | 2.0 s | 0 |
| 142 | A server destroyed; two copies again after 86 s, 60 of them grace | 1.7 s | 2.2 s | 0 |
| 167 | An ingester paused for 15 s | 1.3 s | 2.7 s | 0 |
| 227 | The leading coordinator killed; another led within 3 s | 1.3 s | 3.3 s | 1 |
| 257 | etcd's leader killed | 1.4 s | 1.9 s | 0 |
| 287 | A broker killed; the driver sends nothing twice | 2.0 s | 2.4 s | 154 |
| 332, 362 | An ingester loses 5% of its packets; another is delayed by 100 ms | 7.8 s | 2.6 s | 6 |
| 392 | A zone cut off for 25 s, and the backlog afterwards | over 1% failed | 4.8 s | 745 |
| 447–507 | A server paused 20 s and up 20 s, twice; nothing was repaired | not apart from that backlog | 2.0 s | 18 or so |

The cluster was overloaded before the first fault and ever more so, so this table says little about the faults' own cost.

**The bottleneck is the size of analysts' partials.** A top-100 by campaign and country, or by domain, makes every node that has rows send
all its groups. Each broker took in 166 MB/s early and 226 MB/s late, against 14 MB/s with dashboards alone. A request for `/health` on a
connection of its own then had a p99 of 50 to 70 ms, and a dashboard waits for the slowest of 20 ingesters. Brokers refused large queries
for lack of merge memory. As the stream added rows and segments, the servers' single cores filled up too (94% busy).
At 300 mixed queries/s, after 13 minutes of the stream, dashboards' p99 was still 951 ms, and 11 of 455 analysts' queries were refused.

So the bytes of a large group-by grow with the number of nodes, and nothing keeps them from delaying small replies. On one machine neither
shows. A real network would move the limit, not remove it. **Not fixed.** To try next: a top-N that finds the leading values of its first key
before it groups by the rest, used by estimated size and not only after running out of memory; and a bound on the large replies that one
broker has under way.

## Dashboards alone

`--classes advertiser,publisher,exchange`, with the stream, seals and jobs going on; 15 to 20 s a step, 500 to 1,000 viewers, no failure.

| Queries/s | 1,500 | 3,000 | 4,500 | 7,000 | 10,000 |
|---|---|---|---|---|---|
| p50, p99 in ms | 17, 44 | 17, 47 | 17, 62 | 14, 82 | 15, 97 |

We stopped there, just inside the limit, with no machine full. At such rates so few viewers repeat a query within a second, and share results.

| For each node, at 1,500 queries/s | Server | Ingester | Broker | Coordinator |
|---|---|---|---|---|
| Cores: dashboards; mixed, late in the run | 0.06; 0.44 | 0.39; 0.91 | 0.56; 0.98 | 0.08; 0.08 |
| Most anonymous memory of any, MiB | 1,881 | 1,193 | 2,944 | 50 |

A handoff took about 4 s, with all 40 partitions sealing at once. Balancing moved over 9 GB in 14 minutes, for a table of 12 to 20 GB: with
four to sixteen files of very different sizes on a server, disks are seldom within 7%. It should leave alone differences of a file or two.

## Trade-off 5: which replica, and when to hedge

Commit 287cfa4 has the variants, and 2a563d6 removes them. Four brokers ran one each, side by side, each with the same 375 dashboard queries/s.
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
unanswered ping, which all four variants have, gets there first. It stays for the node that answers pings and is slow to scan, which we did not
produce; nor one that stops halfway through a reply.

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

## Bugs

- Jobs failed with "its copy is damaged". Balancing had probably moved an input away, and the server was told to delete it while the job read it.
  A test has that case now, and such releases wait.
- A standby in the zone that was cut off deposed a working leader at the moment of healing: to it, the catalog had stood still. The head must now
  confirm that. Neither fix has run on separate machines.
