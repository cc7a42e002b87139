# An earlier summary's total of a product with JSON_VALUE cannot be read (open)

**How it showed.** A summary of 0.3.0 with `SUM(COALESCE(JSON_VALUE(j, '$.k'), 0) * n)` gives `rows_gone` for its own text. Nothing is lost:
`TEXT_TO_LONG(CAST(COALESCE(...) AS VARCHAR)) * n` reads it, though the expression that the error lists does not.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`, with which it came.

**Cause.** The stored aggregate is a long, the one that is planned now is a double, and a scan cannot change its types.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/upgrade_total_of_json_product_unreadable.py`, which is expected to fail.

**Cost.** None.
