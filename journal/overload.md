# Overload: analysts must not get dashboards refused

In [the density run](density.md#thirty-minutes-with-analysts) the cores filled, and the broker refused refreshes that cost almost nothing.
[growth.md](measurements/growth.md#more-analysts-than-cores) has the setting of all figures here, and the result.
The machine's speed drifted by a quarter between runs, so we took only large differences as real.

## The cause

On 8 cores with 160 million rows in one day, three times the analysts' queries that could be answered had 12% of refreshes refused. The drivers' records
showed **418 analysts' queries overdue at the first refusal, and no dashboard's**. Answers that read under 100,000 rows took a second at p90, and those of a million
2 s. So our reading was right: small scans waited behind large ones in order of arrival, and the broker's one count of light reads stopped all.

The nodes refused nothing in that run. They allowed 2 s of estimated work for each thread, as if each had a core, when four processes shared them.

## What was built

**A read has a standing**, which says nothing about who asked (`types::scan::Standing`). It is a *refresh* if the broker has answered that window before, also
under the anchor that it has just slid from. It is *foreseen* if one of the table's summaries answers it, as with most first openings. Otherwise it is *new*, or the
*continuation* of a new query, which is not refused for the backlog's age since that would waste its first pass. Cost alone cannot do this: half of these analysts' queries cost no more than an opening.

**Classes** by standing and cost are admitted and queued apart (`scan/src/pool/class.rs`). A class that has fallen behind may hold what it has lately
finished within its aim, 0.25 to 2 s. That needs no true costs and no count of free cores. A scan's cost so far is now its CPU time, so waiting for a core no longer demotes it.

**The broker** counts overdue reads by standing, and turns away new reads of the size that nodes keep refusing (`broker/src/overload.rs`).

At five times the capacity, one run each:

| | Refreshes' p99 | Refused | Analysts' longest |
|---|---|---|---|
| As it was | refused | 30% of refreshes, 11% of openings | 8 s |
| Classes, and refreshes' own threads and counts | 691 ms | 12% of openings | 13 s |
| And foreseen reads, and a pause of 20 ms after a node's refusal | refused | 6% of refreshes | 13 s |
| New scans start on the pool's threads; no pause; a shorter tail | 77 ms | none | 16 s |
| **And a pause of 100 ms** | 23 ms | none | 7 s |

We had guessed that the order in the pool was all, and the second and third rows show that it was not. A profile had each ingester's two threads for requests busy with the
first 250 µs, and the estimate, of analysts' scans, most of which another node then refused. Refreshes queued behind those, where no priority reaches.

The pause is for the analysts' own sake. Without it the cheap parts of doomed queries take the cores from the large scans that were admitted. It is blind to cost, so
it answers fewer queries (4,445 in 12 s against 5,626 in 15) but more rows a second (2.4 billion against 1.9). At first every refusal started it, and just below capacity three refusals cost 21
more queries; now it grows from nothing.

## One queue, or shares

At twice the capacity for 15 s, two runs each:

| Expensive scans | Analysts' p90 | p99 | Longest | Billion rows a second |
|---|---|---|---|---|
| One queue, due at 32 times their cost (660decf) | 0.4, 0.4 s | 4.2, 4.9 s | 15 s: until the overload ended | 3.2, 2.6 |
| **Classes share the threads by weight** | 0.8, 0.8 s | 2.3, 2.4 s | 3.4, 4.1 s | 3.0, 3.0 |

One queue is better for the middling scans, but starves the largest that it has admitted.

## A cold start is not overload

On the yardstick, restarted at 2,500 queries/s, these rules refused one query where the old ones never had. A class that has finished nothing yet may hold very little,
and everything is slow in the first second. With refusals turned off and logged instead, four restarts showed what that looks like: behind for up to about half a second, with some 40 scans.

We first let a class be behind for 1.5 s whatever it held. Under a real flood of five times, the unit test's queue then grew to 8 s. So the grace also ends at 128 scans.
It costs something under real overload: at twice the capacity, analysts' p99 is 3.8 s where it was about 2.3, and at five times refreshes now miss 100 ms in three runs of three.
We took that over refusing queries in a healthy cluster.

## Tried, and not kept

- Further lanes 16 times less eager: 3.1 billion rows a second against 3.0.
- `SCHED_IDLE` for expensive scans, and cheap ones at niceness 10: refreshes' median halved, but analysts read 8 to 21% fewer rows.
- Cheap scans at niceness 9 or 10 rather than 5, or longer kernel time slices for scans: no clear change in the onset below.

## First openings that no summary answers

On the yardstick's `shop`, dashboards' queries failed beside analysts and reports. With 20 million rows, 8 cores and `baton advise` applied, the failures were all in the four panels
that had no summary, and the errors were the backlog's refusals and timeouts, none of memory. Each first opening of those panels was a *new* read. One of them compares two periods,
and since a scan of two intervals is never cached, it was new every time. A large seller's opening costs what an analyst's question does, so no rule about one scan's cost can tell them apart.

**The broker now judges a scan by its shape** (`broker/src/shapes.rs`): its columns and aggregates, without constants. A shape that reads under a million rows on average, and whose
filters recur, is a dashboard's. Its scans have classes of their own at any cost, a rank at the broker above foreseen reads, and the memory that was kept back for small scans.
Conversely, a costly shape's repeat that must be computed all over again is now only foreseen, where it was a refresh. On `shop`, the shapes that we took for panels averaged 1,000 to 400,000 rows.

We considered three other signs, and built none of them. Having a summary does not do, since `advise` also made summaries for analysts and reports. A shape's frequency does not, since a script can flood one shape.
A priority in the request would, but only for clients that set it.

Each row is one run of the whole mix at 1,000 queries/s from a cold start, on a machine whose other work had a load of 60 to 130 on 32 cores. That starves the expensive tier by turns, so
only the pattern means much. The last row also has partitioned group-bys and functions on the data nodes, which make the same load lighter.

| | Seconds | Failed: dashboards | Analysts | Reports |
|---|---|---|---|---|
| Before | 15 | 30 | 78 | 79 |
| Before, on a busier machine | 20 | 1,069 | 399 | 192 |
| By shape; a failed scan counts as large | 15 | 0 | 147 | 110 |
| The same, on a busier machine | 20 | 1,319 | 475 | 178 |
| **By shape; a failed scan does not count** | 20 | 0 | 81 | 106 |

We first counted a failed scan as large, lest overload leave only an analysts' shape's cheap scans to be averaged. That was a trap: a panel that was refused before its sixteenth answer was judged costly,
and so went on being refused. Leaving failures out errs the other way, and mends itself: a shape that is wrongly protected gets its large scans answered, and they raise its mean.
The log did show some shapes going to and fro at the threshold.

To repeat it: `WORKLOAD=shop TUNING=advised STEPS=all scripts/compare round . mixed:1000`, after `history` and `load` ([comparisons.md](measurements/comparisons.md#the-commands)).

## Still open

- **The onset.** When analysts jump to five times the capacity, no class is behind yet, and for up to two seconds refreshes' p99 is 100 to 300 ms. In `schedstat` the threads for requests then
  wait for a core four times as long as they run. Next we would send new cheap scans to the expensive threads while the cheap ones have a queue, and merge and encode new reads' partials at a lower priority.
- A panel is unprotected for its first 16 answers on each broker, and for good if it reads over a million rows on average and is never cached. Judging by shape has not been measured on a quiet machine, at 100 million rows, or on `adx`.
- Partitioned group-bys may briefly hold one and a half times a node's memory for scans, and above one and a quarter a dashboard's scan of over 256 KiB is refused too.
- SQL's planning and operators have one pool on the broker for all queries. A hedge that overtakes an analyst's read makes refreshes shun that node too.
- Nothing here was measured with cold data, or on more than one machine.
