# An earlier summary's aggregate of a CASE with a quoted number cannot be read

**How it showed.** A summary of 0.3.0 with `MAX(CASE WHEN n > 5 THEN n ELSE '0' END)` gives `rows_gone` for its own text. The review also found that
summaries by `TIME_BUCKET(3, t)`, `JSON_VALUE(j, '$.a - b')` or `CAST(tags AS VARCHAR(1) ARRAY)` are now refused, in a query and at an update of their table.

**Found by** a review of the fix for `sql_quoted_number_makes_case_text`.

**Cause.** The stored aggregate has another type than the one that is planned now, and a scan cannot change its types.

**Fix.** See [the general case](upgrade_refused_summary_unreadable.md). The aggregate is text, as it was.

**Test.** `testing/bugs/repro/upgrade_total_of_quoted_number_unreadable.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** None beyond that of the general case.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
