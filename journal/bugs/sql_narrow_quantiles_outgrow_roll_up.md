# Quantiles of doubles that lie close together can keep a day from being rolled up (open)

**How it showed.** As in [the bug that it is the rest of](sql_fine_quantiles_outgrow_roll_up.md), with latencies that lie within a factor of four.

**Found by** the work on that fix. It came with [the finer sketch](sql_quantile_lies_outside_the_values.md).

**Cause.** Such values need more than 7 bits to be told apart, so a cell keeps up to 2,048 of them, in ten times the room.

**Why it stays.** The finer sketch was kept, since the old one gave wrong quantiles for just these values, and this bug loses nothing: the raw rows
stay, and the table's `problem` says so. A roll-up that builds a level a few hours at a time has not been tried.

**Test.** The script, which is expected to fail.

**Cost.** Queries with thousands of such groups also take over ten times as long as in 0.3.0.
