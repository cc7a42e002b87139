# A string column of a CSV load loses `NA`, the empty string and its spaces, if another column reads the same field as an array or by a path.
#
# Promise: C8 and E6 of PROMISES.md. docs/guides/loading.md: "in a string column `""` is the empty string", and markers such as `NA` "are kept".
# Cause: `Csv::uses` in crates/import/src/input/csv.rs protects a string column only beside a scalar column (`TextAndTyped`). Beside `Nested`,
# `read_events` trims the cell and drops the markers for both columns.
# Right: the string column has the cell's text, as it has alone, or the load is refused.

- let:
    csv: "ts,country\n2024-01-01,NA\n2024-01-02,\"\"\n2024-01-03,\" DE \"\n"
    cells: [[NA], [""], [" DE "]]
- create: alone
  columns: {__time: {type: timestamp, from: ts}, country: string}
  settings: {replicas: 1}
  files: {rows.csv: <csv>}
  flags: [--holds, events]
- {in_order: true, control: {SELECT country FROM alone ORDER BY __time: <cells>}}
- for: {table other: {listed: {type: "string[]", from: country}, entered: {type: string, from: country.code}}}
  create: <table>
  columns: {__time: {type: timestamp, from: ts}, country: string, other: <other>}
  settings: {replicas: 1}
  files: {rows.csv: <csv>}
  flags: [--holds, events]
  unless_refused:
    - {in_order: true, right: {SELECT country FROM <table> ORDER BY __time: <cells>}}
