# A failing job vanished from the status

**How it showed.** A roll-up that kept failing left the table's `problem` when any other job succeeded.

**Found by** the search for bugs at 665e1bf.

**Cause.** All of a table's jobs shared one entry.

**Fix.** Each job has its own, which stays until a job of that kind on its segments succeeds, the segment goes, or no job is due.

**Test.** `testing/bugs/repro/life_failing_roll_up_is_hidden.py`.

**Cost.** None.
