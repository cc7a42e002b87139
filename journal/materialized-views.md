# Materialized views

**The problem.** A trial of a data team's first quarter needed hourly billing, attribution and cohorts as tables. A scheduled `INSERT` into a table with a key kept a
deleted advertiser: 10,050 against the source's 6,710. A view must equal its query at a version that it names, and a refresh must cost what has changed.
[The guide](../docs/guides/materialized-views.md) has the result. The options below were weighed on paper, and only the chosen ones were built.

## Which time a refresh computes

| Option | Why, or why not |
|---|---|
| Apply each change to the stored aggregates | It needs an inverse for every aggregate and the old rows of every change. Summaries already serve what it could |
| Recognise the queries whose `__time` is a bucket of their source's | Each operator needs a rule, and a rule that is too generous gives a wrong view without an error. Windows, outer joins and scalar subqueries are all traps |
| Trust `lookback` | A value that is too short would give a wrong view too |
| **Guess a time, and have the planner prove it** | Chosen |

The proof plans `SELECT * FROM query WHERE __time` is *outside* the guess, or null. If no scan of that plan touches a changed row, the answer there cannot have changed.
So it relies only on what every query relies on, that a plan reads the rows which it needs. The guesses go from the changed chunks through hours, days and months to a year on
either side, smallest first, and the last resort is all time. A changed dimension needs no rule, since its scan has all time in every plan.

The planner did not carry a range of time across `i.__time BETWEEN c.__time - INTERVAL '1' HOUR AND c.__time`, so the first version computed attribution whole. Two parts that existed gave the
rule: the bounds of range joins, and the origins of key filters (`sql/src/optimizer/joins/times.rs`). Only refreshes use it. Other queries would gain too, but it would have to work on cached plans.

## What has changed

A table's log has 16,384 changes, which 40 partitions fill in seven minutes. A view that is refreshed hourly would always have computed everything.

| Option | Why, or why not |
|---|---|
| Each view gathers its sources' changes | Every checkpoint would touch every view of its table, and a refresh would need a second set for the changes that come while it runs |
| **What leaves the log is folded into a map from hours to the version that last changed them** | Chosen. It is one map for all readers, and `REPLACE` uses it too. With over 512 steps, the neighbours that changed longest ago are joined |

Expiry is not in the log, so a view records each source's horizon. An update of a source, a changed plain view and a new format make it compute everything.

## Who refreshes

Only brokers can run SQL. A refresh is a load, and the catalog gives a view one open load at a time, so there is no election. Brokers take turns of 2 s in an order that differs
by view, which only saves refused commits. A dead broker's load is aborted after 20 s, as an `INSERT`'s is. One commit adds the files, hides the time that was computed, and records the version.

## Erasure

An erasure is done when its tombstone has gone. So a table keeps each deletion's tombstone until every view has read a later version, and has then purged all that it had hidden by that time. A view
keeps *all* its tombstones for the views above it, since any refresh may pass an erasure on. That chains through any depth without marking a refresh. A view goes by names, so it also holds
a table that has been renamed away, until it has lost that table's rows. The price is that a view which keeps failing keeps erasures from being done, which is true.

A view's chosen summaries that list an erased value are dropped at the refresh. Its columns may have other names, so they are compared by value alone.

## Age

The time of the last refresh would compare two nodes' clocks, on which `max_lag_ms` must not rest. Instead each broker notes four times a second how fresh a view would be if it read the current version, and
uses the last note that a refresh has overtaken. A broker that has just started therefore knows no age for a view that is behind, and says so.

## Measured

`scripts/time-views`, on one machine with a load of about 100 on 32 cores, and with Baton's crates at opt-level 1. So only the ratios mean much. The view sums 30 days by hour and owner,
joined to 5,000 campaigns. Each figure is the median of three runs in ms, and the CPU of all nodes is in brackets. The worst runs took up to 35% longer, or twice as long for the smallest deletion.

| | 10,000 rows, HTTP | PostgreSQL's protocol | 20 million, HTTP | PostgreSQL's protocol |
|---|--:|--:|--:|--:|
| Create | 370 (170) | 294 (140) | 1,035 (730) | 1,198 (940) |
| Refresh, nothing changed | 58 (10) | 53 (10) | 67 (30) | 59 (0) |
| Refresh, one hour changed | 348 (140) | 338 (150) | 348 (150) | 318 (160) |
| `REPLACE` an hour | 219 (130) | 235 (90) | 204 (120) | 202 (120) |
| `DELETE` a user | 30 (20) | 67 (50) | 48 (60) | 87 (70) |
| Refresh after both | 315 (150) | 290 (110) | 305 (130) | 337 (170) |

A refresh of one hour costs the same on 2,000 times the rows. What it costs is fixed: five commits, and four plans that are not cached. That was not profiled.

## Checks

`promise_views_under_faults.py` appends, corrects and reads while nodes die and pause. Each answer comes with its view's version and offsets, and is compared with a model in Python.
`promise_materialized_views.py` has 18 shapes of query, with the most time that each may compute, and the meetings with other features. The simulation has no statements, and so no views.

## What is left

- The effect of refreshes on dashboards' p99 was not measured. They run as long queries do.
- A change of a joined table computes everything, so a dimension that changes each second does that at every refresh. Its changed keys could narrow the facts.
- With 1% of events late by any age, most chunks change each minute, and are computed again.
- A view that needs raw rows is refused over a table with `keep.raw`. Keeping its old rows would be more useful, but an erasure or a changed dimension could then never reach them.
- A view keeps the type of each column, and fails if its source's is widened.
- Buckets that are written as arithmetic on milliseconds may not narrow a scan, and are then computed whole.
