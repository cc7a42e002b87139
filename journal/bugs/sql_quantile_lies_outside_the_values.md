# A quantile of values that lie close together could be outside them

**How it showed.** The median of the years 2018 to 2023 was 2016, all quantiles of a fortnight's epoch milliseconds were one number, and the p90 of
HTTP statuses was 504.

**Found by** a tester of clients.

**Cause.** `scan/src/sketch/quantiles/mod.rs` rounded each value to 7 significant bits. That bounds the error of the value, and not of the rank, as
Druid's sketch does.

**Fix.** The sketch keeps its least and greatest value, and all bits until it has over 2,048 buckets. Then it drops one bit at a time, down to 7.
A value moves towards its former rounding, so no answer is further from the exact one than before. Each step only joins buckets, so the
sketch depends on the values alone, and not on the order of merges.

Earlier nodes cannot read it. So a scan and a job name a `Precision`, which is `Fine` from format 8 on. A `Coarse` sketch has the bytes of 0.2 and 0.3.0.
Summaries keep their ids, and each stored sketch says which kind it is.

Widely spread values [keep few bits](sql_fine_quantiles_outgrow_roll_up.md), but [at least 10](sql_quantile_of_a_bell_is_far_from_its_rank.md). The figures below are from
before those changes.

**What does not hold.**

- The rank has no bound for all data: a narrow peak among thousands of widely spread values is one bucket. The sketches that bound the rank, such as
  Druid's, depend on the order of merges, so replicas, caches and summaries would disagree. On a million even, normal or log-normal values, the
  worst error of rank was 0.3%.
- A coarse sketch makes coarse whatever it is merged with: [upgrade_earlier_sketch_rounds_quantiles](upgrade_earlier_sketch_rounds_quantiles.md).
- The bounds of an estimate are still widened by 0.8% of the value. They hold, but are wide for values that lie close together.

**Test.** The script, `upgrade_quantiles_merge_with_earlier_sketches`, the tests beside the sketch, and
`quantiles_keep_more_than_7_bits_only_once_the_upgrade_is_finished`. The generated scans now demand exact quantiles of up to 2,048 values that are not widely spread.

**Cost.** A new encoding, and a field in scans and jobs. One sketch, before and after, measured alone on a busy machine:

| Values | Stored bytes | Bytes of memory | ns to add a value |
|---|---|---|---|
| 1,000 of 5 statuses | 18, 23 | 128, 128 | 10, 18 |
| 10 log-normal doubles | 21, 93 | 256, 256 | 41, 70 |
| 1,000 log-normal doubles | 692, 7,835 | 4,072, 29,744 | 19, 430 |
| 1,000,000 log-normal doubles | 1,951, 1,968 | 6,440, 6,672 | 29, 17 |
| 1,000 log-normal longs | 440, 533 | 3,832, 8,240 | 39, 270 |
| 1,000,000 log-normal longs | 1,123, 3,746 | 6,088, 51,824 | 6, 38 |
| 1,000 epoch times | 6, 4,165 | 64, 29,744 | 10, 490 |
| 1,000,000 epoch times | 7, 3,458 | 64, 9,264 | 6, 9 |

Merging a sketch of 1,000 values takes up to 35 µs, and took up to 3. A group takes 24 bytes more. So groups of some hundred
to 2,000 distinct values cost most: a summary of doubles can be ten times as large, and a query or a roll-up with very many such groups reaches its
memory limit sooner. Tuning's guess at a sketch's size is unchanged, and is too low for those.
