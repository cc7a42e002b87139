# `"log"(10, x)`, with the name in quotes, is not `LOG(10, x)` in its last digit. A summary of the first then answers the second differently.
#
# Promise: docs/guides/roll-up.md, "Queries that the summaries can answer give the same answers as before".
# Cause: crates/sql/src/rewrite/mod.rs leaves a quoted name alone, so it compiles as `LOG` did in 0.3.0. crates/sql/src/earlier.rs takes such a summary,
# once no table file declares it, for that release's `LOG`.
# Right: one answer for both.

- create: t
  columns: {n: long}
  rows: [{__time: 1700000000000, n: 1000}]
- for: {arguments: ["10, n", n]}
  control:
    SELECT LOG(<arguments>) FROM t: [[3]]
  right:
    SELECT "log"(<arguments>) FROM t: [[3]]
