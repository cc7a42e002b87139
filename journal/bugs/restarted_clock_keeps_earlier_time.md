# A table's restarted clock counted time from before its restart

**How it showed.** Seed 40407 of the simulation at ae12901 failed: expiry had hidden 1,690 ms of rows in the 624 ms since a first retention.
No row was hidden before its time, since the clock was behind.

**Found by** a run of 3,000 fresh seeds.

**Cause.** The table's clock had never been committed since its creation, and a new leader restarted it with the very same readings. So the
leader did not notice the restart, and added what it had measured before.

**Fix.** A leader measures anew when a table whose clock has not yet ticked is updated.

**Test.** `a_clock_that_is_restarted_with_the_same_readings_measures_anew`.

**Cost.** Such an update can delay a deletion by the time that was not yet committed, as a change of leader does.
