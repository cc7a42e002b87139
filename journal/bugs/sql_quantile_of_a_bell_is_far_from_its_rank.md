# A quantile of a wide bell is over 1% from its rank (open)

**How it showed.** A bell of mean 130 and deviation 32 was 1.1% off in rank, as in 0.3.0.

**Found by** a tester of the fix for [sql_fine_quantiles_outgrow_roll_up](sql_fine_quantiles_outgrow_roll_up.md), which had opened it again.

**Cause.** `is_spread` in `crates/scan/src/sketch/quantiles.rs` counts the tiny buckets of the tail towards 0, and then the middle keeps only 7 bits.

**Why it stays.** No fix was tried, for lack of time. Widely spread values could keep 8 bits.

**Test.** `testing/bugs/repro/sql_quantile_of_a_bell_is_far_from_its_rank.py`, which is expected to fail.

**Cost.** None.
