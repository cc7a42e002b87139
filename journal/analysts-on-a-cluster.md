# What an analyst's query may cost

**The problem.** On [the target's cluster](where-the-time-goes.md), 75 analysts' queries a second took 46 of 82 cores, about 600 ms each, and raised dashboards' p99 from 86 ms to 589.
The aim is 45 ms and 12 nodes for a query that allows an estimate, whatever the density.

```sh
scripts/python scripts/time-analysts target/release/baton             # over a history that is as dense as its stream
scripts/python scripts/time-analysts --record FILE --seconds 300      # what `baton bench ask --record` wrote on any cluster
```

All figures below are the data nodes' CPU time in scans, on eight servers of one machine whose load was 40 to 110 on 32 threads. The older build is 9275d310, fully optimised. In the newer ones only `scan` and `segment` were.
The runs were made with the commands that the script wraps.

## Tuning made estimates dearer

We expected to find rows that were read beyond the budget. But with 64 million rows, 50,000 events a second and a budget of 2.5 million, the older build's mean costs were these, in one run.

| Million rows read; ms | `delays`, with MIN and MAX | `domains` | `markets` | `prices` | `reach` |
|---|--:|--:|--:|--:|--:|
| Before tuning | 66; 52 | 2.4; 7 | 2.4; 7 | 2.3; 4 | 67; 81 |
| Tuned, four minutes later | 4.4; 7 | 2.4; **23** | 2.4; **38** | 2.1; **18** | 1.7; 10 |

Three templates read as many rows as before, at three to five times the cost. Tuning had sorted the samples by the filtered columns, so an estimate took a denser level, and all rows of its budget matched.
A row that a top-N adds up costs 10 to 16 ns, and one that is only tested under 1. At a budget of 50 million that alone is 500 to 800 ms.

**So at most a sixteenth of the budget may be matching rows.** That is 3.1 million at the target. It is a trade against precision, and falls only on estimates with hundreds of thousands of matching rows, which had the narrowest bounds.
A rare value keeps its level, and an exact answer within the budget stays exact. The pilot now counts the whole filter for this.

| Tuned table, 498 queries; three alternating runs | Older | Newer |
|---|--:|--:|
| All templates, mean ms | 13.6, 14.2, 14.6 | 9.7, 10.3, 10.2 |
| `markets` | 29.5, 32.4, 32.3 | 15.3, 16.6, 15.1 |
| `domains` | 18.9, 18.6, 19.6 | 11.7, 12.4, 12.4 |
| `prices`; `reach` | 9.4 to 10.0; 9.2 to 9.7 | 9.1 to 10.3; 10.0 to 10.2 |
| Half the width of a count's bounds, for three busy values | 0.4%, 0.2%, 0.5% | 1.1%, 2.1%, 1.5% |
| Right of their top 100 domains | 84, 81, 81 | 82, 75, 80 |

Four rarer filters had the same bounds in both builds. At the target's budget, twenty times the rows match, so the bounds should be about a fifth as wide. About 5 ms of each mean here is the fixed cost of 70 pieces.
All processes together took 36 to 40 ms a query with both builds, idling included, so **this size shows no gain for the whole cluster.** The gain grows with the budget, but the run has the next section's changes too, and does not show each apart.

A lower default budget was not chosen. It would have cost rare values their precision and their exact answers, and those are cheap.

## Rows that are read to find a sample

A level that was not stored counted only with the rows that it kept. One row in eight is stored only beside full files, and the digest lacks it, so a budget of 50 million could read 400 million raw rows and ask every ingester.
Those rows now count in full. What even the sparsest level must read counts for at most half of the budget, or a few new files would push an estimate to a level that spares nothing. This one rule also decides when to do without new weights, which had a constant of its own.

Two further causes were found by reading, and their gains were not measured.

- After a change of the ladder, a merge of summaries dropped their former samples and left the new ones to the backfill. It now builds them itself.
- The backfill went by time alone. Copies and the densest level now wait for summaries and the sparser levels, since `reach` reads every row until it has those.

**The pilot** runs only if the choice differs between a filter that passes every row and one that passes none. With the limit on matching rows, that is so for most filtered queries of a large table, so **its round trip mostly remains.**
It now reads the sparsest level that can tell, one row in 32,768 at the target, where it read up to 6 million rows. Choosing took seven times as long as planning the scan itself, so a choice now keeps its plans. That gain was not measured.

## Exact extremes beside an estimate

| Option | |
|---|---|
| Give MIN and MAX bounds, from the sample's value to the column's range | Not built. It is cheapest, but the range of a whole table says next to nothing |
| Store the highest and lowest rows as further samples | Not built. It alone is independent of the density for rare groups too, but gains nothing until tuning has chosen it and all history has been read again |
| A running threshold in each node's scan | Not built. Each of 32 nodes would have to find its own large values. By arithmetic it reads a third of the rows for a group with a thousandth of them |
| Summaries | Tuning already builds them where its budget allows, as the first table shows. They are used for the time that they answer |
| **Scan for the rows beyond the sample's values** | Chosen. It needs no stored data, and blocks' bounds do the pruning |

The weakest group's own value would be a safe threshold, but it leaves 64 to 200 of that group's rows beyond it. So the first scan takes a bolder one, which should leave about eight. A group that has a row beyond it is settled.
A second scan, by the weakest value of the others, settles the rest. The rows that are read are then about 10,000 divided by the smallest group's share of the table, **whatever its size.**

With 128 million rows, and no index or summary for these filters, one run each:

| Filter; grouped by 15 systems | Million rows read; ms | Exactly |
|---|--:|--:|
| A marketplace with a quarter of the rows | 3.2; 20 | 128; 127 |
| A smaller one, and `latency_ms > 57` | 7.6; 19 | 128; 141 |
| A publisher with 4% | 11; 28 | 128; 91 |
| A country with 1.6%, and a device | 35; 119 | 128; 120 |
| A country with 0.1% | 102; **84** | 128; 67 |
| A publisher with 0.002% | 128; **66** | 128; 38 |
| The template's mean over 45 queries | 52; 64 | 126; 96 |

**Rare filters lose** what their sample costs, and need an index. An index listed the rows of pruned blocks too, so it now skips them. That gain was not measured.
The other rows of the table should not grow with the density, while the exact scan does, but no larger table was tried here.

A request with its own `estimate_rows` is still refused, since nothing bounds these scans beforehand. A top-N stays exact, since ordering by an extreme would favour the groups that a sample misses.

## Out of the way of refreshes

A query of 250 ms on 32 nodes is 8 ms on each, so it ran on the cheap threads, and on all four of each server. A request now says how many nodes share its scan. Unless it is a dashboard's, its class follows its cost times that number.
And a further thread needs 0.3 ms of work for each node, up to 10 ms. One machine cannot show what that gains. `SCHED_IDLE` for the expensive threads was not tried: large dashboards share them, and would starve on a full machine.

## On real machines

One run of a cell with about a million events a second had the limit on matching rows and the search for extremes. The dearest 150 shapes of query included 9,414 analysts' queries, which cost **57 ms** on average:
`markets` 74, `domains` 60, `delays` 60, `prices` 45 and `reach` 41. The list leaves the cheaper shapes out. The run was overloaded for much of its time, and its backfill of samples had reached 40%.
It had fewer servers than the target, and so a smaller budget. So it does not compare with the 600 ms, and the target's cluster has not been measured again.

**A later run of the cell, at fa8b2660, was twice as dear: 114 ms** over 7,371 such queries, in a list that was taken with its faults. `delays` took 149, `markets` 138, `domains` 122, `reach` 69 and `prices` 64.
The cause of the difference was not found. So the aim of 45 ms is missed in both runs.

## Checks

The judge found no wrong answer among 78, and the bounds of 3,402 of 3,408 estimated cells held the truth. `crates/sql/tests/sql/estimates.rs` compares the extremes with the exact ones.
The simulation and the audit always set a budget, so they do not reach the search for extremes.

## What is left

- **12 nodes are missed.** Every shard has its own samples and its own new and late files, so a query asks a server of each. Moving the samples alone would not help. The digest would have to be sealed into files across the shards, with tombstones of its own.
- **Small files cost 7 to 20 µs each, in each pass.** Under a stream with late events, a plan had 21 raw files for each shard. The pilot and both passes of a top-N open them all.
- **The top-Ns are likely to stay above 45 ms.** With at most 1.4 million matching rows they took on average 41 and 48 ms, and the target allows 3.1 million.
- **An exact top-N of a busy value still costs in proportion to its rows.** Summaries with a ceiling on the groups that they leave out were not built. They need a new shape of summary, a merge that adds ceilings, and a second read where the ceiling proves nothing.
- The densest level takes half as many bytes as the raw rows, and a dense stream's estimates can seldom use it. Tuning should price it apart, and its model of orders does not know the limit on matching rows.
- Until tuning has chosen a sample of a column's values, its distinct counts read every row.
- The expensive threads get next to nothing on a full machine, and a class with under eight scans is never refused. More of the analysts' pieces are now there, and may time out where a refusal would be better.

## Not tested

Neither the simulation nor the audit reaches the search for extremes, and no test gives it a NaN. More of the analysts' pieces now run at the lowest priority, so on a full machine they may time out where they should be refused.
