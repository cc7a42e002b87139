# Exact top-N and COUNT(DISTINCT) over very many groups (trade-off 3)

*The passes described here have since been replaced by [one partitioned pass](many-groups.md). Their code, and the example that
measured them, are in 465df4a.*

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

## On real processes: within 1 GiB a node

The same data, loaded into `baton up` (two servers, one copy) on an otherwise idle machine of 8 cores, and asked through SQL, once each and in this order.
Memory is the larger server's peak anonymous RSS, sampled every 5 ms, with all that it kept from the queries before.

| Query | Long key | String key |
|---|---|---|
| Top 100 by a sum | 0.7 s, 530 MiB | 1.4 s, 728 MiB |
| Top 100 by a count | 2.6 s, 520 MiB | 4.7 s, 870 MiB |
| COUNT(DISTINCT) | 3.8 s, 648 MiB | 6.1 s, 882 MiB |

The row counts, the first and last winners and the distinct counts were right. The broker peaked at 336 MiB.

At first a server peaked at 1.9 to 2.3 GiB, with 512 MiB of partials allowed. We had guessed that a process would hold twice what its partials count.
These are the steps since, for the three queries with a long key, with 16 threads a server on a busy machine:

| | A server's peak, MiB |
|---|---|
| Before | 1,230 to 2,120, in two runs |
| The last lane no longer fills the limit again beside what the others left, and lanes start to merge at half the limit, since they all double at once | 1,100 to 1,480 |
| Blocks of 4 MiB and more are mappings of their own (`cli/src/allocator.rs`) | 890 to 1,070 |
| 256 MiB of partials instead of 512 | 620 and 640; the top 100 by a count was not asked |

- **The allocator was the largest cause.** It still held 500 to 1,000 MiB between queries. A table that doubles leaves behind pieces that are each
  too small for its next step. Telling mimalloc to return memory at once gave 730 to 1,300 MiB, but took up to twice the CPU in page faults.
  A mapping grows without a copy, and any freed one can be resized for the next use, so 128 MiB of spares are enough. Loading and jobs took a tenth to a third
  less CPU with it (30 million rows, two runs each, on a busy machine).
- We had refused to lower the limit, because ordinary large scans would then be split. Since the [sieve](sieve.md), few need that much.
  Halving it cost the three queries up to a quarter more CPU.
- **The lower limit has a price.** A query that cannot be split, such as one with `HAVING`, is now refused at half as many groups. A long [audit](audit.md) failed
  on four such queries over 4.5 million rows; we did not try whether 512 MiB would have held them. Such queries have since been [split too](having.md).
- The limit is still not a hard one. A table is counted after it has doubled, so `--node-memory` means up to three times as much.

**Fifty at once**, beside 1,500 dashboard queries/s on the same 8 cores: 3 were answered and 47 refused as overload. A server peaked at 1.2 GiB (8 GiB
at first). Half of `--scan-memory` is now kept for doubling, and a finished partial counts until its reply has been sent.

**Clients that stop reading.** 200 each asked for a million rows and read nothing. Nothing had bounded what they hold together. Now that is 1 GiB
(`api/src/unsent.rs`): 37 got their answer and 163 got 429, and the broker peaked at 2.4 GiB. Such clients keep other large results out for up to a minute.
Through both, no node died, no dashboard query failed, and their p99 in the worst 10 s was 20 ms.

## Limits

- More than 256 shares (by default about 130 million groups with a string key, 230 million with a long), or more than a million rows of
  result, are refused with the estimated number of groups. Nothing spills to disk.
- A broker runs two split scans at once, lets six [wait](having.md#waiting-for-a-turn), and refuses more as overload. Their results are not cached.
- With shares every group still crosses the network to one broker.
- At this size a query can exceed the default timeout of 30 s on a busy machine.
