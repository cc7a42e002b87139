# A short leap of all clocks with a change of leader hides the oldest rows early (open)

**How it showed.** All clocks leapt two hours ahead during a restart, and a row was hidden at little more than half its retention.

**Cause.** Nobody measures time while no coordinator leads, so the new leader takes the leap for an outage, and catches up.

**Fix.** None. In a table without new rows, all that the cluster can read is the same as after an outage of two hours, after which rows must
expire. New rows with the earlier time tell no more, since a log's backlog after an outage has such times too. Catching up only once new rows
confirm the wall clock would show the expired rows of a quiet table for a hundred times the length of every outage.

**Test.** `testing/bugs/repro/known_short_leap_with_new_leader_hides_rows.py`, which is expected to fail.

**Cost.** No row is deleted early, and the hidden ones come back when the clocks are right.
