# A new summary with `~` in its condition was refused

**How it showed.** A table file whose summary has `path ~ '^/api'` as its `where` created its table in 0.3.0, and was now refused. So were
deletions and row filters with that condition.

**Found by** the author of the fix for [upgrade_summary_with_pattern_blocks_updates](upgrade_summary_with_pattern_blocks_updates.md).

**Cause.** `~` had become a call of `regexp_like`, which can fail on a long string. Stored conditions may not fail. In 0.3.0, DataFusion had made `LIKE`
of simple patterns.

**Fix.** `crates/sql/src/rewrite/patterns.rs` does so for a literal pattern that has only characters, choices and anchors. As in 0.3.0, it may search for four texts. It may list 32 whole strings.

**Test.** `testing/bugs/repro/sql_new_summary_with_pattern_is_refused.py`.

**Cost.** See [sql_summary_by_pattern_misses_its_negation](sql_summary_by_pattern_misses_its_negation.md).
