# Valid CSV is refused as having stray quotes if the lines of a cell end in commas, and the time after it is a number.
#
# Promise: a quoted cell may have line breaks (RFC 4180). 0.3.0 loaded this file.
# Cause: crates/import/src/input/cells.rs, `has_records_for_lines`: a number may be no time, so the empty text after a comma resembles it.
# Right: the file is loaded without `--quoting on`.

- create: t
  columns: {text: string}
  files: {letters.csv: "text,__time\n\"Hi Bob,\nthanks,\nAnn\",1704067200000\n"}
- right: {SELECT text FROM t: [["Hi Bob,\nthanks,\nAnn"]]}
