# A new JSON path of `__time` does not wait for unread events (open)

**How it showed.** With a lagging ingester, an update changed the path in the `as` of `__time`, and all 100 acknowledged events were rejected.

**Found by** a tester of the fix for [input_new_as_of_time_skips_wait](input_new_as_of_time_skips_wait.md).

**Cause.** `update` in `crates/api/src/http/tables.rs` compares the fields that the `as` reads, and the path within one is not among them.

**Why it stays.** No fix was tried, for lack of time. It could wait whenever a formula that `__time` needs differs, but such an update often corrects those very events.

**Test.** `testing/bugs/repro/input_new_json_path_of_time_skips_wait.py`, which is expected to fail.

**Cost.** None.
