# A product with a choice of JSON_VALUE rounds longs (open)

**How it showed.** `COALESCE(JSON_VALUE(j, '$.id'), id) * 1` was 9007199254740992 for an `id` of 9007199254740993. Such a product is also divided
without truncation, and `MILLIS_TO_TIMESTAMP` refuses it.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`, with which it came.

**Cause.** `crates/sql/src/conversions.rs` reads the factor as a double, as it does a bare `JSON_VALUE`, so that a fraction is kept.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/sql_json_product_rounds_longs.py`, which is expected to fail.

**Cost.** None.
