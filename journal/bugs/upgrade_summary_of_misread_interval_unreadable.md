# An earlier summary of a misread interval could not be read

**How it showed.** After an upgrade, a summary by `t + -INTERVAL '5 hours 30 minutes'` gave `rows_gone` for its own text, and an update compiled it
anew. No release had this bug.

**Found by** a review of [the fix for intervals](sql_minus_negates_first_part_of_interval.md).

**Cause.** The new readings of intervals, and of strings that stand for times, held in the dialects of earlier releases too. So no dialect gave the
stored expression.

**Fix.** Those dialects read them as their releases did.

**Test.** The script, which needs 0.3.0, and `an_update_keeps_an_interval_as_an_earlier_release_read_it`.

**Cost.** Such a summary keeps its earlier meaning until its text is changed, as the guide to roll-up says.
A time with a zone's name is now refused in any query, so a summary whose text has one is read by a query that writes that time in UTC.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
