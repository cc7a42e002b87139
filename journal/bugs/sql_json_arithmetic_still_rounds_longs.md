# Arithmetic with JSON_VALUE still rounds longs

**How it showed.** `JSON_VALUE(j, '$.id') % 10` was 2 for 9007199254740993, as in 0.3.0. A product with a choice of `JSON_VALUE` rounded a long that it met
after `CASE`, `GREATEST`, `COALESCE`, `SUM` or a subquery, which 0.3.0 did not.

**Found by** a review of the fix for `sql_json_product_rounds_longs`.

**Cause.** The check was added as each operator was planned, and saw only that operator's own operands.

**Fix.** `crates/sql/src/whole_numbers.rs` goes over the whole plan once its types are resolved, and follows each double that was read without a cast. The query
fails if a whole number from 2^53 on is read into one, is computed from two, or meets one. A number with an exponent is a float, and passes.

**Test.** `testing/bugs/cases/sql_json_arithmetic_still_rounds_longs.yaml`.

**Cost.** Such arithmetic parses the string, and is computed above the scan until an upgrade is finished. It can fail, so a new deletion, row filter or summary's
condition needs `RETURNING DOUBLE` for it. A `SUM` of such results fails
between 2^53 and 2^64 even if they are floats. `SUM` and `AVG` of a bare `JSON_VALUE` are still those of doubles, as the reference says.
