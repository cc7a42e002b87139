# An export with numbers for times was computed twice

**How it showed.** With `n` defined as `n + 1`, an export of `TIMESTAMP_TO_MILLIS(__time)` and `n` was loaded back with 3 for 2.

**Found by** a review of [the fix for refused events](events_are_taken_for_rows.md).

**Cause.** The file was the same, byte for byte, as the plainest file of the table's events.

**Fix.** It no longer is. `baton export` marks a file whose `__time` is no timestamp (`import/src/input/fields.rs`), and a load asks about
such a file as about any export. Refusing both files was tried first, and every load of events into such a table then needed `--holds`.

**Test.** The script, in all three formats.

**Cost.** Such an export has a tab in each object of JSON, or quotes around `__time` in the header of CSV. A file that another tool or an earlier
release wrote has no mark. If it equals a file of events, nothing can tell them apart, and it is shaped as `--holds` says by default.
