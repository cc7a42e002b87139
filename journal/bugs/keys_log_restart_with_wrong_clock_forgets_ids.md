# A log that started with its clock ahead emptied every window of ids

**How it showed.** 100 events that were sent again within seconds counted as 200.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each start of the built-in log believed the wall clock.

**Fix.** After a restart the log's time goes on by the lesser of what its own clock and the broker's have moved since the last append.
[dedupe-time](../dedupe-time.md) has what was turned down.

**Test.** The script of this name, and the test in `log/src/builtin/clock.rs`.

**Cost.** About 20 bytes in each group. It needs format 10. `logged_at` keeps any offset from the true time that the log has once had.
