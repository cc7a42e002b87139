# A number from `JSON_VALUE(... RETURNING VARCHAR ARRAY)` or from the text of `JSON_QUERY` loses its fraction beside a long: 19.99 * 3 is 57.
#
# Promise: docs/reference/sql.md, "A string that may come from `JSON_VALUE` is never cut: beside a long, its fraction is an error".
# Cause: `may_read_json` in crates/sql/src/origins.rs looks only for the call `json_value`. With an array after `RETURNING`, there is no such call.
# Right: the number with its fraction, or a refusal.

- create: t
  columns: {n: long, j: json}
  rows: [{__time: 1700000000000, n: 3, j: {price: 19.99, prices: [19.99]}}]
- let:
    prices: JSON_VALUE(j, '$.prices' RETURNING VARCHAR ARRAY)
- control:
    SELECT <prices>[1] * 1.0 * n, JSON_VALUE(j, '$.prices[0]') * n FROM t: [[59.97, 59.97]]
  right_or_refused:
    SELECT <prices>[1] * n FROM t: [[59.97]]
    SELECT SUM(price * n) FROM t, UNNEST(<prices>) u(price): [[59.97]]
    SELECT CAST(JSON_QUERY(j, '$.price') AS VARCHAR) * n FROM t: [[59.97]]
