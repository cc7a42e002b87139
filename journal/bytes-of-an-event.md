# The bytes of an event, and what is left of the old live path

## The problem

[On 120 servers](where-the-time-goes.md), a stream of 600,000 events a second had 25 MB/s once it was stored, and Baton moved 1,060 MB/s for it. The network there congested at about that rate, so bulk bytes lengthened every query.
The nodes' counters of that run say where they went, once tuning's backfill had ended.

| MB/s | What for |
|--:|---|
| 70 | Ingesters wrote checkpoints, at 75 bytes a row, and the ids of `dedupe`, at 16 bytes but nearly three times over |
| 95 | Ingesters read. Followers fetched every checkpoint, and the scrub of both ingesters read as much again |
| 100 | Ingesters pushed slices, at 86 bytes a row for each of two holders |
| 125 | Servers wrote seals, merges, summaries and samples. Each row was merged 1.8 times within half an hour |
| 330 | Servers read. Both holders fetched every new file |

**A wrong guess** was that slices are twice as large as checkpoints. Both are about twice as large as *sealed* rows, which have 45 bytes. A small file has nearly as many distinct strings as rows, and stores them plainly: 40% of a checkpoint is its dictionaries.

## What was changed

Most changes have a counter of their own, so one pair of runs shows what each gains by itself.

```sh
scripts/python scripts/count-stream-bytes target/release/baton
```

That is the production mix at 40,000 events a second for nine minutes, with 8 servers, 4 ingesters, 4 shards and 21 queries a second. Answers were checked, and events counted. **Each build ran once,** and tuning was at work in both.

| Bytes for each event | Before (9275d310) | After (80f0a4b7) | Owed to |
|---|--:|--:|---|
| Ingesters read | 240 | 18 | Followers, and the scrub. What is left is probably the check of the ids' files |
| Ingesters wrote | 119 | 108 | Fewer merges of ids |
| Ingesters pushed | 167 | 120 | LZ4 |
| Servers wrote | 235 | 144 | One merge for a shard's seals, and perhaps other choices of tuning. Seals have 45, merges 40, second copies 33 and sorting 17 |
| Servers read | 725 | 386 | 72 are the files that their writers kept, and most of the rest is that less was written. Balancing moved 79, and reads each twice |
| **In all** | **1,486** | **776** | |

The later build was lightly optimised and the earlier one fully, so their CPU times do not compare. Ingesters took 6.1 µs an event before, and 6.3 after. Without LZ4 and the roomier index of ids, the lightly optimised build took 6.7.
On a cell's real machines, at a million events a second, ingesters' reads fell from 144 MB/s to 1.5, and their pushes from 214 to 140.

**Followers.** While a tail is left to the shards, their holders have its rows twice, the leader once, and deep storage and the log too. So its follower fetches nothing, reports that it lacks nothing, and is asked nothing. Nobody scrubs or bundles that tail.
As soon as ingesters have to seal, the follower fetches as before. A takeover never waited for the tail, and followers never had the ids of `dedupe`, so neither changes.
The price: while a leader is lost and not yet replaced, a query that needs its tail reads deep storage, and fails if that is down too.

**The writer keeps its file.** A server remembers its jobs' outputs for 20 s, in the memory that jobs leave unused. If it is a home of the file's shard and has room, it gets the first copy, and takes that from memory.

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| Who checks deep storage's copy before the inputs go? | The other holder, by fetching it. If the writer ends up alone, it is asked to hold the file again, which reads and mends the original | Sending the file from the writer to the other holder. It moves as many bytes, and checks nothing |
| Where does the file wait? | In memory. A file that does not fit is fetched as before | On the writer's disk. A file that is placed elsewhere would be litter there, and count against its room |
| A writer without room | It gets no copy | Letting it overflow. Balancing would move the file later, which reads it twice |

**One merge for a shard's seals.** Each seal is summarised at once, and four summaries merge. Their raw files then lay below one summary, where nothing new was thought to arrive, so they were merged eagerly, and again when 16 had come together.
Below a summary of the open hour they now wait until they fill a file. A shard then has up to 15 small files for eight minutes, where it had up to six. What that costs an opening was not measured.

**Summaries of replaced rows.** The run's counters had 20 jobs a second that took almost no CPU time, and their number grew all the time. By reading, those were the labels', which are replaced each minute. Replaced rows stay while that can be undone,
and each replacement made the empty summaries of all earlier ones stale. Such summaries are now dropped, and hidden rows get none.

**Slices are sent with LZ4.** These are for one checkpoint of 10,000 rows, by the command-line tools on a busy machine.

| | Bytes a row | MB/s: compressing; decompressing |
|---|--:|--:|
| As it is | 75 | |
| **LZ4** | **54** | **980; 8,000** |
| zstd, level -1 | 52 | 510; not read |
| zstd, level 1 | 51 | 150; 780 |

Compressing the dictionaries as sealed files do would also shrink the holders' memory, but every refresh would decode them, and each slice would train its own symbols.

**Ids.** A busy partition's files of ids were merged in sixteens, and those again into 16 MiB. A merged file of a megabyte is now left alone unless the partition has over 64 files.
Their index was built again whenever it had grown by a seventh. Building and probing it took 8.6% of the ingesters' CPU. While ids have under half of their memory it now starts half full, for 2.4 bytes an id more, which are not charged.

**Late checkpoints.** On [a cell](a-cell.md), writes took 345 ms, and a third of the checkpoints were left out of their tick. Each time the tick was sliced and pushed again, so slices took 214 bytes an event where they take 167 otherwise.
A tick now waits for the others as long again as its first write took, up to a quarter of the interval. One machine's store is too fast to show the gain.

## Slow pushes must cost only freshness

On a cell, one ingester's host kept half of its cores, and the cluster refused 40 to 90% of its queries. By the counters and the code, the chain was this. A commit waited only 30 ms for its pushes, so they reached *both* holders after it.
Those declined, and fetched the same slices again after 10 ms, which doubled what the slow ingester sent. Every refresh fell back on the tails, those were declined too, and servers read whole checkpoints at over 1 GB/s.
That filled the network, so pushes timed out, slices expired, and seals failed. The 30 ms were older than the changes above, but with no follower to ask, the fallback now reaches deep storage one step sooner.

| | Before | Now |
|---|---|---|
| A commit waits for one holder of each shard | 30 ms | 0.7 to 3 s, by how long the last pushes took. A holder that has missed that is not awaited until it answers again |
| Then for the other | | As long again, and at least 30 ms |
| A push or a fetch times out | 2 s | 8 s |
| A holder fetches a slice that it lacks | After 10 ms | After 1 s |
| Both sides keep slices, as far as memory allows | 10 s | 30 s |
| A seal waits for a slice | 50 ms | 8 s |

A partition has one checkpoint under way at a time, so waiting makes its ticks larger and fewer, and no queue grows. The price is that events are later for a few seconds when both holders of a shard hang. These times were chosen by reasoning.

The wait was at first always 3 s. A query with `max_lag_ms` waits just as long for a healthy table, so with all servers paused it failed as `stale`, which `core_long_join_with_lag_limit_fails_as_stale` showed.
Now the wait is 0.7 s unless the last pushes were slow. The cell ran with the fixed 3 s, and the target with this rule.
`stream_scripts::slow_pushes_cost_only_freshness` delays all slices by up to 2.5 s, and requires that no query reads a tail and no slice is fetched. With 5 s, ticks must go on and no ingester may seal.
That script found a bug in its second seed, whose `--garbage-grace` was shorter than the wait. The catalog refused each tick's files as too old, so ingestion stopped. The tick after a failed save now does not wait.
Such a tick can leave holes, so the script has a grace of a minute since, and a second one requires progress every 10 s under a grace of 1 s.
`live_scripts::holders_fail` now waits those 3 s after it has cut both holders off, before it requires the same fallback.

With those times, a cell from which two cores of an ingester were taken had no fetches and almost no fallbacks, in one run.

## A change of the shards

When that cell's stream rose from nothing to a million events a second, three seals in a row found no border, 10 s apart. The ingesters were then left to their own rules, and for a minute three quarters of the queries were refused.
The rate is measured over 10 s, so those were most likely the first sharding and two changes of it. No log line confirms that. Failures are now counted for each sharding apart.
And a tick that was on its way during a change has no slices, so a border before it could never be reached, which took a whole round of seals to show. For 5 s, the order now moves past such ticks at once.

`stream_scripts::new_shards_soon_have_a_border` changes the shards five times. **This has not run on a cluster.** Each change still has the ingesters seal once, which took 10 s on the cell, and openings read the tails meanwhile.
Sealing the former shards first, or reading across two shardings, would end that.

## The loss of an ingester can still collapse a cluster

**This is the first thing to mend.** On the cell, at 5,000 queries a second, one of three ingesters was killed. The cluster had not recovered when the run ended four minutes later. The cause is read from the survivors' gauges, and was not reproduced.

- Each survivor needed 6.1 GB for ids, and one stayed at exactly their limit of 5.7 GB. So windows spilled, and checkpoints read older ids from deep storage. Ingesters read 250 to 550 MB/s, and ingestion fell to 76,000 events a second.
- That left 2.9 GB for tails. A leader seals early from half of that, and had 2.7 GB, with the tails that it had inherited. Its first handoff ended the border, six seconds after the kill.
- All queries then went to the tails. Followers had none of them yet, so servers read whole checkpoints at 1.2 to 1.4 GB/s. Heartbeats failed, and partitions moved again.

On one machine, with 40,000 events a second and no queries, killing one of three ingesters kept the border, with the default memory and with a `--tail-memory` of 140 MiB. So a takeover alone does not end it.
In the simulation, tails that take two thirds of their memory do. Sealing such tails only once memory is full mends that there (584359c1), but no random seed has run on it, so it was taken out again. It would hardly have helped the cell, whose tails had 95%.

So the layout was probably too small to lose an ingester, and nothing said so beforehand. Whether followers with copies would have fared better is not known: they would have had the rows, in the same memory.
What to try, in this order: a leader that drops the checkpoints of a tail that is left to shards, in place of sealing them; a bound on all queries' reads of checkpoints from deep storage; a warning in the status when the ids would not fit on one ingester fewer.

## What was deleted, and what stays

The index of bundles is gone. So are bundling ahead of a commit, the parts that a merged checkpoint kept, and the copy of the unsaved checkpoint. All served refreshes, which read live shards now.

| What stays | Why |
|---|---|
| The leader keeps the checkpoints that it has written, and answers for them | That moves no byte and encodes nothing. Exact scans of over 8 million live rows, long queries and partitioned group-bys still read tails. From deep storage they would fetch the stream once more, onto all servers |
| Ingesters' seals, merges and followers' copies | Tables with a key, tables with one shard, an unfinished upgrade, and every failure of a shard's seal need them |
| Bundles, while scans pay for them | With one shard and late events, every opening reads the tails. A thousand thin partitions have tens of thousands of checkpoints |
| `CopyTail`, and an empty reply to `CopyUnsaved` | Servers copy keyed changes by the first, and brokers of 0.4.1 send both |

**Tables with one shard still take the old path.** Sealing them by shard would give a thin table a tiny file every 30 s, unless holders kept a whole chunk, and it would change what `--seal-rows` and `--seal-lag` mean. That was not tried.

## Checks

`testing/sim/src/stream_scripts.rs` requires that no ingester reads a file, that every file of a seal is read before its commit, also with one replica, and that an empty follower saves within 1.5 s of being named.
Its first limit on a seal's reads was 1.25 a file, and one seed had 1.4, since two of its four servers had no room. The limit is now 1.75, where the former code has 2 or more, and at most a fifth of the files may be read by their own writer.
`crates/coordinator/tests/upkeep.rs` counts a shard's merges, and the jobs of repeated replacements. `life_dropped_choice_keeps_erased_value` had made tuning give a summary up by the empty summary of replaced rows, and now loads rows that do not shrink.

With these changes, seed 7012 once had a join in stages that passed its deadline, 1.3 s after the faults had stopped. It was not traced. A build without LZ4 passed the seeds from 7000 to 7249, and a later one passes 7012, which proves no fix.

## Aims that are missed, and what is left to try

- **300 MB/s and 500,000 events a second for each core.** At 600,000 events a second, 776 bytes each are 470 MB/s without the log and the queries, or 370 without the balancing of so young a table. The CPU time of a fully optimised build was not measured.
  About a tenth of the ingesters' work has gone, by their profile, so that aim is missed by a factor of three or more.
- **A row is still encoded twice before it is visible,** as a checkpoint and as a slice. A checkpoint belongs to one partition and has its offsets, which seals by ingesters, tombstones' fences and rebuilding from the log all need.
  Making slices the stored form means replacing those three.
- **Parsing has a quarter of an ingester's time,** and its dictionaries' look-ups are the largest item. Nothing was changed there.
- **A starved ingester keeps its partitions** unless it saves less than half of what arrives.
- **A backlog is still paced** (`ingest/src/pace.rs`), which was built for the brokers' mirrors. With saves that take over a third of the interval, that can keep events up to eight intervals late.
- **Checkpoints are written plainly.** LZ4 would save 21 bytes an event, but files in deep storage are read as segments by several roles.
- **Files that are not cut by shard** are placed without regard to their writer.
