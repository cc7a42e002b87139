# A new JSON path of `__time` does not wait for unread events

**How it showed.** With a lagging ingester, an update changed the path in the `as` of `__time`, and all 100 acknowledged events were rejected.

**Found by** a tester of the fix for [input_new_as_of_time_skips_wait](input_new_as_of_time_skips_wait.md).

**Cause.** `update` in `crates/api/src/http/tables.rs` compares the fields that the `as` reads, and the path within one is not among them.

**Fix.** It also compares the JSON paths, the positions in arrays and those of `SPLIT_PART` in the formulas that `__time` needs. Any other new `as` still does
not wait, since it mostly corrects how those very events are read.

**Test.** The script.

**Cost.** Such an update gets a 409 while the table lags by over 15 s.
