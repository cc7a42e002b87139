# The meaning of an earlier summary's text reached other rows

**How it showed.** Beside a summary of 0.3.0 whose text is now refused or has another type, the same text got 0.3.0's meaning over another table, over days with
raw rows, and over the keys of another summary. A total was 2128 for 2238.88, and a correct error for `'1.5' * n` became a cut value. No release had this.

**Found by** an attack on the fix for `upgrade_refused_summary_unreadable`.

**Cause.** `crates/sql/src/earlier_text.rs` replaced the summary's text wherever the query had it, and did so after any `invalid` error.

**Fix.** The text is replaced only where it reads the rows of the summary's table. Each scan of that table must lack raw rows, and be one that this summary
answers. A query that failed on a value is not tried again. Otherwise the first error stands.

**Test.** `testing/bugs/repro/upgrade_earlier_text_changes_other_scans.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** A query that reads such a text from rolled-up days is refused if it has the text over another table too, or has another scan of the table that the
summary does not answer or that has only raw rows. Ask for those parts apart.
If the keys of another summary can give the value too, it has today's meaning, and so may fail.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
