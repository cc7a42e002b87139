# Quantiles of a narrow peak among spread values are far from their ranks (a limit)

**How it showed.** With 5% of the latitudes widely spread, the p25 and the median were one number, at the rank 0.78. Promise Q8 allows 0.8%.
The answer is within 0.2% of the exact value.

**Found by** a tester of the fix for [sql_quantile_lies_outside_the_values](sql_quantile_lies_outside_the_values.md).

**Cause.** `scan/src/sketch/quantiles/mod.rs` drops the same bits from all values, so the sparse ones use up the buckets.

**What was tried.** Two other rules for dropping bits, in a model outside Baton, on the script's data. The table has the share of the values in the fullest
bucket. Both rules would pass the script, and both fail with ten times its rows. So neither was built.

| Rule | 100,000 latitudes, times | 1,000,000 latitudes, times | Most buckets |
|---|---|---|---|
| 16,384 buckets in all | 0.05%, 0.03% | 27%, 95% | 16,384 |
| 2,048 buckets for each number of 7 bits | 0.3%, 0.1% | 0.2%, 62% | 51,259 |

**Why no rule for dropping bits can do it.** Summaries and caches never change an answer, so a sketch must depend on its values alone. Take some
values beside which `x` and `y` give the same sketch. Merging the same rest into both keeps them equal. So beside those values, any number of `x` can
be changed to `y` without a trace. Once spread values have made a bucket, no peak that comes into it later can be resolved.

That leaves three ways, and each breaks something else:

- A sketch that splits its buckets by their counts, as Druid's does, bounds the rank. Its answer depends on the order of merges, which breaks promise A8.
- Hashed counters for every fourth bit never forget a value. By a rough count they take 100 KB for each cell, and a dozen updates for each row.
- A second pass over the raw rows of the one bucket cannot serve rolled-up days, which would then give another answer.

**A second attempt** modelled seven other sketches, and [kept this one](../quantile-sketches.md). The case is stated as a limit, and Q8's rank is superseded by the bound on the value.

**A third attempt** built the one candidate that keeps answers stable, whatever its speed: each sketch also keeps the 16,384 distinct values with the least
hashes ([the patch](../measurements/quantile_hashed_values.patch)). It passes the script, and `sql_fine_quantiles_outgrow_roll_up.py` too. This is one run of
[quantile_ranks.py](../measurements/quantile_ranks.py), with 8 million rows on a busy machine:

| | Today | With hashed values |
|---|---|---|
| Worst error of rank: a bell among spread values | 72.6% | 0.3% |
| The same: seven frequent values among spread ones | 94.2% | 57.3% |
| The same: latencies | 0.09% | 0.01% |
| The sketches of 1,000 hosts' latencies | 3.5 MB | 124 MB |
| That query's CPU time | 0.6 s | 1.4 s |

It was not kept, since it mends the script's data and not the bug. A sample of distinct values misses a few frequent ones, and to prefer those would make it
depend on the order of merges. Its cells would also hold every value of up to 16,384, so rolling them up would save little. Hashed counters and a second
pass have still not been built.

**Test.** `testing/bugs/repro/sql_quantile_of_a_peak_is_far_from_its_rank.py`, which is expected to fail.
