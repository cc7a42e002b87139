# Panels that missed the cache, and what limits the mixes

**Three kinds of refresh got cheaper by 1.6 to 5 times. No mix's rate follows from that, since analysts and reports set it.**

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

## A first review of 25c5059f and ae4d15b6

**No wrong answer was found, but the review is not complete, so the code stays out of 0.4.0.** Its code applies to 72af2026 without a conflict.
There the unit tests, the `sql` tests and the scan's generated tests pass.

On a running cluster, 450 drawn panels were refreshed 16 times each, with late events and deletions between the refreshes. All 7,200 answers equalled
those of the same binary with `cache` and `summaries` off. The panels had periods that were apart, touched or overlapped, joins, a row filter, keyed and
deduplicated tables, and a change of Berlin's clocks. Of the refreshes that were explained, 773 used periods and 311 a margin. None read a summary.

Still to do: summaries and rolled-up days, a moving `NOW()` on a cluster, events that arrive during a query, the simulation's seeds, whether watching lets
a tenant's time depend on hidden rows, and timing both sides alternately. The gains above still rest on one run each.
