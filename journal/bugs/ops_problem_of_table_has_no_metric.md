# A table's problem had no metric

**How it showed.** A table's `problem`, such as a lost file, set off no alert.

**Found by** following up a lead that the fixes for 0.4.1 had left.

**Cause.** Only the problems of nodes and of the cluster had gauges.

**Fix.** The gauge `baton_table_problem`, with the alert `BatonTableTroubled`.

**Test.** The script of this name.

**Cost.** Not measured.
