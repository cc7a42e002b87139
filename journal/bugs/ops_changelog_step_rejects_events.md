# A step of the changelog got events rejected

**How it showed.** With `epoch_ms` set before the upgrade, times in text were rejected until the finish.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such a column takes text only from 0.4.0's decoding on.

**Fix.** The step now has a column with both forms changed after the finish, and its rejected events replayed.

**Test.** The script of this name follows the step as it now reads.

**Cost.** None.
