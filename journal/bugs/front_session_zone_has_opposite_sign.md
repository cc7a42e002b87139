# `SET TIME ZONE '+02:00'` had the opposite sign of PostgreSQL's

**How it showed.** Midnight in UTC was 02:00 in such a session. In PostgreSQL 15 it is 22:00.

**Found by** a comparison with PostgreSQL.

**Cause.** The setting was read as a function's `zone` is, by ISO 8601. PostgreSQL reads `+02` so too, but an offset with a colon by POSIX.

**Fix.** An offset with a colon is refused, unless it is zero. Following PostgreSQL would have silently moved the days of those who meant east. JDBC
sends a name, or `GMT-02:00` for a fixed offset, which was refused already.

**Test.** The script.

**Cost.** That refusal. Functions and Druid's `sqlTimeZone` take `+02:00` as before.
