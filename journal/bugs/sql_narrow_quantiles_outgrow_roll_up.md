# Quantiles of doubles that lie close together could keep a day from being rolled up

**How it showed.** As in [the bug that it is the rest of](sql_fine_quantiles_outgrow_roll_up.md), with latencies that lie within a factor of four.

**Found by** the work on that fix. It came with [the finer sketch](sql_quantile_lies_outside_the_values.md).

**Cause.** Such values need more than 7 bits to be told apart, so a cell keeps up to 2,048 of them, in ten times the room. A job could roll up no less
than a segment's whole day.

**Fix.** If the summaries have fine quantiles and a day outgrows the job, the job halves it, by hours and then by minutes. It rolls up the first part that fits.
The other rows stay raw for the next job, as those of other days do.

**Test.** The script, which now also checks each hour's rows.

**Cost.** The rest of such a day is rewritten once for each part, and the day ends up as several leaves. The sketches still take the room, and
queries with thousands of such groups take over ten times as long as in 0.3.0.
