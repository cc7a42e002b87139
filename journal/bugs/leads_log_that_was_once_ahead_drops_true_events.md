# A log that had once been ahead lost time at each restart

**How it showed.** Events whose ids recurred after three times `within` were dropped.

**Found by** the independent search for bugs at 92073b48.

**Cause.** While the wall clock was behind the log's time, a start went on from the newest append.

**Fix.** After a restart the log's time goes on by the lesser of what its own clock and the broker's have moved since the last append.
[dedupe-time](../dedupe-time.md) has what was turned down.

**Test.** The script of this name, and the test in `log/src/builtin/clock.rs`.

**Cost.** About 20 bytes in each group. It needs format 10. `logged_at` keeps any offset from the true time that the log has once had.
