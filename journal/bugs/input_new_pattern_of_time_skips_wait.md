# A new pattern in the `as` of `__time` did not wait for unread events

**How it showed.** With a lagging ingester, an update changed `ts=([0-9]+)` to `at=([0-9]+)`, and none of 100 acknowledged events counted.

**Found by** a tester of the fix for [input_new_json_path_of_time_skips_wait](input_new_json_path_of_time_skips_wait.md).

**Cause.** `update` in `crates/api/src/http/tables.rs` compared fields, JSON paths and positions, but no patterns. A new pattern may name another key, or
correct how those very events are read.

**Fix.** The pattern and the group of a `REGEXP_EXTRACT` count as places too (`places` in `crates/types/src/shaping/mod.rs`).

**Test.** `testing/bugs/repro/input_new_pattern_of_time_skips_wait.py`.

**Cost.** An update that only corrects the pattern waits as well. The unread events are then rejected, and a replay stores them.
