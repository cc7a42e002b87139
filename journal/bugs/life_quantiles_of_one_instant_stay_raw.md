# Quantiles of a day with one timestamp kept it from being rolled up

**How it showed.** 600,000 latencies of 400 hosts, all at midnight, stayed raw at `--job-memory 16MiB`. 0.3.0 rolls them up. No row was lost, and the `problem` said why.

**Found by** a tester of the fix for [sql_narrow_quantiles_outgrow_roll_up](sql_narrow_quantiles_outgrow_roll_up.md), whose rest it is.

**Cause.** [The finer sketch](sql_quantile_lies_outside_the_values.md) takes more room, and a job could halve a day only by time.

**Fix.** Below an hour, a job halves the rows by a column of the summaries' keys, at the middle of a sample of its values (`Part` in `server/src/roll_up.rs`).
If the sample differs in none, it goes by the summaries' other columns, and last by time. That replaces halving by minutes, which leaves every cell in both halves,
although a sketch of many values is no smaller with half of them.

The last resort was at first the rows' draws, in the belief that they are hashes. They are levels, and 0 in seven rows of eight, so they divide nothing.
No test had reached that branch.

**Test.** The script, which now also compares each host's count and median and the table's sample, and has rows without a host. Its third table needs the last resort.

**Cost.** One more pass over the keys for each halving. Days that fit are not affected.
