# A number from JSON loses its fraction after a ROLLUP (open)

**How it showed.** `price * sold` was 57 for 59.97 if `price` was a `JSON_VALUE` by which a subquery grouped with `ROLLUP`, `CUBE` or `GROUPING SETS`.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`.

**Cause.** `crates/sql/src/nested/json_text.rs` does not follow the keys of a grouping set, so the value is a plain string.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/sql_json_number_loses_fraction_after_rollup.py`, which is expected to fail.

**Cost.** None.
