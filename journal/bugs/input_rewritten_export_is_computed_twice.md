# A rewritten export was computed twice

**How it showed.** With `cost` defined as `cost * 1000`, an export whose times another tool had rewritten was loaded back with
costs a thousand times too large.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only the way in which its times were written told an export from events with the same fields.

**Fix.** A file with the fields of rows now needs `--holds`, unless one of its first values cannot be a row's, such as a cost of 7,
or the formulas change nothing the second time (`import/src/doubts.rs`). Where no value can tell, [the times decide](events_are_taken_for_rows.md).
With a further column, [its times must suggest rows](input_extended_export_is_computed_twice.md). An export whose computed values were
changed can still pass for events.

**Test.** The script, and `commands/round_trip.rs`.

**Cost.** Events need `--holds events` if they could be rows: for `n + 1` or a double's `n * 1000`, unless they have numbers for times.
