# A JSON time in milliseconds was null

**How it showed.** `JSON_VALUE(j, '$.at' RETURNING TIMESTAMP)` was null for 1709251200000, so a count missed the row.

**Found by** a review of the fix for `sql_json_path_with_method_is_null`.

**Cause.** That fix planned a `TRY_CAST` of the value's text, and digits spell no time.

**Fix.** A number is an error again, which says how to read it. Other text that is no time stays null.

**Test.** `testing/bugs/cases/sql_json_time_in_millis_is_null.yaml` and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** A string that spells a number is an error too. Scans have a new function, `json_time_text`.
