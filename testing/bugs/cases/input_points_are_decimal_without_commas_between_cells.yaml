# `1.250` beside `980` loads as 1.25 from a file of one column, and from a file with decimal commas in a column that the table does not read.
# Promise: docs/guides/loading.md, "Decimal signs": only "a file with commas between its cells and no column of decimal commas" has the point.
# Cause: `watched_points` in crates/import/src/input/csv.rs takes the default separator of a lone column for a comma, and asks only the table's formats.
# Right: the load is refused until the column has a format. 0.4.1 misread both too.
- for:
    table text:
      - [lone, "x\n1.250\n980\n"]
      - [unread, "x,price\n1.250,\"19,99\"\n980,\"2,50\"\n"]
  create: <table>
  columns: {__time: {type: timestamp, as: "TIMESTAMP '2026-01-05'"}, x: double}
  files: {a.csv: <text>}
  unless_refused:
    - right: {SELECT MAX(x) FROM <table>: [[1250.0]]}
