# Exact top-N and COUNT(DISTINCT) over very many groups (trade-off 3)

A node's partial takes 50 to 130 bytes for each group, so 100 million groups need ten times the 1 GiB that a query may have.
Keeping each node's or each file's best is wrong when the winners win no file. Until this change such queries were refused.

A query is first run whole, within `--node-memory` of partials on each node (512 MiB for the first figures below; now 256). If that is too
large, the broker answers it by several ordinary scans at the same pinned version (`crates/scan/src/split`). Nodes keep nothing
between them, so retries, hedges and missing intervals work as ever. That ruled out the two textbook forms as they stand:
rounds with thresholds over partials that nodes hold, and a shuffle between nodes, both need all the groups in memory or on disk.

## What was built

- **Bounds** (rounds with a threshold). Total a million buckets of groups, by hash. No group exceeds its bucket. Make only the
  groups of the best 4,096 buckets; if the last winner beats all other buckets, the answer is exact. It serves descending
  counts and sums, and only if the winners stand out from what a bucket collects by chance. Since c85dd8a this is a
  [sieve](sieve.md) of that many buckets, which took 4.4 and 9.8 s for the first row below, on a less busy machine.
- **Shares by hash** (a partitioned merge, in time rather than across nodes). Count the groups with a sketch, then read one range
  of their hashes after another, four at once, and keep each range's winners. For COUNT(DISTINCT) the values are divided
  instead, and the counts add up. It serves any order and any aggregate.
- **Shares by value.** The same, but the ranges lie between sampled values of one key. Hashes remain for when no key divides evenly.

## Figures

`cargo run --release -p baton-scan --example many_groups -- 100 8`: 100 million groups in 25 files, whose winners win no
file, on one node with 8 threads, with encoding and the broker's part. It checks every answer. CPU seconds, including the 1 to
4 s of wall time that the whole attempt runs before it is refused. **Single runs on a machine with a load of 60 to 130 on 32
threads**: wall times were 3 to 35 s and say little.

| Query | Way | Long key | String key |
|---|---|---|---|
| Top 100 by a sum whose winners stand out | bounds | 10 | 15 |
| Top 100 by a maximum | shares by hash* | 41 | 133 |
| | shares by value | 23 | 39 |
| Top 100 by a count whose winners do not stand out | bounds in vain, then by hash* | 41 | 144 |
| | bounds in vain, then by value | 27 | 50 |
| COUNT(DISTINCT) | shares by hash* | 37 | 190 |
| | shares by value | 34 | 57 |

\* At 1ace595, when the example's ids still rose within each file. Hashing ignores that order. That commit also finished
every group that tied with the last winner, and guessed too few bytes for a group, so not all of the difference is the cuts'.

## What we chose

**Shares by value, after bounds where those apply.** Bounds are 2.3 to 2.6 times cheaper when they work, as they should on
skewed data, and add 15% to 30% when they do not. They cannot replace shares, so both stay.

We expected hashing to be negligible. It was most of the cost: 70 to 90 passes each hashed all 100 million strings again.
Dictionaries are sorted, so a range of values is one comparison of packed codes.

Our first figures for ranges of values (13 and 20 s for the maximum) were flattered by those rising ids, which let the bounds of
blocks skip nearly everything. The example now scatters them.

## On real processes: right, but over the memory limit

The same data with long keys and rising ids, loaded into `baton up` (two servers of 32 threads, one copy), through SQL. Single runs at a load
of about 70. Memory is a server's peak anonymous RSS, sampled every 50 ms, with what the allocator kept from the query before.

| Query | `--node-memory 512MiB` (default) | 192MiB |
|---|---|---|
| Top 100 by a sum | 18 s, 2.3 GiB | 13 s, 0.9 GiB |
| Top 100 by a count | 37 s, 1.9 GiB | 10 s, 1.2 GiB |
| COUNT(DISTINCT) | 25 s, 2.2 GiB | 18 s, 1.4 GiB |

The row counts, the first and last winners and the distinct count were right. **The aim of 1 GiB a node is missed.** We had
guessed that a process would hold twice what its partials count; it holds four to seven times. We have not told apart the likely
causes: lanes that all double at once, merges that hold both sides and their result, and freed tables that the allocator keeps.
A lower default would send ordinary scans of five million groups down the slow path too, so it is not the remedy.

Of fifty such queries at once, 2 were answered and 48 refused as overload. No node died; one server peaked at 8 GiB with 4 GiB for scans.

## Limits

- More than 256 shares (about 200 million groups with a string key, 450 million with a long), or more than a million rows of
  result, are refused with the estimated number of groups. Nothing spills to disk.
- A broker runs two split scans at once and refuses more as overload. Their results are not cached.
- With shares every group still crosses the network to one broker.
- At this size a query can exceed the default timeout of 30 s on a busy machine.
