# Summaries of 0.3.1 kept their local times after 2099

**How it showed.** After the finish of the upgrade, a summary by the local day of a time in 2125 gave the 14th, and its rows the 15th.

**Found by** the independent search for bugs at 92073b48, as a part of `known_upgrade_changes_times_after_2099`.

**Cause.** 0.3.1 had no summer time after 2099, and its summaries have the same definitions as later ones.

**Fix.** The finish to format 10 records its version. An earlier section is not read, and is built again, if its summary applies a zone with summer time to a column other than `__time`,
or to rows after 2099 (`lacks_late_summers` in `catalog/src/summaries.rs`). Coarse quantiles are renewed in the same way. Definitions stay as they are, so rolled-up days still answer.
A cluster of 0.4.0 may have come from 0.3.1, so it does this too.

**Test.** The script of this name.

**Cost.** Queries of those summaries read raw rows until they have been built again. Days that 0.3.1 rolled up keep its local times.
