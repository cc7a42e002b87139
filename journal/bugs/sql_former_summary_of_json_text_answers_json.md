# A former summary of JSON's text answered for its value

**How it showed.** Over rolled-up days, `j = '1'` counted 3 rows of 23, from a summary of `TO_JSON_STRING(j) = '1'` that had left the table file.

**Found by** a tester of the fix for [sql_json_one_is_not_one_point_zero](sql_json_one_is_not_one_point_zero.md), which had caused it.

**Cause.** Such a summary has no text, and 0.3.0 stored `j = '1'` alike, so it was taken for that.

**Fix.** A summary without a text is not used for a condition that lists further spellings of its constants.

**Test.** `testing/bugs/repro/sql_former_summary_of_json_text_answers_json.py`.

**Cost.** A summary of `j = '1'` that 0.3.0 made, and that has left the table file, must be asked with `TO_JSON_STRING`.
