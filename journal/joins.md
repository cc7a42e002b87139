# Joins whose large side stays where it is

**The problem.** At 0cc2578, `events JOIN advertisers ... GROUP BY vertical` sent every fact row to the broker. It used no summary, and was refused from
about ten million rows. Rewritten by hand as an aggregate and then a join, it took 23 ms on 18 million rows, and 2 ms when repeated.

## Aggregation below the join

The planner could already aggregate in two steps over one table. Now that chain goes on through joins (`pushdown/joined.rs`). The scan groups by all that
the joins read of its rows, so the rows of a group have the same partners. Repeated, missing and null keys then need no case of their own, and nothing has to
be known about uniqueness.

| Question | Choice | Why |
|---|---|---|
| The facts are on the side that an outer join makes null | Only expressions that are null for a row of nulls go into the scan, and a group counts as one row where it is absent | `COUNT(*)` and `COALESCE(x, 0)` must see the added row |
| An argument can fail, as `a - b` can overflow | It goes into the scan, and a failure plans the query again without shortcuts | Otherwise `a` and `b` become keys, and nothing shrinks |
| `SUM(e.cost * r.rate)` | The scan sums the costs | So does a sum of a `CASE` on the other side. With an infinite factor the two ways differ, so that case is planned again |
| Which side is large | One with `keep.raw`; then that with more rows, in steps of a factor of four; then the one with a window of time; then the first | A cached plan lasts until a step is passed. A user with a row filter must not learn a table's size, so a filtered table is taken to be large, unless another has a window |

## Keys as a filter

The keys come straight from the other side's *scan*, not from its operators, and the join stays. Any superset of the keys is right, so no plan runs in
parts, and a filter that would be too long is simply left out. Filters chain, which serves a dimension of a dimension. They also go the other way: the
few hundred customers of one restaurant pick their rows from a table of two million.

Between two aggregates of one table there is no filter. Its keys would change as events arrive, and each new set is a new entry of the cache.

## Small joins in the broker's process

The bound on a join's cost was the product of its inputs, so 200 groups and 200 rows of a dimension went to a worker process, which planned the query again.
Now each operator is priced by its own rows, and a join by keys alone is *allowed* a number of rows. If it gives more, it is stopped after that batch and
the worker takes over. Finding the true bound beforehand would need a pass over the keys, which costs as much as the join.

## What a review found

`scripts/check-queries --families joins` compares each answer with DuckDB's and with that of the plan without rewrites. It has found no wrong answer.
These showed there, or on tables of 5 million, 3 million and 60,000 rows with unique ids, on a busy machine:

| What showed | Cause | Fix |
|---|---|---|
| Joins over rolled-up days got `rows_gone` | A table's size counted raw rows alone, so the dimension was the large side | Rolled-up rows count too. A table with `keep.raw` is always the large side, since a user with a row filter is told no sizes |
| Five aggregates over 5 million by 3 million ids were `too_large`. 0cc2578 took 0.7 s | Nothing shrinks, and a group is wider than a row | A query that is refused for memory runs again without rewrites (`refusal.rs`) |
| A `UNION ALL` of 60 branches, joined by five keys, took 16 s and 440 MB of the broker that nothing reserved | 300 filters of 60,000 keys each | A plan has 12 filters, which share 131,072 keys and reserve their memory: 0.2 s |
| Twelve subqueries above a join, each using a column twice, took 14 s. 0cc2578 took 0.04 | Their expressions were written out, and doubled at each level | No rewrite once a column has four times the plan's terms: 0.1 s |
| `SUM(60 / k)` failed now and then on a row without a partner | If planning is slow, only the worker has the plan. The broker read its scans first, and took their error as final | The worker then reads them itself, and makes the next attempt |
| A chain of 44 joins spun until its deadline, in 0cc2578 too, and now in the broker's own process | Each operator took from tokio's budget of 128 before it polled its input | It takes from the budget after a batch |
| Users with and without a row filter evicted each other's plans of one panel (found by reading) | Their sizes differ, and the plans had one key | Each has an entry |

**Still slower:** grouping by a unique key takes 1.3 to 2.3 times as long as sending the rows, in single runs of a lightly optimised build. With 24 filtered aggregates over
5 million ids it took 15 s against 0.8. The catalog has no count of distinct values, so the planner cannot tell beforehand. [A first count](lookups.md) now does.

A `too_large` used to advise an estimate, an asynchronous query and an export, whatever the query. Now it is planned once more after the refusal, to see which
operator gets single rows, whether a sample would be read, and whether an export would stream. An asynchronous query has the same memory, so it is never advised.

A repeated panel still costs several times a plain one, where the aim is 1.5. These are the CPU times of all nodes for `portal`'s panels at ebe3ad5: 30 million
rows, a window of a week, no new events, one run of 100 repeats on a busy machine. All scans came from the cache, and none of these panels used a worker.

| Panels | ms |
|---|---|
| The seven plain ones | 0.4 to 0.8 |
| A window, a join of two aggregates, Superset's self-join, `NOT IN`, a join of customers | 1.7 to 2.6 |
| The five that filter by a brand | 2.9 to 6.0 |
| A left join of all 50,000 restaurants; `IN (SELECT ... LIMIT 5)` by hour | 4.1; 6.6 |

Even the window over a few groups takes 1.7 ms, so the guess is that building DataFusion's operators for each query is most of the fixed cost. That has not been profiled.

## `portal`, before and after

0cc2578 and 910ef65 took turns, three times each, on 16 of 32 EPYC cores that ran nothing else but the driver. Both had 30 million rows over 90 days, the bare table,
and three minutes of tuning at 50 queries/s. That is a tenth of the aims' size, and steps of 12 s are noisy. ClickHouse was not run. With 910ef65's script for both:

```sh
export WORKLOAD=portal TUNING_S=180 STEP_S=12 WARMUP_S=6 REPEATS=3
scripts/compare history 30e6 1 && scripts/compare load CHECKOUT
SEED=1 STEPS=all scripts/compare round CHECKOUT single mixed:25,100,400,1000 dashboards:1000    # and seeds 2 and 3
```

**0cc2578 refused 7 of the 24 templates, and 910ef65 none.** No checked answer was wrong: 177 and 498. These are the ten that join, each alone over 90 days
with the cache off, in ms. Each figure is one run's median of three, and each run has other literals.

| Template | 0cc2578 | 910ef65 | From raw rows: 0cc2578 | 910ef65 |
|---|---|---|---|---|
| restaurant/diners-by-tier | 244; 138; 174 | 48; 14; 16 | 174; 177; 205 | 62; 47; 46 |
| chain/sales-series | refused | 16; 25; 21 | refused | 19; 35; 23 |
| chain/league-table | refused | 15; 12; 16 | refused | 24; 22; 21 |
| chain/share-by-country | refused | 20; 16; 25 | refused | 26; 24; 21 |
| chain/best-dishes-by-region | refused | 21; 41; 17 | refused | 21; 51; 20 |
| chain/uneven-kitchens | refused | 17; 14; 15 | refused | 26; 23; 22 |
| city/cuisines | 54; 36; 21 | 17; 10; 14 | 41; 25; 27 | 20; 15; 14 |
| analyst/reach-by-cuisine | 1,229; 869; 1,135 | **1,328; 1,093; 2,100** | 671; 801; 1,177 | **1,296; 1,049; 1,795** |
| analyst/commission-star | refused | 109; 256; 903 | refused | 113; 389; 994 |
| analyst/nested-question | refused | 25; 18; 28 | refused | 52; 42; 57 |

`reach-by-cuisine`, an exact distinct count, became slower in every run. So did the plain `hours-by-status` from raw rows: 30, 24 and 28 ms against 20, 20 and 17,
perhaps because the sort key differs.

The mix ran beside 25,000 events/s. 0cc2578 was stopped after its first step, which failed each time.

| Queries/s | Errors | p99, ms | Analysts' p99 | The worst dashboard class's | Cores |
|---|---|---|---|---|---|
| 0cc2578: 25 | 41; 25; 18 | errors | errors | errors | 6.0; 4.9; 5.3 |
| 910ef65: 25 | none | 334; 130; **2,215** | 1,090; 564; 2,289 | 59; 29; 49 | 1.2; 0.8; 1.7 |
| 100 | 0; 1; 0 | **1,222; 1,350**; 581 | 4,442; a timeout; 2,048 | 28; 65; 44 | 4.3; 5.0; 4.0 |
| 400 | 58; 58; 54 | errors | errors | 109; 65; 83 | 14.7; 11.2; 13.3 |
| 1,000 | 197; 200; 210 | errors | errors | 140; 99; 113 | 15.6; 15.3; 15.5 |
| Dashboards alone, 1,000 | none | 25; 26; 30 | | 31; 30; 35 | 2.7; 3.2; 3.6 |

**The aim for the whole mix is missed by far.** A rate counts only if every lower one passed, so 910ef65 passed 25, 25 and none, and was within the class limits once, at 25.
ClickHouse had passed 100 on six cores of another machine, and the aim is 20 times its rate. The analysts set the limit: dashboards alone take 3 ms of CPU each, which leaves
about half a second for each analyst's query. The errors include timeouts and 429s for the broker's memory. The likely cause is `reach-by-cuisine`, and then `commission-star`; that has not been profiled.

Tuning gave 910ef65 the sort key `restaurant_id, dish`, an index of `city`, ten summaries, a second copy and two levels of samples: 32.2 bytes a row, of which 24.2 are raw.
The summaries include ones by `restaurant_id`, alone and with `city` and `dish`, which are the joins' keys. 0cc2578 got an index of `restaurant_id`, seven summaries and two levels: 27.3 and 22.7.

`adx`, with 30 million rows and each commit's hand-made table, ran in turns too: 20 s at 3,000 queries/s and 100,000 events/s. 0cc2578 used 3.49, 3.21 and 3.65 cores,
and 910ef65 3.93, 3.37 and 3.68. That is more in each pair and 5% more in the median, though the gap is less than the spread of either. The host held up some of these runs.
All were within the limits, and none of 126 checked answers was wrong.
