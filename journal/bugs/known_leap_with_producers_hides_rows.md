# A leap of all clocks, the producers' included, hides the oldest rows early (open)

**How it showed.** All clocks leapt a year ahead, and the producers dated their events by them. Complete answers left out rows at little more than
half their retention. Nothing is deleted early, and the rows come back when the clocks are put right.

**Found by** the work on [the fix for short leaps](known_short_leap_with_new_leader_hides_rows.md), which left this case.

**Cause.** A steady flow of rows of the wall clock's time confirms that clock, if none has the measured time (`RunningClock::confirmation_at` in
`coordinator/src/retention.rs`). Hiding then runs at twice the measured time until it has made up the leap.

**Why it stays.** The cluster sees the very same when its machines resume after a suspension, or boot after an outage. Then the wall clock is right,
and the rows are due. No rule that reads only these clocks and rows is right in both cases. The earlier fixes narrowed the bug to this case, and
[a single row no longer confirms a leap](known_one_row_confirms_a_leap.md). These have not been tried:

- Rows could cease to confirm anything, so that only `set-clock` ends a lag. No row would be hidden early, but after every outage that no machine
  has measured, expired rows would show until an operator acts.
- Deep storage's clock could be asked as a further witness. That helps only if it has not leapt too.
- Linux's `CLOCK_BOOTTIME` runs on through a suspension, so a leap within one boot could be told from that. It need not run on while a virtual
  machine is paused, and it says nothing across a boot.
- Queries that cover the disputed rows could be refused, or marked as incomplete, until `set-clock` is run.

**Test.** The script, which is expected to fail.

**Cost.** None.
