# `FLOOR` of a negative interval's hours went up

**How it showed.** `FLOOR(EXTRACT(EPOCH FROM t1 - t2) / 3600)` was -1 for -90 minutes.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** An interval's seconds were a division of longs, which truncates, and the rule for `FLOOR` of a time's seconds did not see them.

**Fix.** They are the seconds of a time that long after 1970.

**Test.** `crates/sql/tests/sql/cases/durations.txt`.

**Cost.** None.
