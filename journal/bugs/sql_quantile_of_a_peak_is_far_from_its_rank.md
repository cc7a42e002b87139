# Quantiles of a narrow peak among spread values are far from their ranks (open)

**How it showed.** With 5% of the latitudes widely spread, the p25 and the median were one number, at the rank 0.78. Promise Q8 allows 0.8%.

**Found by** a tester of the fix for [sql_quantile_lies_outside_the_values](sql_quantile_lies_outside_the_values.md).

**Cause.** `scan/src/sketch/quantiles.rs` drops the same bits from all values, so the sparse ones use up the buckets.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/sql_quantile_of_a_peak_is_far_from_its_rank.py`, which is expected to fail.
