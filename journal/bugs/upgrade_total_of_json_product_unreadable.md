# An earlier summary's total of a product with JSON_VALUE cannot be read

**How it showed.** A summary of 0.3.0 with `SUM(COALESCE(JSON_VALUE(j, '$.k'), 0) * n)` gives `rows_gone` for its own text. Nothing is lost:
`TEXT_TO_LONG(CAST(COALESCE(...) AS VARCHAR)) * n` reads it, though the expression that the error lists does not.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`, with which it came.

**Cause.** The stored aggregate is a long, the one that is planned now is a double, and a scan cannot change its types.

**Fix.** See [the general case](upgrade_refused_summary_unreadable.md). The total is a long, as it was. A summary that no file declares is also tried by the expression that errors list.

**Test.** `testing/bugs/repro/upgrade_total_of_json_product_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** None beyond that of the general case.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
