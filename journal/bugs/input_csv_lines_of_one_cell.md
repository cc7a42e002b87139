# The check for stray quotes refused addresses, and missed some stray quotes

**How it showed.** Python's `"12 Main St\nSpringfield, IL"` after a time was refused. Two stray quotes still swallowed records if one line
between them was short, if the first line had a quoted comma too, or if the first quote was in the header.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The check counted the delimiters of each raw line, and wanted all lines to agree. It left out the header.

**Fix.** It counts cells, and doubts a record if most of its lines could be records. A line that has no time where the record has
one is not one.

**Test.** The tests in `import/src/input/cells.rs`.

**Cost.** None. Stray quotes round lines of which half are malformed were [left for later](input_csv_stray_quotes_among_bad_lines.md).
