# An earlier summary's aggregate of a CASE with a quoted number cannot be read (open)

**How it showed.** A summary of 0.3.0 with `MAX(CASE WHEN n > 5 THEN n ELSE '0' END)` gives `rows_gone` for its own text. The review also found that
summaries by `TIME_BUCKET(3, t)`, `JSON_VALUE(j, '$.a - b')` or `CAST(tags AS VARCHAR(1) ARRAY)` are now refused, in a query and at an update of their table.

**Found by** a review of the fix for `sql_quoted_number_makes_case_text`.

**Cause.** The stored aggregate has another type than the one that is planned now, and a scan cannot change its types.

**Why it stays.** No fix was built, for lack of time. Undoing the earlier fix would bring back wrong answers, while this is a refusal that loses
nothing. `'0'::varchar` reads the summary.

**Test.** `testing/bugs/repro/upgrade_total_of_quoted_number_unreadable.py`, which is expected to fail.

**Cost.** None.
