# A number from JSON loses its fraction after a ROLLUP

**How it showed.** `price * sold` was 57 for 59.97 if `price` was a `JSON_VALUE` by which a subquery grouped with `ROLLUP`, `CUBE` or `GROUPING SETS`.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`.

**Cause.** `crates/sql/src/typing/nested/json_text.rs` does not follow the keys of a grouping set, so the value is a plain string.

**Fix.** Arithmetic no longer has to follow a string back to know that it may be JSON: see [the general case](sql_string_beside_long_loses_its_fraction.md). The search for a
string's origin, now `crates/sql/src/origins.rs`, follows the keys of a grouping set too, so that JSON's `true` is 1 there.

**Test.** `testing/bugs/cases/sql_json_number_loses_fraction_after_rollup.yaml`.

**Cost.** Such a product fails on a fraction, as it does after a plain `GROUP BY`.
