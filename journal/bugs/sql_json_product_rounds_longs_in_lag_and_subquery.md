# A product of JSON_VALUE still rounds longs in `LAG`, `LEAD` and correlated subqueries

**How it showed.** `LAG(product, 1, 9007199254740993)` gave 9007199254740992. A long that was added to an outer column with such a product was rounded
too, so an `EXISTS` missed its row.

**Found by** the author of the fix for [sql_json_arithmetic_still_rounds_longs](sql_json_arithmetic_still_rounds_longs.md).

**Cause.** `crates/sql/src/whole_numbers.rs` looked for the origins of outer columns before it had marked any product. It did not look at the default
of `LAG`, and it lost a product that went into an array, so `ARRAY[product][1] + id` rounded too.

**Fix.** A subquery is now guarded after the rows that it reads. The default is checked. An array has the origin of its elements, and a long that is
put into such an array is checked.

**Test.** `testing/bugs/repro/sql_json_product_rounds_longs_in_lag_and_subquery.py`.

**Cost.** These queries fail from 2^53 on. A whole array of longs that is joined to such an array still becomes one of doubles unchecked.
