# Ticks and live shards: the side that writes

## The problem

A refresh of a tenant's panel needs the rows that have been saved since its last refresh. Those were named by an offset in each partition, and lay on
every ingester. So a refresh either asked all ingesters, or read a mirror for which each broker copied the whole stream. On one machine, without mirrors, a
refresh took 0.8 ms of CPU with 16 partitions on one ingester, and 6 ms with 16 ingesters or with 1,000 partitions. Both ways cost a product: queries times
ingesters, or brokers times events.

To ask one node, a broker needs one number for "the rows saved since", and those rows must lie by tenant. This entry is about making both. It does not cover how
holders answer, or how brokers plan.

## What was built

- **A tick** is one op with the checkpoints that an ingester has made of a table at one time. It commits whole, and gets the table's next number.
  The checkpoints and their files are as before, so seals, repairs, `dedupe`, tables with a key and restores did not change.
- **With `--live-shards`,** the ingester merges the tick's checkpoints and cuts them by a hash of the tenant into one slice for each shard. It does so while the files are
  being written, and pushes each slice to two servers before it asks for the commit. The commit lists the slices' checksums.
- **The catalog** remembers five minutes of ticks, and the coordinator tells each holder of the ticks that have been committed.

## What a range of ticks means

Each partition hands its rows off by itself, so at any version some ticks are partly in segments and partly in tails. There were three ways to deal with that.

| Option | Why not, or why |
|---|---|
| A piece leaves out each partition's rows below its `cut` | Every row needs its partition, and every piece a list as long as the partitions. A quiet partition stays in its tail for a whole chunk, so holders would keep that long |
| All partitions seal and hand off at one tick number | That is where this goes, once shards seal themselves. It changes every test of seals and handoffs at once |
| **A piece has all rows of its ticks, and is never added to segments of the same time and version** | Chosen. The piece is already the one that the second option needs |

Such a piece answers two questions. *By version:* what has the table gained since a cached window was computed? *By time:* which rows does the table have in
a time in which it has had no others? For that the catalog keeps the time of all other rows, in at most 16 intervals.

Tombstones therefore need no fence in ticks, and pieces no hidden rows. A deletion takes the time of the ticks that it reaches out of the live time. A fence would
also have had to outlast its tombstone, which goes when the files have been purged, while holders still have the rows.

The price: a row from the future makes its time unfit for the second question once its tick has been forgotten. If producers' clocks scatter events over the coming hour,
a window's new time is read from the ingesters as before. That ends with the second option.

## One partition must not hold up the others

| Case | What happens | What else was considered |
|---|---|---|
| The catalog refuses a checkpoint | The coordinator tries each checkpoint on a draft, and names all that fail. The others are sliced again and sent at once, with the same files | Making all partitions read again and roll back their ids, as one does after any refusal. It repeats a second's parsing for nothing. Committing the accepted part is wrong, since the slices have the refused rows too |
| It might be refused again | A partition whose last save failed has a tick to itself | |
| Its files are written late | The tick waits for 1% of the interval, or as long as slicing took. The checkpoint then goes into a later tick | Choosing a tick's members only when they are written. Slicing would then follow the write, and add its whole time to visibility |
| It has a backlog | Its files are objects of their own, and each is committed 2 ms after it has been written | |
| The slices are of an outdated sharding, or could not be cut | The tick commits, and the catalog forgets all earlier ticks. Each window then reads the tails once | Refusing it delays events for the sake of a cache. Keeping several shardings needs two pieces for one refresh, which pays only once slices are the stored form |

The reply to a commit used to be the partition's whole tail. It is now one variant of an enum, since the ingester gets the same change with its assignments.

## Missed slices

A holder asks the ingester, which keeps its slices for ten seconds. After that the holder declines, and the broker reads the checkpoints as before.
Writing the slices to deep storage too would let a holder fetch any of them. But that write could begin only after slicing, so it would delay every event by one more
request, and it would double the tail's bytes while checkpoints exist. Cutting a slice again from the checkpoints would read all shards to get one.

## Holders

A new holder starts with nothing. So one that is only away keeps its place until `--repair-grace` has passed, unless its partner is away too, and none is moved for balance.
The number of shards doubles when the rate passes `--live-shard-rate` for each, and falls only at a quarter of that.

The coordinator pushes the lists of ticks, where it could have let servers poll as ingesters do. Most servers hold no shard, and so hear nothing.

## Checks

`testing/models/ticks.pml` has 2.1 million states, and gives a wrong answer without any one of its twelve rules. `crates/catalog/tests/ticks.rs` holds the real catalog against
a model of its rows. `testing/sim/src/tick_scripts.rs` counts requests and bytes, and brings about a fenced and a slow partition. `scripts/plant-bugs` has a bug for each rule of this side.

