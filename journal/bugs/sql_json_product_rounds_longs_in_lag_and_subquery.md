# A product of JSON_VALUE still rounds longs in `LAG`, `LEAD` and correlated subqueries (open)

**How it showed.** `LAG(product, 1, 9007199254740993)` gave 9007199254740992. A long that was added to an outer column with such a product was rounded
too, so an `EXISTS` missed its row.

**Found by** the author of the fix for [sql_json_arithmetic_still_rounds_longs](sql_json_arithmetic_still_rounds_longs.md).

**Cause.** `crates/sql/src/whole_numbers.rs` does not follow a double that was read without a cast to these places.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/sql_json_product_rounds_longs_in_lag_and_subquery.py`, which is expected to fail.
