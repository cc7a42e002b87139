# DS_HISTOGRAM with split points that do not ascend counts rows in two bins, where Druid fails.
#
# Promise: docs/reference/sql.md: it becomes exact counts.
# Cause: each bin is counted by its own two ends, and nothing compares them.
# Right: a refusal.

- include: _shop
- let:
    query: SELECT DS_HISTOGRAM(DS_QUANTILES_SKETCH(cost), <splits>) FROM orders
- for: {splits: ["15, 35", "3 * 5, CAST(35 AS DOUBLE)"]}
  control: {<query>: [["[1.0,2.0,2.0]"]]}
- for:
    splits parameters: {"35, 15": [], "15, 35, -5": [], "7 * 5, CAST(15 AS DOUBLE)": [], "15, NULL": [], "?, ?": [35, 15]}
  with: {parameters: <parameters>}
  refused: [<query>]
