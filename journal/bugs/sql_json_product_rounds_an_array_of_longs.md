# A product of JSON rounded an array of longs

**How it showed.** `ARRAY_CONCAT(ARRAY[JSON_VALUE(j, '$.k') * n], ids)` gave doubles, and so rounded longs from 2^53 on.

**Found by** a tester of the checks on arithmetic with `JSON_VALUE`.

**Cause.** `crates/sql/src/whole_numbers.rs` checked a long that becomes a double, but not an array of longs.

**Fix.** It checks each element of such an array too, in the functions that join arrays and in `COALESCE`, `CASE` and `UNION`.

**Test.** `testing/bugs/cases/sql_json_product_rounds_an_array_of_longs.yaml`.

**Cost.** Such a query fails on a long that large, and reads the array once more.
