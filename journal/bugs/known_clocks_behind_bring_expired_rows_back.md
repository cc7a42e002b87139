# Clocks behind bring expired rows back

**How it showed.** If all clocks are put back by an hour, rows that had expired show again.

**Found by** the independent search for bugs at 92073b48.

**Cause.** crates/catalog/src/expiry.rs, `Expiry::follow`, moves the border of hidden rows back with the wall clock.

**Fix.** A tick no longer moves `visible_from` back over rows that have expired by the clock's start plus measured time
(`keeping_expired_rows_hidden`). The borders for storing and deleting still follow the wall clock back, so nothing is lost if that is right.

By the clocks alone, a step back looks exactly like clocks that were ahead from the table's creation and are put right. So the rows decide, as they already did
for the slow hand. The border follows the wall clock if that would show rows that were too old at the clock's start, or once new rows are dated by it. So expired rows
do return if the producers' clocks go back too, by more than the retention or an hour. A tombstone would spare the new rows and hide the old ones even then. It was not
built, since it would end the undo period on the word of a clock that is in doubt.

In the same code, the slow hand gained 1% for as long as clocks stayed ahead, and so deleted early after 100 undo periods. It now gains only on a wall clock that is
less than one undo period ahead (`gaining_within`). Its first second of gain is free of that bound (`has_hardly_gained`).

**Test.** The script of this name, and `clocks_that_stay_ahead_gain_no_more_than_the_undo_period`.

**Cost.** After outages that add up to more than `--expiry-undo`, deletion stays late until `baton table set-clock`. If clocks were ahead from a table's creation
and are put right, rows that expired meanwhile stay hidden until an event arrives, the retention is lengthened, or the start is given up.
