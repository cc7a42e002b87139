# The tail in an ingester's memory

**Problem.** An ingester must answer for exactly the saved offsets, whoever saved them. Its own commit may time out, a commit by its
earlier self may land minutes late, and a rival may win the same offsets with another file.

**One way in.** Rows enter memory only when the catalog's tail lists a file of which the node has a verified copy (`held.rs`). A leader
*offers* its files before it commits them, and a follower fetches them; both then take the same path. So an unknown outcome needs no
state: the file is in the tail or it is not. Any failure to save throws away what was read and starts again at `saved`, which is
also how a start and a takeover work. The alternative, a state machine with a case for each reply, was sketched and not built.
The held batches may have gaps, so a new leader saves its first checkpoint while it is still fetching the old ones.

**Raw events wait, and are parsed at the tick.** Parsing each fetch as it arrives would hide about 7 ms of latency (12,000 events), at the
price of a hop to another thread for each fetch. It was not built.

**Memory.** Followed tails may have half of the limit, and led ones the rest. With one common pool, a node full of another leader's
tails would stop reading until *that* leader chose to seal. A leader seals at once from half of its share, and always fetches its
unsealed rows, so that it can always free memory.

**The lag before a seal** is 30 s, but at most half a chunk. With a whole chunk, "the oldest row is a chunk old" would seal every
checkpoint on its own in tables with short chunks.

## The checkpoint interval (trade-off 6)

`baton up --checkpoint-interval X`, `baton bench load --rows 1e5`, then `baton bench run --events-per-s 100000 --qps 20 --classes advertiser
--seconds 80 --dir DIR`: 8 partitions of the built-in log, 9.5 million events, two ingesters. One run each, on a machine that was
overloaded by builds, so visibility's p99 is mostly noise; CPU times are the processes' own.

| Interval | Visibility p50, p99 | Checkpoints | Commits | MB written by ingesters | Tails' MB | Ingesters' CPU | Coordinator's |
|---|---|---|---|---|---|---|---|
| 250 ms | 0.29 s, 0.7 s | 3,037 | 792 | 582 | 783 | 36.0 s | 2.6 s |
| 1 s | 0.81 s, 2.6 s | 773 | 308 | 514 | 461 | 22.7 s | 1.4 s |
| 4 s | 2.4 s, 4.9 s | 200 | 126 | 471 | 399 | 21.5 s | 1.1 s |

One second stays. Four saves 5% of the CPU and misses the aim of 2 s; a quarter costs 59% more. I had expected that cost in writing. The profile put
much of it in queries: an uncached one opens every batch, and looks its columns and its tenant up in each.

## Merging batches

That profile also showed a wrong guess: that a batch of 12,000 rows is large enough not to be worth merging. At first, merges made at most 64,000
rows, which eight such checkpoints exceed. This is with 256,000, and only batches of some age merged: the cores of both ingesters together, at 50,000 events/s on 4 partitions, with
advertisers' and publishers' dashboards, in runs side by side on the same overloaded machine (latencies void):

| Merged from the age of | 100 queries/s, `--no-cache` | 700 queries/s, cached, each panel every 7 s |
|---|---|---|
| never | 0.47 | |
| 20 s | 0.43 | 0.64 |
| 5 s | 0.34 | 0.61 |

One run each, so a few percent are noise. Sooner was better, and the caches' deltas did not suffer. What stands goes further (e08dc1e): batches are merged
at once, and the small ones are kept beside their merger for `--merge-after`, for queries that want only a second or two.
That has since given way to bundles across partitions: see [density.md](density.md).

Sealing everything from half of the memory on was a mistake: see [tail-pressure.md](tail-pressure.md).
