# A former summary with arithmetic on JSON_VALUE is unreadable

**How it showed.** `SUM(JSON_VALUE(j, '$.k') * n)` got `rows_gone` from a summary of 0.3.0 that had left the table file.

**Found by** reading the fix for `sql_json_arithmetic_still_rounds_longs`, with which it came.

**Cause.** The text now compiles to guarded calls. A summary that no file declares has no text from which to pair them with the stored expressions.

**Fix.** `guarded_form` in `crates/sql/src/whole_numbers.rs` derives the guarded calls from the stored expressions.

**Test.** `testing/bugs/repro/upgrade_summary_of_json_arithmetic_unreadable.py`.

**Cost.** In such a summary, a minus before `JSON_VALUE` or arithmetic with a string column still needs `RETURNING DOUBLE` in the query.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
