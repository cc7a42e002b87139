# One table's costly summary stopped the jobs of all tables

**How it showed.** A deletion of one row from another table was not purged in two minutes, and the server stayed busy after the drop.

**Found by** the search for bugs at 665e1bf.

**Cause.** A step of a job held the server's memory for jobs until it ended, and nothing could end it. Long jobs also held all of a
server's slots, and the coordinator waited for them even when their table had gone.

**Fix.** Every step that evaluates expressions runs under `work_budget`, with a CPU time that follows from its inputs: summaries, roll-ups,
purges, copies and samples. One that needs more starts again in a slow lane, outside of that memory (`server/src/slow_lane.rs`). There a summary
is given up after ten times as long. The rest must be done, and goes on. A job of over 10 s keeps its slot from no table that has no
job, and the coordinator cancels a job whose table or segments have gone.

Declared summaries are not refused for their cost: the only bound that is known beforehand is far too high for ordinary chains of `REPLACE`.

**Test.** The script; `server/tests/disk/slow_lane.rs`; `endless_jobs_hold_up_no_other_table_and_end_with_their_own`; `testing/audit/run --hostile`.

**Cost.** A step of over 5 µs a row loses its first attempt, and [may wait for other such steps](costly_tables_take_all_job_slots.md). A
summary of over 50 µs a row is not built. A server can exceed `job-memory` by half, or by one step. Not measured.
