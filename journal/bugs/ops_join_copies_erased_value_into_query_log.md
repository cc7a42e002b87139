# Join copies erased value into query log

**How it showed.** A join copies its small table's values into the query log, where an erased value stays for seven days although no query named it.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Reading` (crates/sql/src/optimizer/joins/reading.rs) writes the small side's values into the large side's scan, as a list or a
constant. `record` in crates/broker/src/tuning/recording.rs logs that scan with its literals.

**Fix.** A scan gets stored values only through `TableScan::for_stored_values`, which keeps the scan as it was planned, and the broker logs that. A
summary that answers it answers the narrowed scan too. The narrowing of large joins on the servers goes the same way.

Tuning could also list an erased value again, from older queries or from its measurements of the busiest values. A table now records its last erasure,
and a new summary lists only values that were named or measured since.

**Test.** The script of this name.

**Cost.** Tuning no longer sees a join's key filter, so it chooses no sort key or index for that alone.
