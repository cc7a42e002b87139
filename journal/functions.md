# Scalar functions where the data is

**The problem.** A scan knew only arithmetic and `CASE`. For any other function it grouped by the function's inputs, and the broker
grouped again ([pushdown](pushdown.md)). That costs a row for each distinct input: nothing for a country, and everything for a
duration or a URL. A histogram by `FLOOR(4 * LOG10(duration_ms + 1))` over 100 million spans took 896 ms, where ClickHouse took 46.

## One implementation, installed at start

Brokers and data nodes must agree to the last bit, so they must run the same code. There were three ways, judged on paper only:

| | For | Against |
|---|---|---|
| Write every function for the scan's own vectors | No conversions | About 40 of DataFusion's functions written again, each with its corner cases |
| Let `scan` depend on `datafusion-functions` | No indirection | The simulation and five other crates would wait for DataFusion to compile |
| **`scan` calls a library that the process installs** | The very same `ScalarUDF` runs in both places, and no function moved | One global; a copy into Arrow and back for each batch |

We took the third (`types/src/functions.rs`, `sql/src/functions/kernel.rs`). Converting back is 4 to 5% of that histogram's profile, and
the C library's `log10` and `floor` are 45%. A call carries its type and whether it can fail, so the catalog can judge a stored
filter without the library, and judges it the same in any later release.

## Once for each value

An expression of a single input has a table with an entry for each *slot* of that input: a dictionary code, a number in a narrow
range, or a bucket of time (`scan/src/select/memo.rs`). The obvious way to fill it is to run the function over the whole
dictionary. We fill it as rows come instead, by evaluating the ordinary expression in the first row of a batch that has each new slot.
That needs no second evaluator, costs nothing for entries that no selected row has, and cannot fail on a value that a filter was there
to keep away. The price is that the dictionary is read in the order of the rows, which is at random.

What the table holds depends on its user. For a key it is the group's id, for a filter the verdict, for a sieve the hash, and otherwise a
place among the values so far. So no string is copied or hashed for each row. A `CASE` or `COALESCE` of several columns is a key for each
branch. Computed numbers go through a direct-mapped cache of 2,048 ids before the hash table.

Grouping 2.8 million spans by `LOWER(http_route)` takes 11 ms of CPU. Wrapping the column in a `CASE` on a second column, which forces
the function to run for each row, makes that 164 ms.

## What it gave

CPU milliseconds of all the cluster's processes for one query, the least of three runs, from raw rows, against 465df4a. The queries are
the benchmarks' own without their windows and tenants, over 2.8 million spans, 3.3 million shop events and 1.8 million generated
ClickBench rows. The machine was heavily overloaded, and repeated figures differed by up to a factor of two. The later build also has other
changes to the scan.

| | Before | After | What is left |
|---|---|---|---|
| log-histogram | 685 | 66 | `log10` and `floor` |
| service-map, traffic-sources (`COALESCE`) | 69, 152 | 24, 80 | Nulls in the aggregates |
| heatmap, price-bands | 34, 60 | 14, 30 | |
| term-search, search-terms (`LOWER`) | 100, 28 | 55, 29 | Reading strings at random |
| hours-by-device | 34 | 33 | It was already grouped by the hour |
| status-by-host (`REGEXP_EXTRACT`) | 473 | 323 | 63% of its URLs are distinct |
| ClickBench 28 (`LENGTH`), 29 (`REGEXP_REPLACE`) | 544, 2,577 | 139, 1,766 | Reading strings at random; the regular expression |
| ClickBench 30 (90 sums), 36 (keys that one key decides) | 323, 412 | 35, 57 | |

**The misses.** Where most strings are distinct the table saves little. Queries 28, 29 and 30 take about 80, 1,000 and 20 ns a row here,
where ClickHouse takes about 11, 200 and 7 on an idle machine. A third of query 29 is the backtracker, which the `regex` crate needs for
groups in a pattern that is not one-pass. Not tried: walking the dictionary in order when most rows are selected and the function cannot fail,
an ASCII program for ASCII text, and keeping the tables from one query to the next.

## Bounds

Each call states its worst time and its longest result, and steps are sized by those ([scan-bounds](scan-bounds.md)). That fails for regular
expressions. The true worst case of `REGEXP_REPLACE` is the square of the text times the pattern, which is 0.3 s for one URL of 1 kB, so
ordinary queries would be refused. Their steps are sized for ordinary input instead. Each search reports its worst case as it starts,
and a single one that could take over about 0.6 s is refused. Such scans never run on a network thread.

At first a runaway was stopped only at its deadline, and until then it kept a data node's threads from other long scans. We looked because
an ordinary query once waited 53 s in `testing/audit/run --hostile`; that run's seed was not kept, so this cause is likely but not proven. Beside four
runaways with a deadline of 10 s, a `COUNT(DISTINCT)` took 9.6 s. Now a step whose functions take 0.4 s of CPU is refused
(`work_budget::watched`), and it takes 3.1 s, since the runaways are refused one after the other. Quick scans were not held up either way.

## Other people's buckets

`FLOOR(EXTRACT(EPOCH FROM __time) / 3600) * 3600` is not quite `TIME_FLOOR`, since a division of longs rounds up before 1970. Where the query
says `FLOOR`, we now round down, as PostgreSQL does, whose tools write this. Where it does not, the plan keeps two scans, and
binding takes the coarse one if the window starts after 1970 (`sql/src/pushdown/buckets.rs`). Either way the key stays as written and only reads a
coarser time, so `ORDER BY` is still pushed down and nothing is grouped twice.

## Two later findings

`LOWER(search_term) LIKE '%mug%'` over 50 million rows of `shop` took 241 ms on 8 cores, though only 0.7 s of CPU. The estimate priced a function only for the
rows that are selected, so the scan got three threads. A quarter of the CPU went to comparing the pattern's empty head and tail, which is slow with AVX-512.
With both mended it takes 87 ms.

`LENGTH` now counts the characters of a whole batch at once, which took ClickBench's query 28 from 442 to 323 ms at that size. Most of the rest decodes strings.
Query 29 still takes over 6 s, half of it in the engine that finds the groups of a regular expression.
