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

A holder asks the ingester, which kept its slices for ten seconds, and [now does for thirty](bytes-of-an-event.md#slow-pushes-must-cost-only-freshness). After that the holder declines, and the broker reads the checkpoints as before.
Writing the slices to deep storage too would let a holder fetch any of them. But that write could begin only after slicing, so it would delay every event by one more
request, and it would double the tail's bytes while checkpoints exist. Cutting a slice again from the checkpoints would read all shards to get one.

## Holders

A new holder starts with nothing. So one that is only away keeps its place until `--repair-grace` has passed, unless its partner is away too, and none is moved for balance.
The number of shards doubles when the rate passes `--live-shard-rate` for each, and falls only at a quarter of that.

The coordinator pushes the lists of ticks, where it could have let servers poll as ingesters do. Most servers hold no shard, and so hear nothing.

## Checks

`testing/models/ticks.pml` has 2.1 million states, and gives a wrong answer without any one of its twelve rules. `crates/catalog/tests/ticks.rs` holds the real catalog against
a model of its rows. `testing/sim/src/tick_scripts.rs` counts requests and bytes, and brings about a fenced and a slow partition. `scripts/plant-bugs` has a bug for each rule of this side.

## Measured

```sh
scripts/time-ticks target/release/baton --partitions 16      # and 1000, and --up=--checkpoint-interval=200ms
```

One binary ran all three writers in turn, three times each: `checkpoints` before the upgrade's finish, `ticks` after it, and `slices` with live shards. There were two ingesters,
50,000 events a second of 100,000 tenants in the built-in log, one shard, and a local folder as deep storage. Every run's events were counted, and its checked answers were right.
All but the last two columns are for each second. Each is the median run's, with the worst in brackets.

**The machine was overloaded,** with 60 to 150 threads waiting for 32 cores. The crates that write were fully optimised, and the others lightly. So trust the bytes and ops, take
the CPU to within a fifth, and the waits only as showing no large difference.

| Partitions; interval | Writer | Ingesters, ms | Coordinator, ms | Servers, ms | Ops | KB committed | KB from the coordinator | Visible after, ms: median | p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 16; 1 s | checkpoints | 212 (232) | 27 (28) | 27 | 16 | 4.7 | 66 | 796 (842) | 1,293 (1,350) |
|  | ticks | 213 (221) | 24 (26) | 24 | 2.0 | 3.0 | 23 | 890 (923) | 1,528 (1,616) |
|  | slices | 208 (213) | 25 (25) | 52 | 2.0 | 3.0 | 22 | 843 (849) | 1,360 (1,397) |
| 16; 200 ms | checkpoints | 379 (408) | 63 (63) | 29 | 81 | 24 | 955 | 292 (345) | 403 (488) |
|  | ticks | 386 (396) | 54 (59) | 26 | 12 | 15 | 173 | 290 (327) | 398 (1,016) |
|  | slices | 392 (398) | 62 (65) | 98 | 12 | 15 | 174 | 305 (358) | 446 (513) |
| 1,000; 1 s | checkpoints | 775 (778) | 96 (100) | 32 | 626 | 181 | 1,795 | 4,701 (4,847) | 6,339 (6,481) |
|  | ticks | 695 (793) | 56 (57) | 31 | 6.8 | 88 | 486 | 6,057 (7,652) | 7,421 (9,158) |
|  | slices | 736 (782) | 48 (50) | 55 | 2.9 | 109 | 614 | 3,991 (4,202) | 6,395 (6,799) |

- **Ticks alone** take 40% off the coordinator's CPU at 1,000 partitions, and 40 to 50% off the bytes committed. No writer kept up with a checkpoint a second for each of those partitions. The shorter reply saves two thirds or more of what the coordinator sends.
  Part of the saving in commits is that a tick carries its files' ranges of values once, and a little is the nine bytes that the metric counts for each request.
- **They save the ingesters nothing that shows.** Each partition is still fetched, parsed and encoded by itself.
- **Slicing** is lost in the noise of the ingesters' CPU at this rate. The two holders take about 0.5 µs for each event together, and three times that with five ticks a second.
- **A wrong guess:** ticks seemed to show events later, by 90 ms with 16 partitions and by a second with 1,000. With the order of the runs reversed they showed them sooner, after 777 ms
  against 851, and with 20,000 events a second on 1,000 partitions after 1.6 s against 2.8. So the machine's load is the likely cause.

## What is left

- **Visibility has not been measured on a quiet machine,** with S3, or near 600,000 events a second for each ingester. There slicing may outlast the write. So a tick is cut at 150,000 rows, and
  those are sliced side by side. That limit comes from the 0.27 µs that a merge takes for a row, and has not been tuned.
- **A row is encoded three times** before it is visible: as a checkpoint, in a bundle and in a slice. The first two go when slices become the stored form.
- **Shards have equal ranges of buckets,** and their number follows the events alone. A tenant with a tenth of the events makes its shard hot, and many queries on a slow table get no more holders.
- **A holder that starts again keeps its place in the catalog,** so brokers go on asking it for ticks that it has lost, until their windows have moved on.
- [Sealing by shard](sealing-by-shard.md) has since added the second option above, a digest, and another rule for the number of shards.
- **The writer of single checkpoints** stays for clusters whose upgrade is not finished, and only `scripts/audit-upgrade` and the tests of upgrades still run it.
- The clock of expiry also has an op called `Tick`, which should be renamed.
