# Sealing by shard, and the digest

## The problem

[Live shards](live-shards.md) let a refresh ask one node, but a first opening still asked every ingester. Each partition's leader sealed rows of all tenants at moments of its own, so at any version
some ticks were partly in segments and partly in tails, and a range of ticks could never be added to segments of the same time. With 1% of events up to a week late, every tail has rows of every day.
On 120 servers [a query made 44 to 112 requests](where-the-time-goes.md): to 12 ingesters, and to the dozens of servers on which young seals of all tenants had landed.

## What was built

- **A border** is a tick number at which all tails begin. While there is one, the tails have exactly the rows of the ticks since, and any plan can swap its tails for one piece of each shard that it names.
- **Every 30 s the coordinator has one holder of each shard write the ticks since the border,** from its runs in memory. One commit adds all files and moves every partition's `cut`. It is refused unless each shard's files have
  as many rows as its slices. The checkpoints stay the durable form until then, and two servers have loaded the files from deep storage before it.
- **Ingesters wait,** and merge no checkpoints. Whenever the shards cannot seal, the coordinator tells ingesters to seal all that is saved by then, and the catalog finds the new border when the last of that is handed off.

`cut` moves as in a handoff, so the log's release, `dedupe`'s ids, rebuilding from the log, the ingesters' memory and queries that were pinned earlier needed no change.

## The choices

These were decided by reasoning, and the alternatives were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who seals when both holders lack a slice? | The ingesters, whose code is needed anyway for keyed tables and for one shard | A job that reads the checkpoints. Each shard would read the rows of all |
| How does the table return to a border? | The order takes each partition's `saved`, which no merged checkpoint can span yet. It also refuses the merges that are under way | A border in the past, which needs merges to keep clear of every tick that might become one |
| One commit, or one for each shard? | One. The slowest shard delays all, so its partner is asked too after one interval | One each. A checkpoint has rows of all shards, so the tails could no longer stand in for a lost shard |
| How long do rows stay in the tail? | Up to 30 s, with no lag. Refreshes read remembered ticks, which outlast their seal | The ingesters' lag of 30 s. It would double what every opening reads raw |
| Late rows | A second file for each shard and seal, on the same servers | One file. It would span a week, and be merged with the month's files and not the hour's |
| One shard | Ingesters seal as before | Its two holders would do the work that all ingesters share, and a thin table would get a tiny file every 30 s |

**Fences.** A tombstone spares rows by their offsets, and slices have none. But every fence is each partition's `saved` at some version, so it lies between two ticks. A seal is refused if a tombstone reaches its rows, or if an open
replacement began among its ticks. So a fence spares all of a file or none, and one offset of its first tick tells which. The first version had no such offset, and left the table to the ingesters for as long as a replacement was open.
With late events that is any replacement of the past week.

**The number of shards.** The former default of 650,000 rows a second for each gave the target one shard. It is 50,000 now, which gives 16, or as many as [the files have](placing-by-shard.md), which is 32 on 120 servers.
Wider seals would have to be cut again. The rate used to be the mean of five minutes, and was judged only after one. On 120 servers, two holders took the whole stream for that minute. They dropped 19 runs a second,
73% of live reads fell back, and no shard sealed. So a stream now begins with its files' shards, and the rate is the highest of any ten seconds. The mean would also take 25 s to notice a thin stream that rises to the target's rate.

**Summaries.** A seal used to wait three minutes for others to be merged with. One shard's seals come every 30 s, so they would mostly have waited in vain, and meanwhile every query of all tenants would read them raw.
A seal of 200,000 rows or more is now summarised and sampled at once, by the usual job. Writing those from the holder's runs would save that job's few seconds, and was not built.

**The digest** has the rows that a sample of one in 64 keeps. Ingesters cut it beside the slices, and two servers hold it like one more shard. Each tick says which filter it has used, and the catalog keeps the first tick of the present one.
So new weights need no op of their own. As a part of the sharding, they would have made every window read the tails once.

## Measured

```sh
scripts/python scripts/time-openings target/release/baton --seconds 200
```

One binary ran both sealers, once each, with 8 servers, 4 ingesters, 40 partitions and 60,000 events a second, of which 1% were late. That gives four shards. The queries were of the last ten minutes, without caches, about 30 of each.
Every event was counted afterwards. The crates were lightly optimised, and up to 150 threads waited for 32 cores, so trust the counts and take the cores as rough. Each figure is the median, with the largest in brackets.

| | Ingesters seal | Shards seal |
|---|--:|--:|
| A tenant's panel: tails; nodes | 40; 8 (8) | **0; 3 (3)** |
| A global panel: raw rows | 10.0 million (14.7) | 2.7 million (3.8) |
| A top list of a sample: raw rows | 18.9 million (28.5) | **0.35 million** (4.3) |
| Cores, with those queries: ingesters; servers | 0.53; 0.21 | 0.46; 0.50 |

Those ten minutes include the stream's first ten seconds, in which that build had one shard, and which ingesters sealed for all tenants. In a further run with a window of 70 s, which leaves those out, **a tenant's panel asked one node, and at most two.**
On 16 servers with eight shards, the ten minutes took two nodes, and at most three. The sample's query scans twice, so its rows count double. Its worst case is about as without a digest, probably while new seals await their samples.

The servers' extra 0.3 cores include reading the tails and summarising sooner, and were not taken apart. The digest has 1.6% of the tail by construction, and more with weights.

**On 120 servers** at 520e5873, with 600,000 events and 1,500 queries a second, the table had 32 shards with no setting. In one run of about five minutes without faults, ingesters sealed once, for the first border, and never again.
A seal of all shards took 5.3 s on average, from its border to its commit. Writing the files took 0.27 cores in all, which is 0.45 µs for each event. No holder dropped a run, and no live read fell back.

## Checks

`testing/models/shard_seals.pml` has 340,000 states, and gives a wrong answer without any one of its eleven rules. `crates/catalog/tests/ticks.rs` holds the real catalog against a model of its rows.
`live_scripts::shards_seal_themselves` requires that openings ask no ingester and that none seals: at first, after both holders have died, after a deletion and during a replacement. Random seeds with three servers or more
seal by shard among all their faults: 250 seeds from all ranges did so 1,873 times. `scripts/plant-bugs` has twelve bugs for these rules. They were compiled into one build, each behind a variable. One, a seal across an open replacement's fence, escaped the random model and got a test of its own. The others were caught by that model or by the simulation.

**A wrong answer that the simulation found** in its first 250 seeds: a window's edge lay in an hour that had been rolled up, so its plan said that the rows were gone. With its tails swapped for live pieces, that plan looked like one of
live pieces alone. It was read jointly with the window's other parts, which lost the error, and the answer lacked the hour. Such a plan now keeps its tails. That has no test of its own, and the seed was not replayed afterwards.

## What is left

- **The digest has no summaries,** so a panel of all tenants still reads the whole tail: from every shard or, above 8 million rows, from every ingester. A summary's buckets cannot answer a window that ends now, within a minute,
  so they would need a rule for ticks that lie wholly inside a window. On 120 servers such exact scans took 2.5 of the ingesters' 7 cores. Sending them to the shards would read the same rows in 32 requests
  instead of 12, on the servers for which refreshes wait, so the limit of 8 million was left as it is.
- **A deletion that reaches the tail sends openings to the ingesters** until those have sealed up to it. Deletions every few seconds keep the table there. Live pieces would need hidden rows, with a tick as their fence.
- **Seals yield to queries.** A holder that is saturated for 75 s fails its seal, and openings then ask more nodes, just when that hurts most. This was not tested under load.
- The number of shards does not follow the holders' memory, nor the queries. Shards have equal ranges, so with 32 of them the largest tenant's has four times the mean.
- Both servers fetched a seal's file from deep storage, although one had just written it. [That one now keeps it](bytes-of-an-event.md).
- Seals of fewer than 200,000 rows still wait three minutes for their summaries. That concerns streams of under 200,000 events a second on 32 shards.
- Its fallback has met faults only in the simulation and on one machine, at a tenth of the target's rate or less.
