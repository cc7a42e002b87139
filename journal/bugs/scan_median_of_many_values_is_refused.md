# The median of many values was refused

**How it showed.** `MEDIAN`, `MODE` and `SUM(DISTINCT)` of 20 million different values were `too_large` on nodes of 1 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** One task held all values of a group, and DataFusion spills only whole groups.

**Fix.** `SUM` and `AVG` with `DISTINCT` are split by their value, as `COUNT` was. In a task that may spill, exact percentiles and `MODE` write sorted
runs and merge them (`sql/src/functions/counted.rs`). The first attempt was still refused: DataFusion adds up each rise of a total's size and ignores
each fall, so the size must be the highest so far.

**Test.** The script of this name.

**Cost.** The merge runs on one core.
