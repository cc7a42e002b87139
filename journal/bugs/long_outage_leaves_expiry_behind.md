# After a weekend's outage, expired rows showed for most of a year

**How it showed.** A cluster was off for three days. Afterwards the border of expiry gained 1% on the wall clock, where 0.3.0 gained 100%.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** [The fix against leaps of the clocks](known_clocks_ahead_hide_saved_events.md) took every suspension, and every lag of over a day, for
a leap, and only `set-clock` ended that.

**Fix.** A new row within two minutes of the wall clock confirms it, since producers have clocks of their own. Hiding then catches up at
twice the measured time again, until the next leap or change of leader. Deleting is as slow as before.

**Test.** `rows_of_the_present_let_hiding_make_up_for_a_long_outage_or_a_suspension`.

**Cost.** A leap that the producers' clocks make too hid the oldest rows early, as in 0.3.0, until [a later fix](known_leap_with_producers_hides_rows.md). A table that gets no new rows
still waits for `set-clock`. No change of format.
