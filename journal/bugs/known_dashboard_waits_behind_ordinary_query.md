# A dashboard waited behind a slow ordinary query on its broker

**How it showed.** Both needed much of a worker's memory, and refreshes took up to 10 s longer.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only a long query's job could be paused. An ordinary one was killed, each time with a longer guaranteed run.

**Fix.** An ordinary job that has proved slow lends its slot too, and takes it back from a borrower that turns out slower. That had been [built and
taken out](broker_dashboard_waits_for_large_job.md), because the hostile audit had not run on it. Its short run now has, with seed 1: it passed, and
the slowest ordinary query took 489 ms.

**Test.** The script of this name, and a test in `sql/src/run/process/lane.rs`.

**Cost.** Not measured.
