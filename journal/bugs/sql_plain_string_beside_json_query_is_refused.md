# A plain string is refused beside a long if the query unnests some JSON

**How it showed.** `SUM(s * n)` beside `UNNEST(JSON_QUERY_ARRAY(..))` failed on `'3.5'`, which is documented to be cut.

**Found by** a tester of the fix for [sql_json_array_element_loses_its_fraction](sql_json_array_element_loses_its_fraction.md), which had caused it.

**Cause.** `may_read_json` in `crates/sql/src/origins.rs` followed no column, so any part of JSON in a node's input made all its columns suspect.

**Fix.** It follows the columns that the string is computed from, and no others. An outer column is still suspect.

**Test.** `testing/bugs/cases/sql_plain_string_beside_json_query_is_refused.yaml`.

**Cost.** None.
