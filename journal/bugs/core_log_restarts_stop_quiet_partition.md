# Many restarts of the log stopped a quiet partition

**How it showed.** After 4,100 restarts, a partition stopped as if the log had lost files.

**Found by** an independent test of the core.

**Cause.** The log remembered 4,096 runs, and the partition still named an earlier one.

**Fix.** It remembers all. Taking every older run for a known one would have hidden true losses.

**Test.** The script of this name.

**Cost.** About nine bytes in each snapshot for each start.
