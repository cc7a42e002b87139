# CSV with semicolons and decimal commas is split at its commas if its header has as many of each, and the load says nothing.
#
# Promise: README, never silently wrong; docs/guides/loading.md: cells may be separated by semicolons.
# Cause: `delimiter` in crates/import/src/input/csv.rs goes by the header alone, and commas win a tie with semicolons.
# Right: the names are stored as in the control, whose header has no comma, or the load is refused.

- let: {cells: [["2024-03-01T00:00:00.000Z", tea, 1.5], ["2024-03-01T00:00:00.000Z", milk, 2.25]]}
- load: control
  files: {prices.csv: "name;price\ntea;1,5\nmilk;2,25\n"}
  flags: [--fixed-time, "2024-03-01T00:00:00Z"]
  control: {SELECT * FROM control: <cells>}
- load: t
  files: {prices.csv: "name;price, EUR\ntea;1,5\nmilk;2,25\n"}
  flags: [--fixed-time, "2024-03-01T00:00:00Z"]
  unless_refused:
    - right: {SELECT * FROM t: <cells>}
