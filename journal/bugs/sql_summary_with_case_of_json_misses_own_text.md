# A summary with a `CASE` of JSON in its condition did not answer its own text

**How it showed.** With `where: CASE j WHEN '1' .. END = 1`, rolled-up days gave `rows_gone` for the same condition. So they did for
`CAST(n AS VARCHAR) = '3'` and `n BETWEEN 3 AND 3`.

**Found by** a tester of the fix for [sql_former_summary_of_json_text_answers_json](sql_former_summary_of_json_text_answers_json.md).

**Cause.** A summary is compiled with its literals known, which lets the planner simplify it. A cached plan is made without them.

**Fix.** A query that finds its rows gone is planned once more as a summary is, without the plan cache (`run_translating` in `crates/sql/src/engine/mod.rs`).

**Test.** `testing/bugs/repro/sql_summary_with_case_of_json_misses_own_text.py`.

**Cost.** A query that ends in `rows_gone`, or that needs a summary of an earlier release, is planned and begun once more.
