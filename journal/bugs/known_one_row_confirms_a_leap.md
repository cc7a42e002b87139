# One row confirmed a leap of all clocks for good

**How it showed.** All nodes' clocks were a year ahead, and one event had such a time. Saved rows were hidden at half their retention, although
thousands of later events had the true time.

**Found by** a review of [the fix for long outages](long_outage_leaves_expiry_behind.md).

**Cause.** One row confirmed the wall clock until the next leap or change of leader, and no row spoke against it.

**Fix.** A confirmation holds only for as long again as rows have been bearing it out, and for two minutes at most. A new row within two minutes
of the measured time ends it.

**Test.** `testing/bugs/repro/known_one_row_confirms_a_leap.py`, and `one_row_does_not_keep_a_leap_confirmed`.

**Cost.** After an outage that was not measured, hiding catches up more slowly in a table that gets rows of the present less often than every two
minutes, or whose late rows are steadily as late as the outage was long. The status says so, and `set-clock` ends the wait.
