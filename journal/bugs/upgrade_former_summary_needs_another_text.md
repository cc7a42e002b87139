# Some summaries of 0.3.0 no longer answer their texts

**How it showed.** Once they had left the table file, summaries of `tags && s`, `ARRAY[n, '0']`, `-JSON_VALUE(..) * n` and `JSON_VALUE(..) + s` gave `rows_gone`.
So did a bare `JSON_VALUE(..) * n` beside a declared summary with `RETURNING DOUBLE`.

**Found by** a tester of the fixes for arithmetic on JSON.

**Cause.** These texts now compile to other expressions. Those are paired with the stored ones by the summary's text, which a former summary lacks.

**Why it stays.** See [upgrade_former_summary_of_date_cast_unreadable](upgrade_former_summary_of_date_cast_unreadable.md), which has the same cause. No row is lost.

**Test.** `testing/bugs/repro/upgrade_former_summary_needs_another_text.py`, which is expected to fail.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
