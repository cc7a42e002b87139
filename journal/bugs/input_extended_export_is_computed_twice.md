# An export with an added column was computed twice

**How it showed.** With `n` defined as `n + 1`, an export with one more column was loaded back with 3 for 2.

**Found by** a review of [the fix for rewritten exports](input_rewritten_export_is_computed_twice.md).

**Cause.** A field that the table ignores counted as a sign of events, unless the values had a formula's mark.

**Fix.** It no longer does. As without such a field, the file needs `--holds` unless its times are numbers, or a value shows that it has
events. A file that is written as an export is, and has all of the table's columns, needs it too if the table
explodes arrays, or if its `where` needs a field that is missing. An export with numbers for times
[stays open](input_export_with_epoch_times_is_computed_twice.md).

**Test.** The script, and `an_export_with_an_added_column_is_refused_if_no_value_tells_it_from_events` in `commands/round_trip.rs`.

**Cost.** With a formula such as `n + 1`, events whose times are not numbers need `--holds events`, now also if they have further fields.
