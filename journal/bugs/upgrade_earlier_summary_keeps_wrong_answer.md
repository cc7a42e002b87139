# A summary of 0.3.0 keeps an answer that was wrong there

**How it showed.** Beside a summary of 0.3.0 by `CAST(day AS VARCHAR)`, the condition `CAST(day AS VARCHAR) = '2024-01-31'` counted a raw day alone,
and nothing once the range had rolled-up days. `JSON_QUERY(..) = '1'` does the like.

**Found by** a tester of the fixes for earlier summaries.

**Cause.** The summary's cells hold what 0.3.0 computed, which was a date with a time of day. A scan that needs it takes that meaning for all of its window.

**Why it stays.** The rows are gone, so the cells cannot be computed again. That leaves three ways, and each breaks a promise.

- Refusing the text is the bug [upgrade_rolled_up_summaries_unreadable](upgrade_rolled_up_summaries_unreadable.md): a dashboard loses all its old days at the upgrade.
- Giving the raw days today's meaning splits one group in two, and makes a day's answer change when it is rolled up.
- Keeping the earlier meaning gives the answer that the same query got before the upgrade. Baton does this, and the guide says so.

**Test.** `testing/bugs/repro/upgrade_earlier_summary_keeps_wrong_answer.py`, which is expected to fail.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
