# Prose with a long number was taken for stray quotes

**How it showed.** Of 343 valid files with cells of several lines, 14 were refused, as for `2027-01-04,"Paid:\nOrder 12345678, twice"`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Any six digits counted as a time, and another long number in the record let any cell without letters count as one.

**Fix.** If the time's column is known, only that is compared, and a cell that begins with a word is no time unless the record's does too.

**Test.** `the_time_column_tells_records_from_prose` in `import/src/input/cells.rs`.

**Cost.** None.
