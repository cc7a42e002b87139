# TSV whose header has as many commas as tabs, or more, is split at the commas, and loaded with its cells mixed up.
#
# Promise: docs/guides/loading.md, "Cells may be separated by commas, tabs, semicolons or bars"; README, never silently wrong.
# Cause: crates/import/src/input/csv.rs, `delimiter`: the comma won a tie, and the file's name did not count.
# Right: the file's own cells. Files with commas between their cells are read as before.

- for:
    number ending text first second:
      - [0, tsv, "city\tlat,lon\nLima\t-12,-77\n", Lima, "-12,-77"]
      - [1, txt, "city\tlat,lon\nLima\t-12,-77\n", Lima, "-12,-77"]
      - [2, tsv, "name\tr,g,b\nred\t255,0,0\n", red, "255,0,0"]
      - [3, tsv, "a,b\n1,2\n", 1, 2]
      - [4, csv, "a,\tb\n1,\t2\n", 1, 2]
      - [5, csv, "a,\"b\tc\"\n1,2\n", 1, 2]
  load: t<number>
  files: {<number>.<ending>: <text>}
  flags: [--header, --fixed-time, "2024-03-01"]
  right: {SELECT * FROM t<number>: [["2024-03-01T00:00:00.000Z", <first>, <second>]]}
