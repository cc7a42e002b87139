# An export with numbers for times is computed twice (open)

**How it showed.** With `n` defined as `n + 1`, an export of `TIMESTAMP_TO_MILLIS(__time)` and `n` was loaded back with 3 for 2.

**Found by** a review of [the fix for refused events](events_are_taken_for_rows.md).

**Cause.** The file is the same, byte for byte, as the plainest file of the table's events. The same can hold for an export whose computed
values were changed.

**Why it stays.** Only a refusal of both files is safe. That was tried, and every load of events into such a table then needed `--holds`.

**Test.** The script, which is expected to fail.

**Cost.** None.
