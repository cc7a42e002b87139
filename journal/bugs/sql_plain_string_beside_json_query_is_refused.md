# A plain string is refused beside a long if the query unnests some JSON (open)

**How it showed.** `SUM(s * n)` beside `UNNEST(JSON_QUERY_ARRAY(..))` failed on `'3.5'`, which is documented to be cut.

**Found by** a tester of the fix for [sql_json_array_element_loses_its_fraction](sql_json_array_element_loses_its_fraction.md), which had caused it.

**Cause.** `may_read_json` in `crates/sql/src/origins.rs` follows no column, so any part of JSON in a node's input makes all its columns suspect.

**Why it stays.** No fix was tried, for lack of time. Following plain columns to their table would narrow it.

**Test.** `testing/bugs/repro/sql_plain_string_beside_json_query_is_refused.py`, which is expected to fail.

**Cost.** None.
