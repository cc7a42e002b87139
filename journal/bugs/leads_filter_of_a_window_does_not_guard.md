# FILTER did not guard a window's argument

**How it showed.** `SUM(100 / n) FILTER (WHERE n <> 0) OVER ()` failed on the division.

**Found by** the independent search for bugs at 92073b48.

**Cause.** DataFusion computes the arguments for all rows, in windows and in aggregates above the scans.

**Fix.** `keep_behind_filter` puts each argument that may fail into a `CASE` on the filter, for both.

**Test.** The script of this name, and `cases/guards.txt`.

**Cost.** The filter is computed twice for such a call. Not measured.
