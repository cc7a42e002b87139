# JDBC's timestamp before AT TIME ZONE was refused

**How it showed.** `?::timestamp AT TIME ZONE 'Asia/Tokyo'` failed with "has an offset" unless the JVM was in UTC. It came with a fix.

**Found by** an independent test of the drivers.

**Cause.** A `timestamp` keeps its text if the session's clock would not show what was written. That check took the written clock with its offset applied, so it never matched.

**Fix.** It compares the clock without the offset. JDBC's offset is the session's, so the value is an instant again.

**Test.** The script of this name.

**Cost.** None.
