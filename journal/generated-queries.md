# Generated queries against DuckDB

**The problem.** The tests of the SQL crate compare a query with and without pushdown. They cannot see a fault in DataFusion's planning, nor one in what a
cluster does with a scan. Each comparison with DuckDB had found wrong answers, but each was written for the occasion, and most were thrown away.

**What there is.** `scripts/check-queries target/release/baton --queries N --seed S` starts a cluster, gives it and DuckDB the same rows, and asks both.
It has five families of queries, which share the cluster's driver and the comparison. `scripts/test` asks 1,000 of each.

| Family | Rows | Queries |
|---|---|---|
| `aggregates` | About 85,000 over 40 days, with nulls, bursts and changes of the clocks. They are loaded, summarised, added to late, erased, replaced and made cold | Windows, filters, buckets in four zones, top-N, grouping sets, joins, window functions and estimates |
| `dates` | 40 near one of 21 changes of the clocks, each 30 times, made anew every 2,500 queries at most | Dates, times, intervals, zones and JSON together, in scans, from summaries and above scans |
| `nested` | 11,300 with arrays and JSON | Their functions, and `UNNEST` |
| `relational` | Five tables of up to 8, with the same columns, made anew every 2,000 queries | Joins of every kind, subqueries in every place, `WITH`, set operations, windows, grouping sets and date arithmetic |
| `subqueries` | Four tables of up to 40 | `IN`, `EXISTS`, `ANY`, `ALL`, `INTERSECT` and `EXCEPT` |

## Choices

- **Small tables with low thresholds, not large ones.** With `--node-memory 1MiB` and `--summary-rows 300`, 85,000 rows are partitioned and summarised as billions would be, and
  DuckDB answers in milliseconds. The price is that a few queries are refused as `too_large`. Those are counted apart.
- **An estimate is compared exactly.** Its reply names the sample, and the rows' draws are exported, so DuckDB can add up the very same rows with the same weights.
  A check against the bounds would have let a sample that lacks one row in a hundred pass.
- **Doubles are multiples of a quarter,** so sums are exact in any order, and a top-N by a sum has one right answer. Rounding errors of sums are therefore not tested here.
- **It says what it reached.** One query in ten is also explained, and the last line counts the summaries, samples, sieves and partitions. That showed that the first version
  never read a cold file by ranges, because all its files were small enough to be fetched whole. Each row now carries 120 random bytes.

It does not reach rolled-up days, approximate aggregates, or faults. The audit has those.

## The first long run

210,000 queries, and none was wrong. The aim is a million, which at about 35 a second for each seed needs some eight hours of one seed, or one hour of eight. The 160,000 of `aggregates`
were `--queries 32000` with the seeds 11 to 15, and the others `--queries 25000 --seed 16`. The builds were those just before b330e1e.

| Family | Right | Wrong | Refused as `too_large` | As `not_estimable` |
|---|---|---|---|---|
| `aggregates` | 153,653 | 0 | 4,556 | 1,791 |
| `nested` | 25,000 | 0 | 0 | 0 |
| `subqueries` | 25,000 | 0 | 0 | 0 |

Of the 16,000 `aggregates` that were explained, 29% read a summary, 13% a second copy and 8% a sample; 13% were partitioned, 2% used the cache and 1.5% a sieve.
Three of the eight phases have cold rows. On a build from before the fix of tuples ([bugs.md](bugs.md)), a run of 400 queries reported wrong answers for them, so the comparison does bite.

It missed one bug that was in some of those builds: a regular expression in `HAVING` gave an internal error. A written test found that. The grammar has no such `HAVING`.

## Relational queries

`relational` accepts only the documented refusals of correlated subqueries. Any other error counts as a failure, so that none hides a broken plan. A query that
differs is shrunk before it is shown. DuckDB is asked with its optimizer off, and an answer is wrong only if it also differs with that on.

Of the 3,000 queries of seed 1, 665e1bf answers 52 wrongly and fails or refuses 764 in other ways. With [the planner's own rules](bugs/sql_correlated_aggregates.md) none is wrong, and 3 are refused.
The family also found three mistakes in those rules while they were written. 20,000 queries were run on a build whose operators pass on two rows at a time, to reach the borders of batches.

## Dates, times, zones and JSON

The family `dates` takes about 18 ms of CPU for a query, most of it in DuckDB, so a million take five hours of one core.

| Code | Queries | Wrong or failed |
|---|---|---|
| 0cc2578, by today's meanings | 1,500 | 487 |
| The first version with real types | 12,000 | 510, of which 421 by a wrong guess about dates in JSON |
| 7feb1cb, seeds 21 to 26 | 30,000 | 5, all `TIME_SHIFT` of a date by `P1DT1H` |
| 7feb1cb, seeds 1 and 201 to 206 | 147,000 | 17, all `TIMESTAMPDIFF(DAY, ...)` |
| 7feb1cb, seeds 301 to 308 with `--queries 10500`, stopped early | 73,000 | 1 |
| Seeds 1001 to 1200 with `--queries 5000`: 80 at 5c0a4ce, and 120 at 910ef65 | 1,000,000 | 0 |

**Fixed:** a date plus days and hours was an hour late if the date had no midnight.

**The last difference:** where midnight comes twice, a string with an offset that names the second one equalled the date. In `Atlantic/Azores`, with `d` being 2024-10-27,
`d = s` held for `2024-10-27 01:00:00Z`, and so did `d < CAST(s AS TIMESTAMP)`. Such a string now comes just after the date.

**The oracle was changed to follow Baton** in these, between the runs, so it is no independent witness of them:

- JSON holds a date as milliseconds. `INTERSECT` and `EXCEPT` keep the left side's type. `VALUES` that mix dates and strings are refused, and no longer drawn.
- A date that is moved by whole days goes on counting in days, and in a `RANGE` over it 24 hours are a day.
- `TIME_SHIFT` of a date by days and hours starts from the time at which the date starts.
- `TIMESTAMPDIFF` counts days on the wall clock, and takes the start of a day for its midnight even if the clocks skipped that.

### A second reading of those corners

A reader who had written neither the oracle nor the code held each against `docs/reference/sql.md`, and asked Baton and Debian's PostgreSQL 15 queries about them.
The zones were Berlin, and São Paulo, which had no midnight on 2018-11-04. No answer contradicts the reference.

| Corner | The reference | PostgreSQL | Verdict |
|---|---|---|---|
| JSON holds a date as milliseconds | Says so | Holds `"2024-01-31"` | **A documented difference.** `RETURNING DATE` refuses that number, so the date does not come back wrong |
| `INTERSECT` and `EXCEPT` keep the left side's type | Says so | The same rows, as times | **Right.** Noon does not match the date |
| `VALUES` that mix dates and strings are refused | Says so | Reads the string as a date | **A documented refusal** |
| A date that is moved or cut by whole days goes on counting in days | Says so | The same for moves. Its `DATE_TRUNC` gives an instant, so Berlin's March is an hour shorter | **Right** for moves, and a documented difference for cuts |
| In a `RANGE` over dates, 24 hours are a day | Says so | The same, over a day of 25 hours | **Right** |
| `TIME_SHIFT` of a date by `P1DT1H` starts from the date's first time | Follows from its rule 2 | The same in three cases, by `timestamptz + interval` | **Right** |
| `TIMESTAMPDIFF` counts days on the wall clock | Says only "whole units" | `age` also gives 1 for a day of 23 hours. From the start of 2018-11-04 to the next midnight it gives 0, and Baton 1 | **Right,** since all of that day has passed. The reference does not settle this case |

One neighbour differs too. In São Paulo, `DATE '2018-11-03' + INTERVAL '1 day 1 hour'` is 02:00, an hour after the day starts, as the reference has it. PostgreSQL adds without a zone, and gives 01:00.
The family still draws no `AT TIME ZONE`.

## Other routes, and PostgreSQL

Wrong answers of prepared statements and exports went unseen, since only `joins` exported, and no family prepared. Now one query in `--routed-every` is also
executed twice as a named statement and exported, beside being asked through views and `CREATE TABLE AS`. The last line of a run counts each route.
The two new routes leave out queries that read the clock or have a tenant's token. A statement also has no `?`, and an export has no zone and no parameters.

With `--postgresql`, a real PostgreSQL gets DuckDB's text and copies of its tables. It has no setting for the order of nulls, so each `ORDER BY` gets that spelled out.
It lacks `QUALIFY` and some functions. Such queries are left to DuckDB, and a run fails if PostgreSQL's answers are fewer than a quarter of the queries.
Only families whose tables never change use it.

## Fresh seeds at c1fc2928

Runs of `--queries 2500`, from the seeds 411000 (`dates`), 412000 (`everyday`, `joins`) and 413000 (the others):

| Family | Right | Reported as wrong | Failed |
|---|---|---|---|
| `dates` | 167,488 | 8 | 4 |
| `joins` | 34,331 | 0 | 0 |
| `subqueries` | 30,750 | 0 | 0 |
| `everyday` | 17,528 | 0 | 0 |
| `relational` | 17,233 | 0 | 0 |
| `nested` | 15,000 | 0 | 0 |
| `aggregates` | 14,821 | 0 | 0 |

All eight read the clock. The three that were looked into differ by about 30 ms in `NOW()`. The likely cause is in the check, which holds a query's second run, on the servers, against the time of its first.
At least three of the failures are `a server plans the query otherwise than its broker`, in that second run.

## The causes of those two

At 72af2026, the seeds 510001 to 510040 of `dates` with `--queries 5000` gave 199,967 right answers, 23 differences in queries with `NOW()`, 10 failures of such sorts, and nothing else.

**`NOW()` was the check's fault, but not where we guessed.** One query in 50 is asked again as a view and as a table, and those answers were held against the first, which has an earlier time.
Leaving such queries out would have lost the clock in views. Each answer is now compared with DuckDB's for its own time, which a table keeps in a column. Seed 510002 went from 2 differences to none.

**The other plan was real.** In `SELECT id ... ORDER BY COALESCE(e, t)`, DataFusion adds `e` and `t` to the selected columns in the order of a hash set. A server plans the statement again, and so could get
another fingerprint than its broker. A looser fingerprint would have been wrong, since nodes name columns by their places. The planner now sorts these columns by name.

## Local times and the plan cache

A lifted `TIMESTAMP '...'` is an instant, and near a skipped hour a local time must meet what was written. The lexer first kept such a literal unless the word `__time` came before it.
That guess fails for a local time that is named `__time`, and for `__time > ... AND TIMESTAMP '...' > local`. Keeping every such literal would have every sliding dashboard planned anew for two days a year.

The second try did not bind a plan with local times to values near a skip. Of 3,339 queries that were drawn independently around 7 changes of the clocks, 10 were wrong and 22 refused. It missed
the end of a long `IN` list, a `CASE`, and rows on a day that the zone skipped. Now no value is looked at: outside UTC, a plan is not cached if one condition has both a local time and a placeholder.
The same generator then found 3,525 of 3,525 fresh queries right, of which the build before both tries got 22 wrong and refused 26.
The `dates` family does not draw `AT TIME ZONE`.

## A million more

The seeds 700001 to 700200 of `dates` with `--queries 5000` gave 1,000,000 right answers and no failure. The build was c419e789 with [the cache of periods](periods.md), before the two tries above.
