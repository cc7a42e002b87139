# A busy producer with a wrong clock kept a leap confirmed

**How it showed.** All nodes' clocks and one producer's were a year ahead. Rows of the true time came every 5 s, and yet saved rows were hidden after
33 s of a retention of 50 s.

**Found by** a review of the fix for [known_one_row_confirms_a_leap](known_one_row_confirms_a_leap.md).

**Cause.** A row of the measured time ended a confirmation, but was forgotten at the next look, and the next stray row began another.

**Fix.** Such a row keeps the wall clock unconfirmed for two minutes.

**Test.** The script.

**Cost.** After an outage that was not measured, a backlog of rows from its start delays fast hiding by two minutes.
