# An export of some columns and an added one was computed twice

**How it showed.** A cost of 7000 came back as 7000000, if the export left out another computed column, or had a value from before that column's `as`.

**Found by** a review of [the fix for added columns](input_extended_export_is_computed_twice.md).

**Cause.** With a further field, a file could hold rows only if it had every computed column. And one value in any column proved that it had events.

**Fix.** If its times are written as an export's, it need not have all. Each column that shaping would change again must itself show events.

**Test.** The script.

**Cost.** Events whose `__time` is written as an export writes it need `--holds events` if one such column tells nothing.
