# A new pattern in the `as` of `__time` does not wait for unread events (open)

**How it showed.** With a lagging ingester, an update changed `ts=([0-9]+)` to `at=([0-9]+)`, and none of 100 acknowledged events counted.

**Found by** a tester of the fix for [input_new_json_path_of_time_skips_wait](input_new_json_path_of_time_skips_wait.md).

**Cause.** `update` in `crates/api/src/http/tables.rs` compares fields, JSON paths and positions, but no patterns. A new pattern may name another key, or
correct how those very events are read.

**Why it stays.** No fix was tried. It was shown too late to make and check one.

**Test.** `testing/bugs/repro/input_new_pattern_of_time_skips_wait.py`, which is expected to fail.

**Cost.** None.
