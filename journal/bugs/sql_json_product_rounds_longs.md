# A product with a choice of JSON_VALUE rounds longs

**How it showed.** `COALESCE(JSON_VALUE(j, '$.id'), id) * 1` was 9007199254740992 for an `id` of 9007199254740993. Such a product is also divided
without truncation, and `MILLIS_TO_TIMESTAMP` refuses it.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`, with which it came.

**Cause.** `crates/sql/src/conversions.rs` reads the factor as a double, as it does a bare `JSON_VALUE`, so that a fraction is kept.

**Fix.** The product stays a double, since prices need that and the reference promises it. It passes through `exact_double`, which fails from 2^53 on. So does
each further step of arithmetic with a long or a string, and that operand. To read the factor as a long was turned down: it would refuse `COALESCE(JSON_VALUE(j, '$.price'), 0) * n`.

**Test.** `testing/bugs/cases/sql_json_product_rounds_longs.yaml`.

**Cost.** Such large products need `RETURNING`, though 0.3.0 answered them. A stored condition cannot have such a product, as in 0.3.0. Until an upgrade is finished, it is
computed above the scan. The check has since become part of [a wider one](sql_json_arithmetic_still_rounds_longs.md).
