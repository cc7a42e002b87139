# A table that tunes itself

[`baton advise`](advise.md) had to be run by hand, on the right broker. It priced every scan as if nothing were cached, and on the `shop` workload it put `channel`
first in the sort key although 85% of the queries name a `seller`. [docs/guides/tuning.md](../docs/guides/tuning.md) describes what replaced it, and
[tuning-mechanisms](tuning-mechanisms.md) what it builds on. This note has the reasons. Only one design was built; the alternatives below were weighed, not measured.

## Decisions

| Question | Chosen | Why not the other |
|---|---|---|
| Where is the log? | One file for each broker in deep storage | The catalog would carry megabytes that no answer depends on. A table of Baton's own would make every query an ingested event |
| All scans, or a sample? | A priority sample, weighted by cost and age | The last N scans are under two seconds at 12,000 queries/s. Totals for each shape lose the literals and windows that decide keys, filters and levels |
| Who decides? | A broker, with its memory in the catalog and a compare-and-set | The coordinator cannot run scans, and measuring needs them |
| What is minimised? | CPU time, counted as its square root beyond 10 ms | In plain CPU time, the 1.5% of reports in `traces` and `shop` outweigh all dashboards |
| Must a choice repay its upkeep in CPU time? | No, the budgets bound the upkeep | At 50 queries/s, a panel's summary saves about as much as it costs to keep up with 100,000 events/s. It would come only after the load had |
| How are sizes known? | Histograms of group sizes from the nodes, and samples that are really encoded | The old advice fetched every group to the broker, and ran out of memory on a wide table. A formula for bytes goes stale with each new encoding |
| What stops churn? | A large gain opens a short period in which small ones count | With a single threshold, some option is always just at it, and noise takes it across hours later |

## What went wrong

| Fault | How we knew | Change |
|---|---|---|
| Tuning measured the table for a scan that had just killed two nodes, and so killed two more | The simulation's deadly scan, once tuning ran in it | A scan that fails is logged only if it was refused as overload, timed out or was cancelled. Failed rounds back off |
| Summaries were larger than a formula said, on long strings and sums of doubles | `traces` chose 18 and dropped 4 of them 25 s later | A sample of each candidate's groups is encoded |
| **The new model also chose `channel, seller` for `shop`.** Seven runs in place of one cost a seller's scan few blocks, and analysts gained | `sys.tuning` | Files are pruned and sharded by the first column alone, which a model of blocks does not see. A key now has a handicap of up to 25% for the scans that pick only a later column. That figure is a judgement. `shop` then got `seller, device` |
| An index on the sort key's first column | `sys.tuning` on `adx` and `shop` | It is no longer a candidate |
| A summary of which no level was kept held its share of the budget | `shop`, by category, country and customer | It is dropped, and not tried for a day |

## Figures

These are rough: 20 million rows, one server, one replica, no stream, on a 32-core machine whose load from compilers was 60 to 100. The days were cut to a fifth (73, or 7 for `traces`), so that the rows are as dense as
100 million are. Each figure is the CPU time of all nodes for 20 s of other queries than those learned from, after 8 s of warm-up. Tuning stayed on meanwhile, and in the second `adx` run it built two summaries.
**No highest rate has been measured, and nothing at 100 million rows.**

| Workload, and what it learned from | Queries/s | Tuned by itself: CPU s; summaries' share of the raw files | The reference, on the same code |
|---|---|---|---|
| `adx`, 200 s at 50/s (a6dba64) | 1,000 | 16.5, then 21.3; 24% | The hand-made table: 17.8, then 13.2; 15% |
| `shop` without reports, 250 s at 15/s (cc1af0c) | 300 | 27.3; 48% | What 465df4a advised: 33.6; 73% |
| `traces` without reports, 250 s at 15/s (cc1af0c) | 300 | 15.1; 38% | What 465df4a advised: 17.3; 53% |

On `adx` the two runs disagree about which is better, so they show no more than that the two are close. Before the handicap, `shop` took 42.3 s, with a summary being built.
The first choices were committed 70 to 100 s after the traffic began.

With a stream of 5,000 events/s and 50 queries/s for 11 minutes, `adx` changed its choices after 75, 96, 140 and 381 s, and not again. The dashboards' p99 over the whole run, building included, was 17 ms, and
21 checked answers were right. Longer steadiness, changing traffic and floods have been tried only on made-up logs (`crates/tuning/tests/decisions`).

To repeat this at full size:

```sh
export YARDSTICK=FOLDER WORKLOAD=shop TUNING=auto TUNING_S=300 TUNING_QPS=50
scripts/compare history 100e6 1 && scripts/compare load . && scripts/compare round . no-reports:1000,2000,4000 mixed:125,250,500
```

## A workload that it had not seen

[examples/trades](../examples/trades) was run once, on a6dba64: 20 million rows over 30 days, and 200 s at 50 queries/s. In one change, tuning chose the sort key `symbol, seller`, an index on `desk` and five summaries.
The raw files grew from 292 to 320 MB, and the summaries took 66 MB. At 200 queries/s the nodes took **5.7 s of CPU time in place of 9.2**. Latency did not improve: the p99 was 15 ms, and 12 ms untuned.
37 checked answers were right.

It did nothing for `buyer = ? OR seller = ?`, an eighth of the queries, nor for the panel with `quantity >= ?`, nor for the bars of one symbol beyond the sort key.

## Left to do

- Only `=` and `IN` on a column count as picking values. Ranges, prefixes and `OR` get no sort key and no index. Ranges and prefixes can get [a clustered copy](clustering.md).
- Conditions are taken to be independent, and a query's literals to be as skewed as the rows.
- Summaries for reports are overrated, since the model does not price the merging of very many groups: on `traces`, one of 61 MB was expected to bring a report from 248 ms to 38, and it took 246.
  The review drops such a summary only after 40 logged scans, which takes minutes for a rare report.
- Compression counts in proportion when sort keys are compared. That gave `traces` the key `tenant, trace_id`, under which a short window reads all of a tenant's rows in its bucket. We have not compared it with `tenant` alone.
- A table that has never been queried gets no sort key.
- A level of a filtered summary is kept if it is small beside all rows, even where it hardly shrinks the rows that it holds.

## The thresholds against changing back and forth

All the waits below are multiples of `--tuning-patience`, which is a minute by default.

- Scans must have gone on for a minute before anything is built for them, or for three minutes if the table has been tuned before.
- A tuned table changes again only if that saves 12% of the cost of all its scans. For the next seven minutes, 1.5% is enough. A new
  sort key must save a further 15%.
- A choice is displaced only by one that saves twice as much for its bytes. After a displacement or a new sort key, neither happens
  again for five minutes. That pause doubles whenever it is needed again soon, up to a day.
- A user who asks a hundred times as much as another counts only ten times as much.
- A choice that no scan needs is dropped after three times as long as it was in use, but at least 15 minutes and at most four days.
  While the table gets no queries at all, nothing is dropped.
- Once a choice is built, tuning looks at the scans whose CPU time it should at least have halved. If they still take nine tenths of
  their earlier time, the choice is dropped, and is not made again for a day. The same happens to a summary of which the servers
  kept no level. A sort key is not checked in this way.
