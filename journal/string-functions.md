# Lengths, regular expressions, and groups in no order

ClickBench's queries 18, 28 and 29 took two to ten times ClickHouse's CPU. Each stands for a class.
These are ms on 10 million rows and 8 EPYC cores. The span includes the work on group tables.

| Query | dfc6888 | 6321047 | ClickHouse |
|---|---|---|---|
| 18 | 134 | 5.2 | 66 |
| 28 | 126 | 17 | 22 |
| 29 | 4,955 | 1,706 | 308 |
| All 43, in the median of three runs | 7,200 | 3,300 | 2,800 |

In the geometric mean, Baton took 0.84, 0.89 and 0.83 of ClickHouse's time before, and 0.66, 0.65 and 0.64 after. The aim is 0.25.

## A limit without an order (18)

| Option | Why or why not |
|---|---|
| Each node keeps its least keys | Caches merge and subtract partials, which must have all their groups. Not built |
| Always read a few rows' keys first | BI tools add such a limit to small group-bys, which would lose their cache. Not built |
| **Do that once the scan has proved too large for one table** | Chosen (`broker/src/any_groups.rs`). The keys become an ordinary filter |

## The length of a string (28)

Each distinct string was decoded in the order of the rows, a cache miss or two each, and then located a second time for the check for rot. Now a table has two bytes for each code,
within the budget of the other tables of codes. It is filled as rows come, so the first query still decodes. Storing the lengths would help that one too, but needs a new format.

Noting where values lie took a fifth of any `LIKE` too. A run of codes is now noted by its ends, and after many values the whole dictionary counts as read.

## Regular expressions (29)

An optional `www.` keeps a pattern from the library's one-pass engine, and its backtracker takes a step for each byte. Most patterns repeat only classes of characters,
so `sql/src/functions/simple_pattern.rs` passes over each run in one loop. It gives up after eight steps a byte, and the library then decides.

## Without a measured gain

- `LIKE '%x%'` now searches a dictionary's symbols without decoding them (`segment/src/dictionary/needle.rs`). Query 21 took 80 ms before and 78 after.
- Queries that differ only in a long `IN` list share a plan (`sql/src/pushdown/long_lists.rs`). That was not timed: our benchmarks send `cache: false`, which turns off the cache of plans too.
