# Stray quotes passed if half the lines between them were malformed

**How it showed.** Two stray quotes round one sound record and a few short or long lines made one cell, and the load lost that record.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A record was doubted only if most of its lines could be records.

**Fix.** One line is enough if it has the right number of cells, and a time that is written like the record's own in the time's column.

**Test.** `the_time_column_tells_records_from_prose` in `import/src/input/cells.rs`.

**Cost.** A cell that quotes such a line needs `--quoting on`.
