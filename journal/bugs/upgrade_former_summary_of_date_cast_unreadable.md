# A former summary by a cast to or of a date gives `rows_gone`

**How it showed.** A summary of 0.3.0 by `CAST(s AS DATE)` or by a date's text had left the table file. After the upgrade, its own text got `rows_gone`.

**Found by** a tester of the fix for [sql_text_of_date_still_matches_no_day](sql_text_of_date_still_matches_no_day.md), which had caused it.

**Cause.** `texts_of` in `crates/sql/src/earlier.rs` writes the stored expressions without the cast, so nothing pairs them with today's.

**Why it stays.** What 0.3.0 stored for `CAST(s AS DATE)` is just what this release stores for `CAST(s::timestamp AS DATE)`, which gives another day for a string with
an offset. A former summary records neither its text nor its release. Pairing the two would so turn an error into a wrong answer beside a summary of this
release, as it did in [sql_max_of_json_read_from_max_of_text](sql_max_of_json_read_from_max_of_text.md). A fix needs the release of each summary in the catalog.
Casting through `::timestamp` reads such a summary.

**Test.** `testing/bugs/repro/upgrade_former_summary_of_date_cast_unreadable.py`, which is expected to fail.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
