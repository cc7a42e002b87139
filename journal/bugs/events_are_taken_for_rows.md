# Ordinary events were refused as possible rows

**How it showed.** With `"as": "x + 1"` or `"x / 100"`, every file of events needed `--holds events`. It came with the fix of
[input_rewritten_export_is_computed_twice](input_rewritten_export_is_computed_twice.md), and no release had it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A file counted as events only if some value proved it, and for most formulas none can.

**Fix.** If the values suggest neither, the times decide. An export's are never numbers, so a file with numbers has events.

**Test.** `where_no_value_tells_rows_from_events_a_file_has_events_if_its_times_are_numbers` in `commands/round_trip.rs`.

**Cost.** An export of such a table whose times were turned into numbers is the same, byte for byte, as its events, and needs `--holds rows`.
