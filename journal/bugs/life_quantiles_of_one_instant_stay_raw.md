# Quantiles of a day with one timestamp kept it from being rolled up

**How it showed.** 600,000 latencies of 400 hosts, all at midnight, stayed raw at `--job-memory 16MiB`. 0.3.0 rolls them up. No row was lost, and the `problem` said why.

**Found by** a tester of the fix for [sql_narrow_quantiles_outgrow_roll_up](sql_narrow_quantiles_outgrow_roll_up.md), whose rest it is.

**Cause.** [The finer sketch](sql_quantile_lies_outside_the_values.md) takes more room, and a job could halve a day only by time.

**Fix.** Below an hour, a job halves the rows by a column of the summaries' keys, at the middle of a sample of its values (`Part` in `server/src/roll_up.rs`).
If the sample differs in none, it goes by the rows' draws. That replaces halving by minutes.

Draws alone would be simpler, and were turned down on paper. Like minutes, they leave every cell in both halves, and a sketch of many values
is no smaller with half of them. So a dense hour would end as very many leaves, which together keep nearly every value.

**Test.** The script, which now also compares each host's count and median, and has rows without a host.

**Cost.** One more pass over the keys for each halving. Days that fit are not affected.
