# Expiry that no clock can abuse

## The problem

Fault trials of 465df4a set all clocks a year ahead for 3 s. A table with a retention of 30 days lost every row, and also every
event that came afterwards, while answers said complete. The horizon was one number, taken from the median of the nodes' wall clocks,
and it only rose. The median counted processes, and on one machine they share a clock. The same number made a load into a lengthened
retention report success and show nothing, and it swallowed events in epoch seconds without counting them.

Only the chosen design was built. The others were turned down on paper, and the figures about them are arithmetic, not measurements.

## Which time to believe

While no coordinator leads, nobody measures. Afterwards, an outage of a year and a jump of a year look the same from inside.

| Option | Why not |
|---|---|
| A quorum of machines' wall clocks | One machine is a normal deployment, and machines share their time servers |
| The newest event's time | One event from the future moves it, and an idle table never expires |
| Measured time alone | Every restart and election adds to the retention for good |
| One clock that catches up at twice the measured rate | With a day to undo, clocks that are wrong over a weekend delete rows. Events at the edge are refused early from the first second |
| One clock that catches up at 1.01 times | A night's outage shows expired rows for weeks |
| **Two hands: twice for hiding, 1.01 times for deleting** | Chosen. What is fast can be undone, and what cannot be undone is slow |

A row is deleted once it has been behind the slow hand for the undo period U. (A first version timed U from the fast hand, which let
wrong clocks delete rows early after only 2 U.) Deleting thus trails
the true horizon by U less 1% of the time that the clocks have been wrong: it is early only after 100 U. The price is disk: after an outage of
length D, up to D more of rows are kept, for 100 D, unless an operator states the time.

The clock is each table's own, not the cluster's, or a table created after a month's shutdown would start a month behind.

At first it started with the retention, and believed the wall clock then. We thought that an operator, a count of rows and the undo period made that moment safe.
But scripts confirm too, and clocks that stayed ahead for the undo period then emptied the table. These were the ways to close that:

| Option | Why not, or why |
|---|---|
| Delete only what the newest event shows to be old | Producers share the cluster's time server, one event from the future defeats it, and a table of history alone would not shrink for a whole retention |
| The same, counting only the time that events cover | It needs no clock, but weekends and idle spells would delay deletion for as long as the retention lasts |
| Ask deep storage for the time | A local directory has the machine's own clock. It is asked all the same when a table is created, since nothing else can object then |
| **Run the slow hand from the table's creation** | Chosen. At that moment there is no row to harm, and every later jump is seen as one |

A first retention then believed the wall clock only for hiding, and [now does not at all](bugs/known_clocks_ahead_hide_saved_events.md). Removing and setting a retention had also been the way to catch up after a long outage, so that takes
a command now, in which a person states the time. `PacedClock::irreversible_now` is also what closing days go by.

The price is one commit a minute for all tables together, beside those for chunks that expire. An idle cluster in which no rows age still commits nothing. A new leader loses the time since the last such commit,
which only delays expiry. The window for rolling back a replacement went by the wall clock too, and is now measured by the leader, from when it first sees the replacement.

## Events that are too old

| Option | Why not |
|---|---|
| Store them, hidden, and count them | A longer retention would bring back events that the status called lost, and whoever sent them again would have them twice |
| Refuse every checkpoint whose cutoff is not the current one | With chunks of 1 s and slow commits, a partition with late events would never commit again |
| **Leave them out at the parse, by a cutoff that the checkpoint names** | Chosen |

The catalog refuses a checkpoint only if the *retention* changed under it in a way that matters to its events. A tail's stretches keep the
cutoffs under which events were left out, because a damaged file is rebuilt from the log and must have the same checksum.

## Moving back

Between the two horizons nothing has been left out, since jobs plan from `kept_from`, so coming back is one number in one commit. The time that
comes back is recorded as rewritten, so no cached partial is used for it. Behind `kept_from` some rows are gone and
some linger in files that straddle it. Reopening that time turns the horizon into an ordinary mask with a fence, which spares new rows, makes
summaries stale, and is purged like a deletion. No new mechanism was needed.

## Conditions that can fail

A deletion with `cost / clicks > 100` and one zero failed every later query of the table. Treating a failure as "no match" would make the same words mean
one thing in a deletion and another in a query, and checking today's rows does not help a grant, which filters tomorrow's. So the catalog refuses to store
a filter with arithmetic on longs, other than division by a safe constant, and says to cast to `DOUBLE`, which cannot fail.

## How it is checked

The simulation makes all clocks jump by up to a year while retentions change, and `check/horizons.rs` holds every commit against the true time.
`scripts/plant-bugs clock-believed expiry-final-at-once job-drops-hidden-rows too-old-not-counted` puts the old behaviours back, and the first six seeds catch all four.
Without them, 4,000 seeds pass, with 4,015 jumps of all clocks, 829 expiries undone and 1,126 reopenings of deleted time.

Real processes were tried once, under `baton up` with a preloaded `clock_gettime` that adds a year to the wall clock for 3 s. The retention was 30 days,
and each step sent 100 rows.

| After | `COUNT(*)` at 465df4a | Now |
|---|---|---|
| Fresh events, and as many in epoch seconds | 100, and nothing counted | 100, and 100 `too_old` |
| More events, during the jump | 0 | 200 |
| More, after it | 0 | 300 |
| A load of rows 60 days old | "loaded 100 rows" | Refused, with their time |
| A retention of a year, then that load and the same rows streamed | 0 | 500 |
