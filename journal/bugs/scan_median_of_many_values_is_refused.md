# Median of many values is refused

**How it showed.** MEDIAN, MODE and SUM(DISTINCT) of 20 million different values are too_large on nodes of 1 GiB, although grouping by that column is
answered.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: not traced. The error comes from the stage above the scan (crates/sql/src/run/partitioned), where one group's values must all
fit in one task's share of `--operator-memory`.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
