# An earlier summary with `~` in its condition blocked updates

**How it showed.** After an upgrade, a table whose summary had `path ~ '^/api'` as its `where` refused every update, even with its own file.

**Found by** a test of the operator's tools.

**Cause.** `~` now compiles to a call that counts as able to fail, which a summary's condition may not have. An update kept a stored definition only if the text
did not compile at all.

**Fix.** `keep_refused_summaries` in `crates/sql/src/summary.rs` also keeps it if the new definition is not valid.

**Test.** `testing/bugs/repro/upgrade_summary_with_pattern_blocks_updates.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** None.

**Later.** The planner no longer knows earlier releases: see [one text has one meaning](../one-meaning.md). `_kept.py` checks this bug's texts.
