# A leap of all clocks, the producers' included, hid the oldest rows early

**How it showed.** All clocks leapt a year ahead, and the producers dated their events by them. Complete answers left out rows at little more than
half their retention. Nothing was deleted early, and the rows came back when the clocks were put right.

**Found by** the work on [the fix for short leaps](known_short_leap_with_new_leader_hides_rows.md), which left this case.

**Cause.** A steady flow of rows of the wall clock's time confirmed that clock, and hiding then ran at twice the measured time. The cluster sees
the very same when its machines boot after an outage, and then the rows are due.

**Fix.** The two cases cannot be told apart, but they differ only about the rows that were dated before the gap. A later row is dated by the same
clock that it ages by. So hiding hurries through time that nobody has measured only once the earlier rows have expired by measured time (`Doubt` in
`coordinator/src/retention.rs`). Another leap, or a row of the measured time, moves that border on. The machine's uptime is now `CLOCK_BOOTTIME`, so a
suspension counts as measured. What was measured from a wrong start is forgotten with that start.

These were turned down:

- If rows confirmed nothing, a weekend's outage would need an operator, or [most of a year](long_outage_leaves_expiry_behind.md).
- If rows confirmed only the time across a boot, the bug would stay just where clocks are most often wrong.
- Deep storage's clock may have leapt too.
- Refusing the queries that cover the disputed rows would turn every loss of power into errors.

Clocks that stay wrong for longer than the whole retention are still believed in the end. An event of the true time that comes only then, or one that
was dated far into the future, can be hidden early until they are put right.

**Test.** The script, with and without a boot; `time_that_nobody_measured_is_made_up_for_once_the_rows_from_before_it_have_expired`, and the test after it.
`rows_of_the_present_let_hiding_make_up_for_a_long_outage_or_a_suspension` had the inputs of a leap, and now says that its outage was measured.
No machine was really suspended.

**Cost.** After all coordinators' machines were off or paused for over five minutes, expired rows show for at most that much longer, during about one
retention. A new leader begins that wait anew. The status says so, and `set-clock` ends it. Deleting is as slow as before. No change of format.
