# A summary with a `CASE` of JSON in its condition does not answer its own text (open)

**How it showed.** With `where: CASE j WHEN '1' .. END = 1`, rolled-up days gave `rows_gone` for the same condition.

**Found by** a tester of the fix for [sql_former_summary_of_json_text_answers_json](sql_former_summary_of_json_text_answers_json.md).

**Cause.** The summary is compiled with the comparison moved into the results of the `CASE`, and the query without.

**Why it stays.** No fix was tried, for lack of time.

**Test.** `testing/bugs/repro/sql_summary_with_case_of_json_misses_own_text.py`, which is expected to fail.

**Cost.** None.
