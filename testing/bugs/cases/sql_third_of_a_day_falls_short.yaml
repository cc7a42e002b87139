# `INTERVAL '0.333333333333' DAY` adds 07:59:59.999, and a comparison with it is refused.
#
# Promise: README, never silently wrong. PostgreSQL and 0.3.0 add 8 hours.
# Cause: `sum_of_fields` in crates/sql/src/rewrite/intervals.rs keeps the nanoseconds by which the decimal falls short of a third.
# Right: 8 hours, however the interval is written.

- create: t
  columns: {n: long}
  rows: [{__time: "2024-03-10T00:00:00Z", n: 1}]
- for: {third: [INTERVAL '0.333333333333' DAY, INTERVAL '0.333333333333 days']}
  right:
    SELECT __time + <third> = '2024-03-10 08:00:00' FROM t: [[true]]
    SELECT __time + 3 * <third> = '2024-03-11' FROM t: [[true]]
    SELECT __time - __time < <third> FROM t: [[true]]
