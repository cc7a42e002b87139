# Join copies erased value into query log

**How it showed.** A join copies its small table's values into the query log, where an erased value stays for seven days although no query named it.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Reading` (crates/sql/src/optimizer/joins/reading.rs) writes the small side's values into the large side's scan, as a list or a
constant. `record` in crates/broker/src/tuning/recording.rs logs that scan with its literals.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
