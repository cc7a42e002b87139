# During an upgrade, a summary by computed JSON did not answer

**How it showed.** Before `upgrade finish`, 0.3.0's summary by `JSON_QUERY_ARRAY`, `JSON_OBJECT` or `PARSE_JSON` gave `rows_gone` for its own
text. So did one whose condition has `IS DISTINCT FROM` of JSON.

**Found by** a review of [the equality of JSON](sql_json_one_is_not_one_point_zero.md).

**Cause.** Nodes lack the equality key. The scan then gave the JSON value only if that could not fail, and otherwise its columns. The test for null
in `IS DISTINCT FROM` was of the key.

**Fix.** A key that is computed for every row anyway has the scan compute its JSON value. A test for null leaves the key out.

**Test.** The script, which needs 0.3.0, and a test in `crates/sql/tests/sql/engine.rs`.

**Cost.** None. No release had the bug.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
