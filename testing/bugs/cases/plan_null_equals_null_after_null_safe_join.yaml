# Above a join on IS NOT DISTINCT FROM, a plain `=` between its two sides can hold for two nulls.
#
# Promise: README, "It is never silently wrong"; docs/reference/sql.md, the standard's three-valued logic.
# Cause: extract_equijoin_predicate (crates/sql/src/plan/mod.rs:57) marks the whole join as one in which null equals null. When push_down_filter
# moves a WHERE into that join, the next pass adds its `=` to the same keys (datafusion-optimizer, extract_equijoin_predicate.rs:111-122).
# Right: the rows given here. That rule must leave `=` in the filter of such a join.

- for: {table: [before_, after_]}
  create: <table>
  columns: {region: string, price: long}
  rows:
    - {__time: 1700000000000, region: DE, price: 5}
    - {__time: 1700000000000, region: US, price: null}
    - {__time: 1700000000000, region: null, price: 7}
- let: {on: ON a.region IS NOT DISTINCT FROM b.region}
- control:
    SELECT b.region FROM before_ b JOIN after_ a <on> WHERE a.price = b.price: [[DE], [null]]
  right:
    SELECT b.region FROM before_ b LEFT JOIN after_ a <on> WHERE a.price = b.price: [[DE], [null]]
    WITH p AS (SELECT b.region, b.price AS x, a.price AS y FROM before_ b JOIN after_ a <on>) SELECT region FROM p WHERE x = y: [[DE], [null]]
