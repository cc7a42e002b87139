# Panels that missed the cache, and what limits the mixes

**Three kinds of refresh got cheaper by 1.6 to 5 times. `shop`'s dashboards take about a seventh less CPU. No mix's rate follows from that, since analysts and reports set it.**

## Where the CPU went

Each of the yardstick's mixes ran once at c1fc2928, on four cores of a busy machine, with a bare table of 6 or 10 million rows and 170 s of tuning.
The figures include ingestion, and in the last three many panels were still being opened.

| Mix, and queries/s | µs a query | Of them the broker's | What `sys.queries` showed |
|---|---|---|---|
| `adx`, 2,500 | 741 | 347 | Tenants' panels read no rows |
| `portal`, 300 | 4,355 | 1,417 | Last week's scan, and an exact distinct count, read rows in every refresh |
| `traces`, 400 | 4,462 | 1,222 | Half of all queries have a start that moves each second. One in twelve compares periods |
| `shop`, 400 | 6,502 | 1,259 | One in thirteen compares periods |

A comparison of periods missed everything. Its times stand outside `WHERE`, so it was planned twice for each refresh, in a worker and in the broker.
It has two intervals, so it was not cached. And it reads `__time`, so no summary served it.

## What was built

| Change | Instead of |
|---|---|
| **A window for each period** (`scan/src/periods.rs`). Between two constants a comparison of the time is constant too, and drops out | Rewriting the SQL into a union and a second group-by, which cannot merge sketches. Not built |
| **Open comparisons** in cached plans (`sql/src/pushdown/open_times.rs`) | Stand-in times that binding replaces. One that escaped would be a wrong answer, where a call of no function is an error. Not built |
| **Margins** (`broker/src/reuse/margins.rs`): five minutes by the second, where an end creeps through old time | Keeping those rows, which [families](families.md) had found too large |
| **Watching** (`Panel::watching`): a family that only counts each tenant's rows, so that a panel can skip the commits with none | Families under a row filter, where the user's conditions meet hidden rows. A watcher has only the row filter, and never waits for a fold |

These are microseconds of all roles for a refresh, on a machine with a load of 50. `scripts/time-periods --rows 5000000` ran once for each
side, at the same time. `scripts/time-door watched --cores 4 --tenants 10000` ran once for each, with three rounds.

| | What it shows | c1fc2928 | Now |
|---|---|---|---|
| A day that slides by 30 s | Margins alone | 815 | 370 |
| Two periods, as a key | The first three together | 2,700 | 555 |
| Two periods, as filters | | 2,740 | 515 |
| The same two when all viewers send the same times, and so share a plan | Periods and margins | 865; 920 | 600; 590 |
| Tenants with signed tokens | Watching alone | 203; 200; 178 | 124; 118; 131 |
| An admin's same panels | | 63; 79; 64 | 80; 67; 80 |

So tenants reach about 60% of an admin's rate in that steady state, and 35% before. **The aim of 90% is missed.** Watching gains nothing for a tenant with
an event in every second, nor in a panel's first two queries. `time-door tokens`, which mostly times those, did not change.

## The distance left

On 16 quiet EPYC cores at c1fc2928, with bare tables and one run each:

| Mix | Measured | What sets it |
|---|---|---|
| `adx`, 150 million rows | 6,000/s took 14 cores | 2.3 ms a query, where 30,000/s allow 0.53. With refreshes at 0.25, an analyst takes about 40 ms and may take 6 |
| `portal`, 100 million | 800/s took 14.2 cores | Analysts take about 85% of the CPU |
| `traces`, 50 million | 500/s took 8.8 cores | Reports |
| `shop`, 50 million | 125/s within the limits | One report, a top-N under `HAVING` of millions of groups |

A plain refresh is as dear as it was, against a roofline of 50 µs. At 5,000 queries/s of `adx` the broker's profile is flat: the clients' sockets and HTTP 21%,
adding cells 7%, binding the plan 6%, finishing 4%, and encoding 3%.

## Wrong guesses, and what was left

- **"Reading the catalog's head takes a tenth of the broker."** It did, with the catalog on a tmpfs, where its witness was opened again and again. That was not followed up on a disk.
- **"Reports waste their time on sieves that fail."** In `traces`, 67 top-Ns ended without one. But of the reports that were timed alone, only `longest-visits` paid a whole further pass for it. The rest is grouping.
- **A run on starved cores had 16 of 21 answers short of rows.** Its producer was 20 s late, and the windows end 15 s ago. With free cores all 21 were right.
- A keyed table's refresh is unchanged. Its cost is in [the scattered rows that lose](keyed-tables.md), and no small change removes that.
- Tuning gave `shop` no sort key within 170 s, and left `portal` an index on its sort key's first column.
- **One summary for an analyst's question under all its filters** was built, and left out. Tuning chose such *cubes* for one or two of `adx`'s five templates. With 20 million
  rows over 30 days, 1,500 queries/s took 2.4 cores with them and 2.2 without, in one run each on a busy machine. The two dearest templates have too many groups for any summary.

## The review

**No wrong answer came from this code, and the review changed none of it.** The reviewer had not written it.

### Both sides, timed alternately

The old side is c419e789. Each ran three times in turn on a quiet EPYC, with `scripts/compare round` and 20 million rows. `shop` had 12 cores and 20,000 events/s.
`adx` ran beside it on 8 others, with 30,000. Both sides started from one table, which for `shop` the old side had tuned for 130 s. All 858 answers that were checked were right.

| | CPU seconds, old | New | p99 in ms, old | New |
|---|---|---|---|---|
| `shop`, dashboards at 1,000/s, 30 s from a cold cache | 67.4; 56.2; 49.4 | 50.2; 46.1; 43.5 | 11.9; 10.4; 10.3 | 8.8; 8.8; 9.2 |
| The next 30 s | 34.7; 34.9; 34.2 | 28.3; 30.0; **34.3** | 8.5; 9.2; 8.8 | 7.1; 7.1; 7.6 |
| `shop`, the whole mix at 125/s, 30 s | 58.2; 54.1; 53.7 | 53.7; 48.3; **55.6** | 45; 53; 59 | 44; 50; **60** |
| `adx`, the whole mix at 2,000/s, 60 s | 131.2; 129.2; 127.4 | 128.1; 129.2; **136.1** | 8.8; 8.6; 8.5 | 8.6; **8.9; 9.0** |

By the medians, `shop`'s dashboards take 14 to 18% less CPU, and their p99 is 15 to 19% lower. One run saved no CPU once the cache was warm. The whole mix shows no clear gain.
`adx` has the same median of CPU, and its worst run took 7% more. The gains of single panels and of watching, further above, still rest on one run each.

### Answers

| Check | Right | Wrong | What it covers |
|---|--:|--:|---|
| `scripts/check-periods`, against the same binary without caches | 9,600 | 0 | Periods that are apart, touch or overlap; joins; deduplication; a change of Berlin's clocks. The last 2,400 also drew `AT TIME ZONE` |
| `scripts/check-live-periods`, against DuckDB, three runs | 46,666 | 0 | A moving `NOW()`; events, loads, replacements and deletions during the queries; row filters; keyed, summarised and rolled-up tables |
| The same with `--faults`, three runs | 44,915 | 0 | 28 kills and 22 pauses of servers and ingesters. No query failed for them |

Another 9,374 queries got `rows_gone`, as they did without the cache. The first four of those six runs seldom read a summary, and three had no answer from rolled-up days,
so the script now draws more such panels. In the last two, 96 answers reached rolled-up days, and 119 of those that were explained took periods from a summary.

### Hidden rows

A watcher's scan is the row filter and nothing else, so a tenant cannot put a guess into it. `EXPLAIN` shows a tenant none of the new lines, and the seven reproductions about hidden rows that were run pass.
But a commit is skipped only if its family is worth folding and the fold has ended. So a refresh's time can hint that other panels are open, or that the table gets many events.
That follows from the code, and was not measured.

### The simulation

CI's seeds pass. Of 1,800 fresh seeds, 1,250 compared periods, and **7 failed.**

| Seeds | Failure | Verdict |
|---|---|---|
| 337103, 337119, 337134, 1317173, 2317161 | A join in stages cannot read its rows again | Open, and also without this code's paths. Each asked for files that no longer existed, with a garbage grace of 2 to 5 s. The first was traced: a paused server made it outlast that grace |
| 3337202 | A join in stages passes its deadline | Open. 1317120 fails so at c419e789 |
| 9317217 | A keyed table lacks 16 old rows once its retention has been removed | The same at c419e789. The checker missed that one commit made an expiry final and removed the retention. It passes since cb3c6ae5 |

The seeds that compare periods draw differently from before, and those that were run also join. In the 375 seeds around the first five, c419e789 had no such failure, so this code was suspected.
With the new client, but with periods, margins and watching turned off, two of the 375 failed so: 337119 and 2317222. So the client's load is enough. Five against two is too few to say whether the code adds to it.
In the first three, a server was killed 7 to 15 s after the join was asked for. The guess is that the join's files had outlived their grace by then.

**Margins and watching are on only in the seeds that compare periods,** one in ten. All others simulate a broker without them.
