# CI in under 30 minutes

**The problem.** At 0cc2578, `scripts/test` took 4,234 s on 32 cores, of the 5,400 that CI allows. Its steps ran one after the other, and their
times were not kept. The guess was 28 minutes for the bugs' scripts, 20 for clippy, the build and the tests, 12 for the audits and 10 for the rest.

## Where the time went

These are single runs on a machine with other work, at a load of 40 to 70. So the wall times are too high, and the CPU times are the better guide.
The binaries were those of 0cc2578, but for the Rust tests, whose crates were built at `opt-level = 1`.

| Step | Cores | Wall, s | CPU, s |
|---|---|---|---|
| 399 scripts of fixed bugs, added up; 18 at a time | 10 | 5,275 | 1,787 |
| 21 that judge time, added up | 4 each | 1,024 | 626 |
| 18 of open bugs, added up | 10 | 158 | 80 |
| Rust tests, without the simulation; 11 of `end_to_end` failed early | 8 | 617 | 1,259 |
| The simulation's 2,042 runs, from a sample of 40 | | | about 1,700 |
| Audit: upgrade | 6 | 200 | 172 |
| Audit: episodes | 6 | 165 | 111 |
| Audit: disks | 6 | 140 | 94 |
| Audit: drills | 6 | 124 | 62 |
| Audit: hostile | 6 | 73 | 171 |
| Audit: estimates | 6 | 68 | 70 |
| Audit: plants | 6 | 38 | 23 |
| The console's tests; its lints | 6 | 87; 15 | 53; 20 |
| 3,000 relational queries | 6 | 85 | 75 |
| The documents, with a first build of mdBook | 4 | 85 | 159 |
| The tutorial | 6 | 4 | 1 |

**Apart from compilers and the simulation, CI waits.** A script uses 0.4 cores on average, and an audit about one. All 438 scripts gave their
usual verdicts in under eight minutes on ten busy cores.

A killed cluster's nodes are orphans, whose CPU time no parent collects. So each step and each script runs under `tini -s`, which adopts them.

## The schedule

[Each step](../testing/ci/steps.py) names its cores and the steps that it needs, and is pinned to cores that no other step has. Only the release
build and the downloads use all cores. Beside that build run the debug build, the lints and the documents. Then the debug tests, the release
tests, the timed scripts and the other scripts get eight cores each, and the rest take what becomes free. Each timed script has four to itself.

At 910ef65 the whole took **1,332 s**, and 24,851 s of CPU. That is one run, from a fresh clone without a `target/`, on 32 cores. Downloads, mdBook and
the last release's binary were cached. For about five minutes a second build ran beside it.

| Step | Start, s | Wall, s | CPU, s |
|---|---|---|---|
| The release build, with all tests | 0 | 459 | 9,847 |
| The debug build | 0 | 532 | 3,275 |
| The release tests | 459 | 850 | 3,578 |
| The debug tests | 532 | 605 | 3,532 |
| The scripts of fixed bugs; those that judge time | 533; 532 | 513; 460 | 1,827; 550 |
| Clippy; `find-miscompiled` | 992; 1,125 | 133; 206 | 506; 512 |
| The other 22 | | 162 at most | 1,223 |

| Considered | Why not |
|---|---|
| All steps on all cores, with `nice` for the compilers | Linux's autogroups make `nice` count only within a session, and each cluster starts its own. Pinning wastes cores, but a step cannot starve another |
| A weight in cores for each of the 438 scripts | A list to keep true, for nothing: 1.25 scripts a core leave half of the cores idle |
| `cargo nextest` | One more tool to build. Eight cores run the test programs in turn within the time that the scripts need anyway |
| Debug tests on the release build's dependencies | It would drop the assertions of Arrow and the others |

Clippy now uses the release profile, so it shares the C libraries and macros of that build. No code depends on `debug_assertions`, so it sees the same.
`find-miscompiled` used to replace the binary, and then put it back. With Cargo's `build-dir` it shares the dependencies and leaves the binary alone.

## The seeds on idle time

At 13f8c3cd the whole had grown to **2,149 s,** with 40,358 s of CPU: 1,261 s of work for 32 cores, so two fifths of the machine stood idle.
The simulation had grown to about 4,000 runs. They were part of `tests` (1,717 s, 8,588 s of CPU) and of `debug-tests` (1,474 s, 9,887 s), on eight cores each,
while the scripts and audits used a third of the cores that they reserved. From second 1,579 on, half of the machine had nothing to do.

**The guess was that a seed spends its time on set-up or on the checker. That was wrong.** In a profile of 24 seeds the checker's own function had 0.9%.
The largest entries were `memmove` with 5.1%, the allocator with 3.9% and the scheduler's step with 3.1%. The rest is the roles' own work, spread thinly.

So the same seeds now run in steps of their own, `seeds` and `debug-seeds`, under `SCHED_IDLE` on 24 cores. Their clock is fake, so waiting cannot change a
verdict. The scripts that judge time keep the other eight cores to themselves. One step runs the tests whose names have `simulated::`, and another skips
exactly those, so no test can fall between them.

| Considered | Why not |
|---|---|
| Each seed in only one of the two builds | One finds overflows and broken assertions, the other the optimiser's faults |
| More reserved cores for the seeds | The other steps reserve about 25,000 core-seconds, so the sum would come to about 1,750 s |
| `--exclude baton-sim` for the other tests | It changes the features of `log` and `regex-automata` in the debug build, so much would be built twice |

## Scripts as cases

**The guess was that a cluster for each SQL script cost many minutes. That was wrong.** A cluster starts in under a second. The 93 `sql_` and `plan_`
scripts took 226 s together, 3% of all scripts' time, and the 86 `input_` scripts 697 s, much of it for Kafka and for waiting.

So only those 57 became [cases](../testing/bugs/cases/README.md) that are plain data: 48 of SQL and 9 of loads. As scripts they took 84 s and 34 s of
CPU. As cases they take 38 s and 14 s. The others need a driver, Kafka, Parquet, a roll-up, a fault, generated rows or a judgement of their own.
A format that could say all that would be Python again.

**Are they as strict?** Each script and its case ran on one cluster, and their requests were recorded. Both sent the same tables, the same files and the
same 589 queries. Then each reply was spoiled in turn, in a replay: another status, a row more or fewer, the reverse order, or another value, down to the
last bit of a double. Of 13,360 spoiled replies, 10,957 failed the script, and each of those failed the case too. Over 400 fail only the case, which
names whole rows where a script looked for one value.

Three things differ. Rows that had the present time have a fixed one. All cases have one server, one ingester and two threads, where some scripts
took a default. And a few controls are now checks, so their failure reads `SHOWN` and not `unclear`.
