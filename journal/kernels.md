# Scan kernels: from packed blocks to groups

The same code serves two extremes. A dashboard's refresh reads one tenant in one second of events, so fixed costs decide.
An analyst reads a year, selects 1% to 30% of it, and makes up to millions of groups, so memory traffic decides.

All figures come from `cargo run --release -p baton-scan --example shapes -- DIR 16 1`: 96 million rows shaped like an ad
exchange's, in 16 files, on one thread of a Sapphire Rapids VM. They are CPU times. **The machine was overloaded throughout**
(load 30 to 60 on 32 threads), and one query varied by 1.7 times with what its sibling thread did. So the table ran both builds
at once, pinned to one CPU, which is fair to both but halves their cache. Most steps below it ran side by side unpinned, and
are rougher. Trust the ratios more than the times.

## The design

1. **Bind** the filter to a file once: values become ranges of that file's keys, and conditions that its bounds decide vanish.
2. **Select** 64 blocks at a time, one column after another, on packed keys into bit masks. Zones of 32 blocks and blocks are
   skipped by their bounds; an index replaces a condition that keeps less than a sixteenth of the rows.
3. **Gather** the other columns only for selected rows, across blocks, in batches of up to 1,024 rows.
4. **Number** each key value with a small id, pair the ids of several keys, and add to plain arrays by group.

A `Partial` is those dictionaries and arrays. It is the only aggregation state there is: per thread, on the wire and in the
broker's cache. Its hash index is built only when something is merged into it, so a reply is never hashed twice.

- **Sums** are an `i64` and a carry that is allocated at the first overflow: exact like `i128`, at half the cache.
- **Nulls** are counted instead of values. Without nulls that array stays empty, and in a summary it is a constant column.
- **Sketches** are ours, about 100 lines each, because they must be a function of the values alone: then replicas, caches and
  summaries give the same estimate, and tests can demand equality. A t-digest depends on the order of merging. We read about
  the crates' sketches but did not time them. HyperLogLog has 8,192 registers (under 1.5% error from 0 to 300,000 values in
  the test). Quantiles round to 7 significant bits, which is DDSketch without a logarithm (0.8%).

## Where the bottleneck went

The first version (b426a1d) against the last, in ms, on files sorted by advertiser:

| Filter | Grouped by | Groups | First | Last |
|---|---|---|---|---|
| none | nothing, five aggregates | 1 | 233 | 113 |
| none | country | 200 | 218 | 177 |
| none | device, os | 60 | 360 | 251 |
| none | hour | 2,688 | 518 | 301 |
| none | domain | 498,000 | 1,957 | 861 |
| 25% of rows | domain | 454,000 | 984 | 316 |
| 25% | campaign, country | 2,581,000 | 1,017 | 521 |
| 25% | day, event type | 336 | 224 | 112 |
| 25% | nothing, distinct users | 1 | 110 | 69 |
| 0.9% | device, os | 60 | 81 | 54 |
| 0.9% | domain | 126,000 | 140 | 56 |
| 0.2%, by index | country | 200 | 28 | 18 |
| 0.2%, by sort key | country | 200 | 2.1 | 1.8 |
| 0.2%, by sort key | domain | 55,000 | 37 | 5.7 |

**Strings, once for each file.** Hashing each (file, code) only once looked cheap. It was most of every query by domain: a
file has 370,000 domains, and each costs five dependent cache misses, about 100 ns.
- Starting each of those loads for 32 strings at a time (f5472f7) gained little: 709 to 577 ms at 25%, nothing at 0.9%.
- A *vocabulary* (c1112dd) numbers a column's strings once for the whole process, and remembers for each open file what its
  codes stand for: 620 to 292 ms. Queries fill it as they go, so there is no build step, and the first query costs what it
  did before. It takes 4 bytes a code, and all of it is dropped when it outgrows its budget.

**Pairs.** A hash table on pairs of ids spent its time growing and missing. A grid indexed by both ids is 46 MB for campaign
by country, which seemed wasteful, but clearing it takes less than it saves. Switching as soon as the rows seen would pay
for it (e80ef23) went from 590 to 368 ms. What remains is cache misses in three arrays, and the kernel clearing fresh pages (a fifth).

**Few groups.** When most rows share a group, each addition waits for the one before. Four copies of the totals, and dividing
times in vectors, took day by event type from 227 to 143 ms. Then vector gathers for ids, and visiting only the values that
can change a total (not zero; above the lowest maximum), gained another 20% to 28% on two keys and on MIN and MAX.

**Selective scans.** We guessed that they wait for memory and that loading ahead would gain 3 times. It gained 1.5. One core
here reads a cache line in 5 ns in order and in 7 ns out of order; at 0.9% selected that is 180 ns a block for four columns,
and we take about 450. The rest is a fixed cost for each block and column. Asking for huge pages changed nothing, since the
page cache had mapped them already. [selective-scans.md](selective-scans.md) takes that fixed cost apart.

**Against the ceiling.** Summing into 200 groups runs at about 0.55 billion rows/s, and into 500,000 at 0.11. Loops over plain
arrays on an idle core reach 1.5 and 0.42. We also count rows, unpack two columns and translate codes. That is a miss, of
which the busy machine explains only a part.

## Tiny scans

Over 8 batches of 12,500 rows, with no thread hop: a small tenant (231 rows) takes 12 to 22 µs if the batches are sorted by it,
and 25 to 45 µs if not; the largest (11,800 rows) 28 to 120 µs, or 400 µs by domain. A tenant's 1,300 rows in a summary take
19 µs. Encoding, decoding and merging take 0.5 µs for one group and 4.7 µs for 200. Finishing takes 1 to 10 µs for up to 200
groups, and 58 µs for the best 100 of 50,000, since only groups that pass a running threshold are finished at all.

## Millions of groups

Sending 2.6 million groups (encode, decode, merge) costs 90 ms for each node, beside 370 ms to make them. So no exchange of
finished partials can save much; the groups would have to not be made. [top-n.md](top-n.md) does that, but only for scans that
do not fit in memory.

## A store to nowhere

On a cell's servers, up to a fifth of the busy time went to `compress`, which moves the lanes of a mask together. Under a row filter it runs on each batch, to list the codes that have not been measured, and soon there are none.
Its output was then an empty vector, whose address has no page. A masked store there writes nothing and raises no fault, but took 54 ns on an EPYC, where any other takes 1.1. There were 64 for a batch. An empty mask now returns at once.

## How it is checked

`crates/scan/tests/generated` compares a few thousand generated scans with a row-by-row reference, split, merged and encoded in
random order, over raw rows and summaries. They passed at the first run, which proves little, so we planted
six bugs. Five were caught: a carry's sign, nulls first under a limit, stored nulls, ties with the threshold, and (by
`tests/pool.rs`) a lane that leaves without giving its blocks back. One was not: reusing a time zone's bucket for earlier times
than it was asked for, which matters only around a change of the clocks.

## The order of the sort key, and the length of a bucket

Analysts' cost is mostly cache lines: a value with 1% of the rows touches every third line of each column that is read, unless it is sorted
together. We tried three layouts of 100 million rows of `adx`, with 100 queries weighted as the analysts ask them. One run each, on a busy machine.

| Sorted by | Within | CPU a query | Bytes a row |
|---|---|---|---|
| country, ad size, advertiser | a day | 47 ms | 22.8 |
| **ad size, country, advertiser** | a day | 36 ms | 22.8 |
| ad size, country, advertiser, publisher | eight days | 34 ms | 22.5 |

The column with fewer values belongs first: 20 sizes cut a country into 20 runs, while 200 countries cut a size into 200. Longer buckets gain
less than the noise, and make every ragged edge dearer, so they stay. We also suspected small pages on a RAM disk; on a disk with huge ones
the same queries were no cheaper for each row.
