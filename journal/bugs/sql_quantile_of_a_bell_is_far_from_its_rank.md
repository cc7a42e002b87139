# A quantile of a wide bell was over 1% from its rank

**How it showed.** A bell of mean 130 and deviation 32 was 1.1% off in rank, as in 0.3.0.

**Found by** a tester of the fix for [sql_fine_quantiles_outgrow_roll_up](sql_fine_quantiles_outgrow_roll_up.md), which had opened it again.

**Cause.** `is_spread` in `crates/scan/src/sketch/quantiles/mod.rs` counts the tiny buckets of the tail towards 0, and then the middle kept only 7 bits.

**Fix.** A fine sketch keeps at least 10 significant bits. Fewer are not enough. A value moves towards its number of 7 bits, so 8 bits are the
same as 7. With 9, a bell of very many rows is still 1% off. The window's counters now have 16 bits, and the list takes what
they cannot hold. That wins back most of the memory.

**Test.** The script, `a_quantile_of_any_bell_is_near_its_rank` and `counts_beyond_a_counter_of_the_window_are_kept`.

**Cost.** Widely spread values have up to seven times the buckets. One sketch of log-normal doubles, before and after, on a busy machine:

| Values | Stored bytes | Bytes of memory | ns to add a value | µs to merge a stored one |
|---|---|---|---|---|
| 1,500 | 597, 1,925 | 3,200, 6,284 | 249, 261 | 9, 18 |
| 1,000,000 | 1,411, 8,285 | 4,568, 9,758 | 14, 13 | 18, 63 |

So the test of their size now allows just what they take, 3.2 times the bytes of 0.3.0, where it allowed 32 bytes more. With this encoding, no sketch could meet both that and the rank: the
bell's tail holds values like the test's, and bits that those have lost do not come back.
