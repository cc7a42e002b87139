# A JSON path with a method gave null

**How it showed.** `JSON_VALUE(j, '$.a.size()')` was null. `RETURNING TIMESTAMP` and `TRY_CAST(s AS JSON)` failed where the documents promise null.

**Found by** a tester of the grammar.

**Cause.** A path's name is all up to the next dot or bracket. Both conversions were planned as a `CAST`.

**Fix.** Stored expressions call the same functions, so only planning has changed. It refuses a path whose unquoted names look like other syntax,
and plans a `TRY_CAST`.

**Test.** `testing/bugs/cases/sql_json_path_with_method_is_null.yaml` and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** A name such as `a - b` needs brackets. A parameter inside a function of paths is part of the plan cache's key. A path that is computed is
not checked, and still takes such syntax for names.
