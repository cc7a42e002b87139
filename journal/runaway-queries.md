# Stopping a runaway query on a broker

## The problem

A broker's limits were all checked before or between DataFusion's steps, and nothing could interrupt a step. A review and fault
trials found that a user with no grant could freeze a broker with one regular expression, or take gigabytes with folded constants.
A `STRING_AGG` over a window grew to 11 GB after its 504, and four `MEDIAN` windows held every SQL thread for two minutes.
The cases had nothing in common but that nobody had thought of them, so the fix had to hold for code that nobody has read.

## The two designs

**Checked budgets** (commit 116a17d, with `BATON_SQL_IN_PROCESS=1`). The allocator counts each query's bytes. Our scalar functions, the
accumulators of windows and the input of every operator check that count and the query's cancellation.
We had hoped that the allocator alone would cover unaudited code. It cannot: a Rust allocator may not unwind, and a failed allocation
aborts the process. It can only count, and somebody else must check.

**A process that can be killed** (`sql/src/run/process`). A worker is the same binary. It runs the whole engine over a snapshot that asks the
broker for tables and scans. The broker kills it when the query ends, and its allocator exits the process at the job's limit.

`scripts/measure-runaways hostile BINARY` sends one query with a deadline of 1 s to a broker with 1 GiB. It gives the peak anonymous
memory, workers included, and how long work went on after the deadline. It stops watching after 7 s, or at 3,000 MiB.

| Query | Before (465df4a) | Checked budgets | Worker process |
|---|---|---|---|
| Quadratic regular expression | no reply; still running | 38 MiB; 0.05 s | 59 MiB; stopped |
| 3,000 folded constants | over 3,000 MiB | 244 MiB; stopped | 230 MiB; stopped |
| `STRING_AGG` over a growing frame | over 3,000 MiB | 270 MiB; stopped | 234 MiB; stopped |
| `MEDIAN` over a growing frame | still running | 50 MiB; stopped | 63 MiB; stopped |
| Inequality join | still running | 44 MiB; stopped | 56 MiB; 0.01 s |
| `STRING_AGG` over the whole table, on every row | over 3,000 MiB | **over 3,000 MiB** | 49 MiB; stopped |
| `LTRIM` with 400,000 characters | still running | **still running** | 58 MiB; stopped |
| `LIKE` with 3,000 wildcards | still running | **still running** | 80 MiB; stopped |

The budgets stop what they were written for. The last three spend their time or memory inside one call of Arrow's or DataFusion's, where
there is no place for a check. Each could be mended singly, and there would be a fourth.

## What we kept: the process, and budgets for small work

A trip to a worker costs about 0.3 ms, and a repeated dashboard query costs under 0.2 ms in all. So work that is known to be small stays:

- **Planning.** A worker plans each new shape first. If that took under 25 ms of CPU, the broker plans it too and caches the plan
  (`sql/src/plan/rehearsed.rs`). We first meant to judge a text by its tokens, but a parser that backtracks gives no bound that we could defend.
- **Operators.** `sql/src/plan/cost.rs` bounds a plan's cost from its inputs' rows and longest strings. It lists what it knows, so a new
  function or operator goes to a worker until somebody adds it.
- **Our functions** charge a budget of steps (`types/src/work_budget.rs`) while a plan is made or bound. Over it, a worker takes the query.

`scripts/measure-runaways ordinary BINARY...` gives the median CPU time of a broker and its workers for one query, in µs. The binaries ran side
by side on a machine that was busy compiling, and two clusters of one binary differed by up to 15%, so small differences mean little.

| Query | 465df4a | The commit before (42a6bbe) | Checked budgets | Kept |
|---|---|---|---|---|
| Top-N, repeated | 132 | 140 | 139 | 140 |
| A ratio, repeated | 179 | 201 | 200 | 176 |
| `HAVING`, repeated | 826 | 842 | 876 | 888 |
| A regular expression, repeated (always in a worker) | 1,104 | 1,132 | 1,198 | 1,387 |
| No caches | 1,168 | 1,239 | 1,365 | 1,416 |
| Never the same shape (planned twice) | 767 | 1,073 | 1,000 | 1,926 |

With three clusters of each binary, the means for the first three rows were 156, 205 and 873 at 465df4a; 167, 208 and 1,029 at 42a6bbe; and 172,
212 and 989 as kept. So this design adds about 3% to a repeated query at most, but the sum of all changes since 465df4a may be over 5%. A new shape costs about
a millisecond more.

## Who waits for a worker

Nobody knows beforehand which job is hostile. Jobs that have run least go first, and a job that has run far longer than one that waits is
killed and queued again with twice the turn (`sql/src/run/process/lane.rs`). Scans are read before a worker is taken, so a slow data node holds none.

`testing/audit/run --hostile --seed 3 --seconds 60 --attackers 24 --event-mb 1` had brokers at 767 MiB of their 1,024 at most, `/health` within 106 ms, and ordinary
queries within 978 ms.

## Wrong guesses

- **Two light workers are enough for 1 GiB.** In the same audit an ordinary query then waited 1,876 ms. There are now at least four.
- **A plan's cost follows from its inputs.** DataFusion's grouped top-K allocates for its `LIMIT`, and `LIMIT 3312979316` on an empty table aborted
  a broker. The audit found that a quarter of an hour after the design was in. `cost.rs` is the one place left where an oversight can harm a broker.
- **A PostgreSQL connection need not be read while its statement runs.** Then a client that left behind unread messages went unnoticed, and its
  statements ran on. The broker now finds out by writing to it.

## Still open

- The shares of `--memory` ([docs/reference/sql.md](../docs/reference/sql.md#where-a-query-runs-and-what-stops-it)) add up to all of it, beside the plan cache and the process itself.
  They would pass it by about a tenth if all were full at once, which no run has come near.
- Connections' own buffers are not counted.
- Druid's native queries are translated, and their replies built, in the broker. Those are bounded by counts, not by a process.

## The slow lane of jobs

- **A step of a job** may hold `job-memory` for 2 s of CPU time, plus 5 µs for each row and 20 ns for each byte of its inputs.
- **A step that needs longer** starts again in its server's *slow lane*, and counts in `baton_server_slow_job_steps_total`. The lane's
  steps have half as much memory as `job-memory`, on top of it, so no other steps wait for them. Half of that is for jobs that purge deleted
  rows, and half for the rest. A step that needs more has its half alone.
- **The slow lane takes four jobs,** or one for every two threads. A further one fails, which the table's status shows, and is tried
  again after two minutes. So costly jobs never take all of a server's places, however many tables have them. The last of the lane's
  places is only for a purge.
- **A summary is given up** for its segments if it takes ten times as long there, or if its job has run for 10 minutes. The server
  logs a warning, and queries read the rows below it. Deletions, roll-ups, copies and samples go on until the job's timeout of an
  hour, and are then tried again.
- **A job that has run for 10 s** keeps its place on a server from no table that has no job running.
- **A job ends** within about a second after its table, or all its segments, have been dropped.
