# Very many groups: several passes, or one that is partitioned (trade-off 1)

*The tables and the chunks described here have since been replaced by [packed keys](packed-keys.md).*

## The problem

On `traces` and `shop`, 1.5% of the queries took most of the machine. They are reports: a top-N of 11 million traces, a group-by of a group-by,
an exact distinct count for each category. At 465df4a they took 6 to 11 s on 100 million rows, four times ClickHouse's time.

An answer's `rows_read` showed why. A group-by that did not fit in a node's partial was asked again [in shares](top-n.md), and each share read
every row: 19 times the table for `traces-by-tenant`, and 35 times for `customers-by-category`. All the groups then went to one broker, with their
strings, and it ran `HAVING` and the second group-by alone.

## The two designs

**Passes** (465df4a). Nodes keep nothing between scans, so retries and hedges need no more thought. The cost grows with rows times shares.

**One partitioned pass** (9a4f6ab, `scan/src/partitioned`).

1. Each thread folds rows into a small table, on dictionary codes. When it has 131,072 groups, they are written out as a *run*, split into
   256 partitions by a hash of the keys. Runs stay in memory while there is room, and then go to the node's disk.
2. The broker gives each partition to one node, which fetches the other nodes' chunks of it and merges them. Keys are compared in full.
3. The later *stages* of the query run on each finished partition: `HAVING`, a top-N with its `OFFSET`, a second group-by.
   An exact distinct count is two group-bys, the first of which has the counted value among its keys.

Nodes now hold state for a query. If one is lost, the group-by starts again on the same version, at most three times in all.
That is simpler than making only the lost runs again, and costs one more pass at worst for each failure.

## Measured

50 million rows on one machine of 8 cores, sorted by `tenant` or `seller`, with no summaries and caches off. Each build answered each query three
times, one build after the other. The figures are the best and the worst, in ms, and the first rows of the answers were equal.

| Query | Passes | One pass | CPU seconds |
|---|---|---|---|
| largest-traces | 1,709 to 1,909 | 277 to 403 | 4.4 → 1.8 |
| errors-per-user | 436 to 2,397 | 106 to 117 | 0.8 → 0.8 |
| traces-by-tenant | 6,867 to 7,548 | 228 to 241 | 16.5 → 1.8 |
| url-pages | 82 to 206 | 66 to 143 | 0.4 → 0.3 |
| longest-visits | 1,042 to 1,186 | 166 to 222 | 1.7 → 1.1 |
| repeat-buyers | 1,513 to 1,561 | 251 to 284 | 2.5 → 1.9 |
| customers-by-category | 4,345 to 6,760 | 387 to 427 | 19.8 → 3.2 |
| unsold-listing-pages | 2,333 to 4,005 | 849 to 859 | 8.6 → 6.7 |

The newer build also has this round's kernels and compressed strings. `scripts/compare` repeats this, and times ClickHouse beside it.

Half of the gain is work that is no longer done. The other half is that all threads share what one thread of a broker did.

## The choice

One pass. The passes are gone. The [sieve](sieve.md) stays in front: where a few groups are far ahead of the rest, as in `url-pages`, it makes
almost none of the others, which no partitioning can beat. Where a sample shows that it cannot work, the scan is partitioned.

## Wrong guesses

- **That a first attempt in one table is cheap to lose.** Exact distinct counts never gave it up early, and filled their whole allowance first.
  `traces-by-tenant` took 5.9 s until a scan judged its groups from the dictionaries and from its first steps.
- **That a group would cost about 60 ns.** It costs 200 to 280, nearly all of it waiting for memory: to decode its string, to copy it into a run,
  and to find it again in the merge.
- **That the size of a thread's table matters.** From 32,768 groups to a million made little difference.
- **That the usual estimate of lanes would do.** It holds back lanes because each finds the same groups again. Partitioned lanes share no
  work, so the scan got too few.

## What is left

- `unsold-listing-pages` is the slowest. 22% of its time decodes strings in the order of the groups, which is random, and 14% copies them.
  Strings must be spelled when a run is written, since each file has its own codes. Writing a run in the order of the codes is the next thing to try.
- A partitioned answer is not cached, so a repeated report costs the same each time.

## Keys that are numbers

On ClickBench's generated rows (50 million, 8 cores), a group-by of a wide number spent 73% of its time in the table of keys. That table handled each key as
a value of any kind, and grew from nothing for every run. Numbers now have a loop of their own, which looks up equal neighbours once, and each table starts at the size of the last.

| Query | Before, ms | After |
|---|---|---|
| 5: distinct users | 264 | 141 |
| 9: distinct users by region | 424 | 255 |
| 16: top users | 275 | 139 |
| 36: top addresses | 229 | 114 |
| 33: top of 50 million groups of two keys | 1,612 | 1,417 |

Each is the best of three or four, in one run.
