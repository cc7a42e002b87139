# The rules of time zones

**The problem.** `TIME_FORMAT(TIMESTAMP '2027-01-05 07:30:00Z', 'yyyy-MM-dd HH:mm', 'America/Vancouver')` gave 23:30 of the day before, and
the clocks there showed 00:30. The newest `chrono-tz` has IANA's release 2025b, and `jiff` has 2026f. Compared at each midnight from 1800 to
2099, 49 names differ. 15 of them differ from 2022 on. The others are corrections of the past, such as one hour in Brazil in 1965.

Swapping the library is the small part. Zones are also in what is stored: in summaries, computed columns, deletions and row filters.

| Option | Why not |
|---|---|
| Read the machine's database | Two nodes may differ, and one of them may change under a running cluster |
| Swap the library and no more | During an upgrade one answer mixes both rules. A summary by day keeps its wrong days. A pending deletion hides other rows than it did, and a lost checkpoint is rebuilt with other rows |
| Mark each file with its rules | Merges must carry the mark, and the planner must weigh it. Deletions and checkpoints are not helped |
| **Make the rules part of the zone, and keep the old ones** | Chosen. It costs a second database of about 200 KB |

Only the last was built. Summaries and cached results are found by their expressions, so a zone that is another value misses them without any further check.
The rest was there already: `upgrade finish` restates summaries whose text has a new meaning, and gives tables a new definition from their saved offsets on.

- A zone is another value only if its history differs, so summaries by Berlin's or New York's days are untouched.
- A call names the rules for a zone in its arguments. If the zone comes from a column, any change of the rules counts.
- The cluster's format decides the rules. My first plan let new brokers use the new rules at once, and compute changed zones above the scans.
  A dashboard would then have flipped between two answers behind a load balancer, and grouped by raw milliseconds meanwhile.
- Arrow and DataFusion still link `chrono-tz`. No type has a zone, none of their functions of times can be called, and no text reaches their casts.
  `crates/sql/tests/sql/zones.rs` tries 31 ways to get one there.

**The cost,** in nanoseconds for New York. Each is the best of 30 rounds, in three alternating runs on a busy machine.

| | `chrono-tz` | `jiff` |
|---|---|---|
| The hour of a time | 66 to 72 | 40 to 48 |
| The start of its day | 287 to 361 | 159 to 175 |
| The instant of a wall time | 79 to 92 | 46 to 55 |
| Whether a year's days are whole hours, once for each scan | 17,000 to 25,000 | 139 to 169 |
| A zone by its name | 24 to 33 | 35 to 42 |

The fourth gains because it walks the transitions, and no longer the days. Far in the future `jiff` works out the yearly rule each time: in 2052 the
first took 92 against 68, and the third 123 against 71. The first use of a zone in a process took 0.5 ms.

**A wrong guess.** I expected `jiff`'s database to have separate histories before 1970 for zones that `chrono-tz` links, such as Amsterdam. It does not, and
its 2025b agrees with `chrono-tz` at every transition up to 2099.

**What is left.**

- `chrono-tz` has no summer time after 2099, and `jiff` has, under either rules. So an expression that was stored earlier changes its value for such times, and old and new
  nodes differ on them. Counting that as a change would have voided the summaries of every zone with summer time. Those that may hold such times
  [are built again](bugs/known_upgrade_keeps_summaries_of_times_after_2099.md).
- A correction of 1965 makes São Paulo another zone for all time. Its summaries are built again, although they were right.

## Comparisons with a local time

DataFusion gives a local time and a string or a date the common type of an instant. In Berlin on 29 March 2026, Tokyo's 02:00 and 03:00 then became
one instant, and `l >= '2026-03-29 02:30'` was false for 03:00. So it was for `IN`, `BETWEEN`, `IS DISTINCT FROM`, a simple `CASE`, and a date in Havana.
Now the other operands become local times if none of them is an instant. Queries in UTC are planned as before.

- A cast of the string to a local time would have been less code. But it refuses offsets, which drivers send, and rounds `02:00:00.0005` down for every operator.
- The plan cache lifts a `TIMESTAMP '...'` as an instant. Not lifting any near a skipped hour would make every dashboard in that zone plan each refresh then.
  So a literal stays in the text only if it is not compared with `__time`. That leaves a local time which is itself named `__time`.
- `date + INTERVAL '9 hours'` is an instant here and a local time in PostgreSQL. Changing its type would change its value on the days when clocks change,
  so it is refused before `AT TIME ZONE`, as a bare date is.
