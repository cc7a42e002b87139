# An earlier summary with a comment that is now refused blocked updates

**How it showed.** A table got no new column while a summary of 0.3.0 had a nested comment, or a carriage return in a comment.

**Found by** an attack on the fix for `sql_comments_do_not_nest`.

**Cause.** `crates/sql/src/parse/mod.rs` refused such a comment in the dialects of earlier releases too. So none gave the stored definition.

**Fix.** An earlier release's dialect takes any comment.

**Test.** `testing/bugs/repro/upgrade_summary_with_comment_blocks_updates.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** None. A query must still leave the comment out.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
