# CSV with a space after each comma is split at its semicolons if its header and first record have as many, as in `name, "lat;lon"`.
#
# Promise: docs/guides/loading.md, cells may be separated by commas; README, never silently wrong.
# Cause: `delimiter` in crates/import/src/input/csv.rs takes a name whose quote follows a space for one without quotes.
# Right: the first cells of the control, whose header has no semicolon.

- for: {table header: {control: "name, place", t: 'name, "lat;lon"'}}
  load: <table>
  files:
    rows.csv: |
      <header>
      Berlin, "52.5;13.4"
      Munich, "48.1;11.6"
  flags: [--header, --fixed-time, "2024-01-01"]
  right:
    SELECT * FROM <table>: [["2024-01-01T00:00:00.000Z", Berlin, "52.5;13.4"], ["2024-01-01T00:00:00.000Z", Munich, "48.1;11.6"]]
