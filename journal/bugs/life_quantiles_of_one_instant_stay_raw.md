# Quantiles of a day with one timestamp keep it from being rolled up (open)

**How it showed.** 600,000 latencies of 400 hosts, all at midnight, stayed raw at `--job-memory 16MiB`. 0.3.0 rolls them up. No row is lost, and the `problem` says why.

**Found by** a tester of the fix for [sql_narrow_quantiles_outgrow_roll_up](sql_narrow_quantiles_outgrow_roll_up.md), whose rest it is.

**Cause.** [The finer sketch](sql_quantile_lies_outside_the_values.md) takes more room, and a job can halve a day only by time.

**Why it stays.** No fix was tried. It was shown too late to make and check one.

**Test.** `testing/bugs/repro/life_quantiles_of_one_instant_stay_raw.py`, which is expected to fail.

**Cost.** None.
