# The charts that tools write

**The problem.** A trial with Superset and with Grafana's macros found charts that took 0.8 to 3 s of CPU at every refresh, where a twin with the same answer took 1 to 3 ms.
Each made a scan group by more than its answer needs, until the groups were too many to cache. `scripts/time-tools` times each beside its twin.

## Subqueries that run first

`__time > (SELECT MAX(__time) ...)` stayed above the scan, which then made a group of each row. The top ten campaigns by name are computed by a join, so no scan had them to hand on as a key filter.

| Option | Why or why not |
|---|---|
| Run the subquery as a statement of its own, and pass its value as a parameter | It would have to be cut out of the text, with its `WITH` queries and views. Not built |
| Plan again with the value as a literal | It also serves keys and aggregates. But each refresh would be planned, and the query log could not tell stored values, which may be erased, from the client's. Not built |
| Compute the top ten once for the filter, and again for the join | Two runs may settle a tie or round a sum differently, and the filter would then lose a series. Not built |
| **Keep a second plan in parts beside the whole one** | Chosen (`optimizer/subqueries_first.rs`). A value fills a hole, as a lifted literal does, and a top ten is a source |

The whole plan stays for the servers' stages, for streams, and for the last word on errors, since it may not need a subquery that fails. So those paths gain nothing, and planning takes about twice as long.

**A wrong guess.** With only that, the series limit over a joined dataset still took 939 ms. The dataset is a left join, through which the ten names may not filter the facts.
The join to the top ten drops the rows without a name, so the left join is now made an inner one, which DataFusion does only below a filter.

## "Others"

The trial blamed a `CASE` over both sides of the join. In fact the facts were aggregated below it, but by hour and by all 3,000 domains.
A look-up does not help, since the query shows the facts' own key. But it shows it only in rows with a partner. `joins/blanks.rs` proves that, and the scan then gives all other keys as null.
The same holds for a dimension's column, whose rows then fall into eleven classes for a look-up.

Superset's other route asks twice, and lists the ten names. Over a joined dataset that took 734 ms, which nobody had reported: each name was a class of its own.
A key that only tests a dimension's columns is now computed in the dimension's scan (`pushdown/classes.rs`).

## A dimension that keeps changing

Facts that are grouped by the key stay cached when their dimension changes, so such a dimension was looked up only beyond 65,536 keys. But 5,000 keys times 168 hours are not cached either.
A cached count now estimates the groups, and beyond 16,384 the key is looked up. Each change then has the facts read again, from a summary by the key if there is one.

To stay cached, a window would have to move the facts of each changed key from one class to another. That needs subtraction, which counts and sums of longs allow, and it is not built.
Giving the keys that have changed classes of their own does not help while each change is to a new key.

## The production mix

Its staff's joined panels took 0.3 to 1.7 s of CPU on 6 million events. The labels are reloaded every minute, and their size counted the copies that a replacement can still restore.
So they were taken for the facts, and the events were sent to the join row by row. The size now leaves those copies out.
A tenant's labels are also read at the same time as its facts, and are no longer put into classes only to count their keys.

## Conditions

- DataFusion turns `LIKE '%'` into a `CASE` over `IS NOT NULL`, which scans could not check. A comparison of two constants, of which a cached plan knows one, is now folded when it is bound.
- A builder that adds one term at a time nests its brackets, and was refused from 32 or 64 terms on. Brackets that change nothing are now dropped before parsing.
- Planning took 0.1 to 0.2 ms for each term of `x = 1 OR x = 2 ...`, so 1,000 terms were too slow for the plan cache, and 6,700 were refused. Such a chain is now read as a list.
- Other terms, such as pairs, ranges and tuples, still take 0.2 to 0.3 ms each. From a few hundred on they are planned at each refresh, and about 2,800 pairs are the most.

## Late pages

A scan keeps all the rows that an `OFFSET` skips. If the order starts with the time, counts by day, minute, second and millisecond now find the page's bucket first.
For another order, keeping only the sort keys of the skipped rows is still to be tried.

## Exact sums in summaries

Under a row filter [sums of doubles are exact](tenants.md#answers-that-do-not-depend-on-files), and so were read from the rows. Four of the production mix's 48 panels have them.

| Option | Why or why not |
|---|---|
| Store the exact state as a sketch's bytes | Each cell would be parsed, and other users' scans would need the rounded column too. Not built |
| Another definition, and so another summary | Declared summaries would change their ids, and all would be built again. Not built |
| **Keep what rounding lost in up to four more columns of doubles** | Chosen (`scan/src/summary/remainders.rs`). Other scans do not read them, and most sections need one |

The catalog says which sections have them. One that is built from a section without them has none, so old summaries do not become exact by being merged. Only tables that name a `tenant` pay for this.

## Measurements

`scripts/time-tools --rows 5000000`, one run of each build on a busy machine, in ms of all nodes' CPU for a refresh. The new build had optimization level 1, so small differences mean nothing.

| Chart | Before | After | Its twin, after |
|---|---|---|---|
| Top series with "Others" | 735 | 8.0 | 4.9 |
| The same, by `IN (SELECT ...)` | 895 | 3.8 | 4.3 |
| A series limit over a joined dataset | 800 | 14.1 | 6.4 |
| The same, with "Others" | 1,040 | 9.8 | 5.5 |
| The same, with the names listed | 597 | 7.8 | 2.9 |
| A join that is filtered by a changing status | 446 | **65** | 7.1 |
| `LIKE '%'` | 718 | 3.4 | 5.5 |
| The hour before `MAX(__time)` | 956 | 3.8 | 3.5 |
| Exact distinct counts of dense longs, by day | 7.0 | 5.7 | |
| Exact distinct counts of text, by day | 458 | **707** | |
| An exact percentile by minute | 19.5 | 17.5 | |

The aim was three times the twin's CPU, or 20 ms for the exact ones. It was missed in these:

- **The changing status** takes nine times its twin's CPU, for the reason [above](#a-dimension-that-keeps-changing).
- **Exact distinct counts and percentiles** have not changed. They are cached only while their values fit a window. So the table's dense longs and its few latencies are fast, and the trial's 564 and 139 ms remain.
  Beyond that size the scan is partitioned, and no result is kept. The next step is to keep the finished result of each whole time bucket, and to read only the buckets that have changed. Late events would still have a day's bucket read again.
- **`JSON_KEYS`** is no faster. Counting the names of 2 million objects took 9.2 s, and DuckDB 0.5. Its rows would have to be unnested in the scan.
- **Late pages** of 10 million rows took 110, 177 and 142 ms at offsets of 50,000, 500,000 and 5 million, where DuckDB took 54, 31 and 114. The last was refused before. The second misses the aim of five times DuckDB's time.

A chain of 1,000 `OR` terms took 86 ms and then 74 at each repeat. It now takes 26 and 2. One of 4,000 took 808 ms and takes 98, and one of 16,000, which was refused, takes 346.

The production mix ran for six minutes on 5 million events of 100,000 tenants. The staff's joined panels took 0.7 to 110 ms of CPU, and worker processes took 1.3 s in all. None of 693 checked answers was wrong.
Those panels are still read again whenever a label changes, and a tenant's series limit takes two scans, one after the other.
