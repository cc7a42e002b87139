# An export with an added column is computed twice (open)

**How it showed.** With `n` defined as `n + 1`, an export with one more column was loaded back with 3 for 2.

**Cause.** Nothing in such a file tells it from events with a field that the table ignores. The same holds for an export whose times
were turned into numbers, or whose computed values were changed.

**Why it stays.** The two files can be the same, byte for byte, so only a refusal of both is safe. That was
[tried for a part of them](events_are_taken_for_rows.md), and refused ordinary loads of events. Files whose values show the formula's mark
[are refused](input_rewritten_export_is_computed_twice.md).

**Test.** The script, which is expected to fail.

**Cost.** None.
